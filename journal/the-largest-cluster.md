# The largest cluster, on separate machines

## The question

The target is 120,000 nodes and 2.4 million pods of 8 to 12 KB among 10 million objects, with 150,000 Events a second and a job of 100,000 pods a minute at once, and 32 apiservers that each watch everything.
It has never run. One machine of 32 cores cannot run it: the job alone is 18,700 pod writes a second, which is 12 GB/s of watch events for 32 apiservers with previous values, and the rig's clients are full at a fifth of that.

**What breaks first at that size, on 15 stores?** The smallest cluster that can say has those 15, and 16 machines with two apiservers each, all of 8 cores.

## What the drill lacked

Drills on several machines each watched only their own objects. Sixteen of them would have asked a sixteenth of the fan-out of the store, and the run would have proved little.
Drills that share a start time now share the beginning of their names, and their apiservers watch that. A flag for the shared name was the other option, but it could be forgotten.
