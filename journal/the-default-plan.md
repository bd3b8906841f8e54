# The default plan

**Problem.** From a bare list of 1,000 machines, `plan` used 203, put all pods on three, and gave the flood two routers. Stripes shared no sets of machines,
so with 30 machines two deaths stopped some group 18% of the time, and one stripe that is down stops every list of its shard.

## How many stripes and routers

The file has a new setting, `nodes`. A plan must follow from the file alone, so it cannot look at cores or links.

| Number | Reason |
|---|---|
| An event stripe for each 5,000 nodes | That is 12,500 writes a second. Two-core virtual machines stored 13,000 each without gets. Three cores on loopback stored 82,000 with gets and no TLS, in one run of 6 s |
| 400 KB of events for each node | One write in ten is a create, which takes 430 B for an hour |
| A pod stripe for each 30,000 nodes | That is 25,000 pods made and deleted a minute. One group has carried 40,000 |
| 200 KB of pods for each node | Twenty of 10 KB, which do not pack if they are encrypted |
| An event router for each 8,000 nodes | A core carried 20,000 events a second in that same run |
| A lease router for each 30,000 nodes; a router for each four stripes; 256 stripes at most | Guesses. The first keeps two routers for 60,000 nodes. The widest run so far had 75 stripes |

| Without `nodes` | Verdict |
|---|---|
| Assume the largest cluster | Eight machines would get striped pods, on which a Txn of two keys fails. The last manual says that it works |
| Assume 1,000 nodes for each machine, and give each 1,000 a stripe | Built first. But a stripe costs for each commit whatever it holds, and 200 machines got 183 |
| **Take the list as the operator's wish to use the machines** | Events keep a stripe for each machine up to 60, and beyond that get one for each set. Pods are striped only from 50 machines on |

A planned file keeps the counts that its placement has, as it already did for replicas. Writing them out as settings would have turned a short file into a long one.

## Where they go

Machines are sorted by zone and dealt into as many sets as keep each stripe's spread over zones. Sets are not stored. When a machine is drained, its stripes prefer a machine that
shares another stripe with their remaining replicas, so the first to find a spare draws the others there. A stored list would have had to follow every move and rename.

Files of 8 GiB machines in three zones. A risk is of 10,000 random draws, and counts every group. CPU is one run each on busy cores.

| Machines, event stripes | Two deaths stop a group: before | After | 20 deaths: before | After | CPU of `plan`: 5fccd61 | After |
|---|---|---|---|---|---|---|
| 30, default | 18.3% | 8.7% | 100% | 100% | 0.04 s | 0.03 s |
| 100, default | 3.4% | 2.1% | 100% | 99% | 0.07 s | 0.04 s |
| 300, 300 | 1.5% | 0.6% | 96% | 75% | 0.65 s | 0.16 s |
| 1,000, 1,000 | 0.5% | 0.3% | 60% | 32% | 7.7 s | 0.8 s |
| 1,000, default | 0.03% | **0.14%** | 7% | **29%** | 0.27 s | 0.37 s |

The gain in CPU is not this change's: indexing processes by machine had already brought 7.7 s to 0.5 s.

**The last row is the price of using 904 machines in place of 203.** Sets of three are the least risk that three replicas allow. An operator who gives `nodes` gets fewer stripes,
and from 300 stores on every shard now gets five replicas, since spare machines do more good that way than as more stripes.
In 1,500 draws, 20 deaths among 1,000 then stopped a group 0.9% of the time, with 195 event stripes in place of 256. With `nodes: 120000` it fell from 7.9% to 0.4%.

Stripes now keep wholly off the lease machines from 11 machines on, and from 50 every other group has machines of its own. On 100 machines that took the leases' budget from 303 MiB to 2.4 GiB.
The flood is limited by the machine that has the largest part of it:

| Machines | That part: before | After | Stripes' replicas beside leases: before | After |
|---|---|---|---|---|
| 12 | 42% | **50%** | 6 | 0 |
| 15 | 33% | 33% | 2 | 0 |
| 30 | 13.3% | 12.5% | 0 | 0 |
| 100 | 3.3% | **3.7%** | 0 | 0 |

## Wrong guesses

- That a set of four machines can take a third more stripes. In three zones, two of them are alone in their zone and get every one: 14 replicas where 12 was even. A set is now chosen by trying the stripe in it.
- That a stripe for each machine is even. Seven stripes on two sets gave a machine 57% of the flood. The count is now a multiple of the sets.
- That routers can be as many as the load asks for. Fifteen on 15 stores put the flood on the lease machines.
- That striped pods had the pods' weight. A stripe lacked the prefix by which pods are known, and weighed 9 in place of 41. The new warning that pods may not fit showed it.

## Status on 1,000 machines

One process on one core played every admin port of the default plan, with TLS and each machine's certificate. A dead machine accepted connections and said nothing. The command had two cores. Three runs each:

| Dead machines | Before | With a file from before a move | After, with either file |
|---|---|---|---|
| 0 | 0.77 to 0.93 s | 0.87 to 0.96 s | 0.76 to 0.91 s |
| 20 | 1.36 to 1.46 s | 1.94 to 2.02 s | 0.76 to 0.87 s |
| 125 | 1.24 to 1.37 s | 1.89 to 1.97 s | 0.78 to 0.82 s |

A dead process that was asked last added its whole wait, and an old file made the command ask twice. It now asks the catalog first, and begins at once to wait for the machines that the leader finds silent.
What is left is a second of CPU, of which 45% is TLS handshakes. Supervisors could answer for their processes, but that saves nothing with one process to a machine.

## Growing

`apply` gave added machines single replicas, which mixed the sets. Added machines are now dealt into sets too, and the rest of a stripe follows its first replica there.

| Machines | Pairs of deaths that stop a stripe: single replicas | Whole stripes |
|---|---|---|
| 14, and 9 more | 24 | 18 |
| 29, and 12 more | 60 | 36 |
| 44, and 39 more | 104 | 78 |

A machine that joins by itself now waits for enough others to make a set. If none come within half of `heal_after`, healing gives it single replicas.

## Small machines, and spares

Reading the plans for 60,000 nodes on 100 and 1,000 small machines showed three faults. None of the changes was timed.

| Fault | Change |
|---|---|
| Leases, the ordering groups and `default` took the first machines of the list, whatever their size. They need [two cores](a-hundred-small-stores.md), and cannot spread their keys | From 50 stores on they take those with most memory, in healing too. A setting for cores was the other option, but machines with more cores nearly always have more memory |
| On 100 machines of 4 GiB every machine had a replica, so healing had to give a stripe a neighbour | One set in thirty stays empty |
| Machines of 8 GiB got 12 stripes of 12,500 Events a second, and left the rest idle. One-core stripes had a p99 of 1.4 s at that rate, and 287 ms at 4,500 | While sets are free, such machines get a stripe for each 2,500 nodes: 20 on 100 machines, and 24 on 1,000 |
