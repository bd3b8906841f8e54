# A survivor deleted the last copy of a shard's old stripes

**Found by** an independent tester.

**How it showed.** A machine died early in a change of stripes, which ended without it. The other two later lost their disks. The survivor heard of the change from a machine with only routers, and deleted its old stripes within 8 s.
Its new stripes had never taken over, so all 30 keys were gone. From a shard without stripes the keys stayed on disk, but `recover` could not use them.

**Cause.** The catalog drops an edition once a majority of each new stripe has opened. A machine took that for proof that nobody needs its own old files.

**Fix.** A machine keeps old stripes, with the cluster file that they ran by, until every replica of the shard has taken part in the switch (`host/oldstripes.go`).
If no survivor of the ordering group has the switch, and some new stripe has only mirrors left, `recover` has the catalog put the earlier edition back. Machines then bring back its files, and the recovery goes on as usual.
The abandoned stripes stay in `data/`, since some may have later writes.

An old stripe on another machine may have retired. From cluster version 10 it serves again when it begins an epoch. Before that, `recover` refuses it.

**Wrong guesses.**

- I first had a stripe serve again when the ordering group took it back. Replicas learn that directive at different places in their logs, and a retired stripe runs entries at once, so they could have differed. An epoch begins at one place.
- I restarted only routers. Replicas that had started as an ordering group then refused the writes of a shard without stripes, so those restart too.

**Not chosen.** A change could wait for every replica. One dead machine would then hold up the change, and keep all keys in memory twice.

**Tests.** `TestASurvivorThatMissedAChangeOfStripesKeepsItsKeys`, `TestARetiredStripeServesAnOrderingGroupFromBeforeTheSwitch`.

**Cost.** Old stripes take disk space on all their machines for as long as one replica of the shard is down. Going back restarts the shard's routers at once. Not measured.
