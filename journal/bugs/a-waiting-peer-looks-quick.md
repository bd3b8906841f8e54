# With slow disks everywhere, one replica could be called sick

**Found by** `TestSlowDisksEverywhereMakeNobodySick`, once [one more byte in the log](a-differing-replica-serves.md) had changed the simulation's course.

**How it showed.** Every sync took 50 to 200 ms. At 6 of 1,000 seeds, all with three replicas, the leader said of a follower that its disk was slower than its peers'. Leadership stayed.

**Cause.** A replica is compared with the peak of its peers' recent waits, which fell by one every two ticks. When all clients were waiting, a peer had no work for ten ticks or so, and its peak fell to nearly nothing.
Two slow syncs in a row elsewhere then looked like sickness. So the test was right: a disk that has no work has not shown that it is quick.

**Fix.** The peak falls at that rate only while the replica applies new entries, and otherwise by one every eight ticks. No replica was called sick at any of 2,000 seeds.

**Cost.** Just after a stall that all shared, a second one that keeps the others from applying anything is blamed on its replica later. That was not measured.

**Tests.** `TestPeersThatOnlyWaitDoNotMakeAReplicaLookSlow` failed before, and needs no seed. The simulation's test now looks at every replica, where it looked at one.
