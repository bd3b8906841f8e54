# A hundred small stores

## The question

From 3 to 12 one-core stores on one machine, the rate grows 2 to 2.7 times, and then the generator and its routers fill the other 20 cores.
So that machine cannot say **whether 99 one-core stores carry 80% of 99/12 times what 12 do, or what stops them.**

The smallest cluster that can say has those 99, eight machines of two cores for the leases and the ordering group, and clients enough for about 300,000 Events a second, which the largest cluster's runs put at 20 machines of 8 cores.
The 12 run first, on a small part of it.
