# Kubelets on separate machines

## The question

On one machine of 32 cores, direct writes store 32,600 to 37,100 of 37,500 Events a second, with a lease p99 of 45 to 47 ms. But the nodes need 15 of those cores and still send 15 ms late, and the store's 6 cores are full.
So that machine cannot say how much of the p99 is ours, and cannot hold more than a quarter of the brief's 60,000 nodes.

1. With machines of their own for the nodes, the gateways and the store, do 15,000 nodes get a lease p99 of 25 ms?
2. What breaks first at 60,000 nodes and 150,000 Events a second?

Nine machines of 8 cores answer the first question, and 28 the second. The larger cluster is started only if the smaller one has held.
