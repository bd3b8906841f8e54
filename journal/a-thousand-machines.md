# A thousand machines

## The question

[A hundred small stores](a-hundred-small-stores.md) kept every promise under the whole rollout. A thousand, with TLS and the default plan, never became whole on one machine of 32 cores, which they filled.
So only separate machines can say **whether the rollout runs beside a catalog of 1,000 machines, whether `status` answers in 1 s, and whether 20 dead machines heal in the flood with no command.**

For 60,000 nodes, the plan puts replicas on 230 of 984 stores, since more stripes would cost more than they carry. The other 754 run only a supervisor.
So the smallest cluster that answers has 256 virtual machines: one for each of those 230 and of 16 clients, and ten of 8 cores that each hold 75 of the idle machines, on ports of their own.
That is 463 cores, where 1,000 virtual machines would take 1,137. What it cannot show is a spare that is as small as the machine that it replaces.
