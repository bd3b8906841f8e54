# Where the time goes at full size

## The question

One machine of 32 cores holds 3,000 nodes with their watches, a twentieth of the brief. It is then so full that the nodes themselves send late.
So it cannot say what gives way first when 60,000 nodes hold 3 million watches, write 150,000 Events a second and roll out a crashing image, nor whether the machines then compute, send or wait.

3 million forwarded watches need about 16 apiservers of 32 GiB, and the nodes that hold them 20 such machines. With 12 gateways, 6 stores, the controller manager and the scheduler, that is 56 machines of 8 cores.
A rehearsal on nine machines comes first.
