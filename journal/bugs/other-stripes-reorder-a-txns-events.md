# A change from two stripes to three reordered an earlier Txn's events

**Fixed** from `finalize` on. Also in 22ef8551. **Found by** an independent tester, with no fault.

**How it showed.** A Txn put several keys of one stripe. After the change, a watch from before it got those events in another order, in 6 of 15 Txns.

**Cause.** The new stripes divide the Txn's keys, and routers merge a revision by key. [The fix for a shard's first stripes](first-stripes-reorder-a-txns-events.md) asks the group that ran the Txn, but old stripes are deleted.

| Option, not built | Against |
|---|---|
| Always give a striped shard's Txns in the order of their keys | That is not etcd's order |
| Refuse a Txn with several keys | Such Txns work today |
| Wait for a compaction to pass the last such Txn | The change never ends beside a client that goes on sending them |
| Keep a rank in every version | Every key of every shard would pay for it |

**Fix** (`shardapi.Ranks`). If a revision's keys do not ascend, the old stripe sends the mirror each event's rank with the changes. The mirror keeps those beside its history, and passes them on at a later change.
A router asks for them as it reads that stripe's changes, so a stripe that dies between the two reads counts as silent like any other. Range deletes and the ends of leases ascend, and need none.
The first answer says from which revision a stripe has none, so for Kubernetes' Txns a router asks each stripe once.

**What is left.** 22ef8551 cannot hold ranks, and must be able to run every log until `finalize`. A change that copies before then still loses the order.

**Tests.** `TestOtherStripesKeepTheOrderOfAnEarlierTxnsEvents` goes from 2 stripes to 3 and back, and fails without the fix. `TestAMirrorKeepsRanksInItsSnapshotsUntilTheirHistoryGoes` covers snapshots.
`TestStripesThatChangeDuringAnUpgradeKeepAnEarlierTxnsEvents` has both builds, and shows what is left.

**Cost.** A snapshot record and a read in cluster version 10. Each copied event of such a Txn takes about 9 bytes, and each such revision 32, outside the budget and until its history goes. Not timed.
