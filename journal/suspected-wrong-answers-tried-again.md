# Suspected wrong answers, tried again

Earlier records had raised alarms that were put down to their checkers, and were not kept. Independent testers tried to bring each back, on 16336738.

| Alarm | The try | Verdict |
|---|---|---|
| A delete that no call explained | A record of 933,000 calls under 627 faults. The old checker matched deletes to calls greedily, and that left 5 of 11,129 revisions unexplained. A full matching explained them all | The checker's |
| A lease and its key were missing | 6,977 Revokes under 50 faults. 13 got `lease not found`, each on clientv3's own retry after a broken connection, and none on a first attempt. Nothing went missing | The checker's, which took that error for a refusal |
| A pod was listed after its deletion | 5,326 confirmed deletions and 32,038 lists, under faults of the store and with a late apiserver, had none. That apiserver gave 404 to 11 DELETEs, and a checker that takes those for successes reports just that | The checker's |
| Writes that were never delivered, at full size | 46,390 confirmed writes through a real apiserver, under 51 faults of the store, all reached three watchers | Not seen, but the size and the gateway were not tried |

Two of the new records failed at first, each for a Revoke that seemed to land late. Both deletes match a later call whose outcome was unknown.

The same record checked the store's promises of durability, linearizability, settling, watches, leases and locks, on plain and striped shards and through upgrades from fa530fa4. It found [one bug in the upgrade](bugs/old-routers-misread-a-failed-swaps-answer.md), and [one of distance](bugs/a-leader-20-ms-away-stays.md).
It did not reach ten times the event shard's capacity, so it says little of the lease promise.

**Leads that it left.** In a flood with crashes on disks of 900 MB, a watcher that was 4.4 s late was once told "compacted". Twelve kills on ample disks did not repeat that. And up to ten reads that catch up share four connections to a stripe, which pushes for one on each.
