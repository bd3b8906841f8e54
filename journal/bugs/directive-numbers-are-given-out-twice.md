# A recovery took two directives with one number for the same

**Found by** an independent test of recoveries, with real processes. It also gave the two leads on leases below, from reading.

**How it showed.**

- An ordering group's leader lost its peers, logged 200 grants or range deletes that timed out, and died. The peers went on, and 30 keys were written. After `recover` from the old leader, none was left, though no stripe had lost anything.
- A stripe was recovered from a replica that was behind. A range delete followed, and then a recovery from a replica that had been ahead. That stripe's 9 deleted keys came back.

**Cause.** A recovery compared how many directives the ledger had issued with how many the stripe had followed. But the uncommitted end of a log has the same numbers as the next leader's directives,
and a stripe that rejoins is numbered on from its survivor. Three earlier fixes had each kept more directives, and all had relied on those numbers.

**Fix.** Directives fall into *eras* (`state/eras.go`). One begins with each term of the ordering group and each epoch of a stripe, and its first directive names it. Ledger and stripe both list their eras,
and numbers count only within one that both have. That gives the last directive which they share, and tells which went on later.

| The stripe | What a recovery does |
|---|---|
| Has a later era | It is a witness for leases. If that era is of a later term, its revision marks the fork, and every ledger drops the directives that took a revision after it |
| Went on in an era that an earlier recovery ended | It is given all after the last shared directive, except the changes that it has made |

A change that is issued again carries its *origin*, the revision and place that it first had. A stripe keeps the origin of its last range delete and of its last end of a lease, so it makes none twice.
Its held writes of an earlier term now come before a later term's change, whatever their indexes.

| Considered | Why not |
|---|---|
| Cut the survivor's log at the fork | Does not help the second case, or a survivor whose snapshot is from a branch that a recovery left |
| Jump the revision at each election, and use revisions as identities | Clients would see every election, and a repeated change still needs a new revision |
| Name a term only to the stripes that get a directive in it | A stripe that missed a term would put the fork too late |

**The leads.** Both showed in tests of the state machine.

- A survivor that had missed keep-alives ended leases early. Now no lease expires until all stripes have rejoined, and each then gets its whole TTL.
- A Revoke that never committed had other shards end the lease's copies, and their keys, before the lease came back. The list of ended copies now waits for the stripes, and such a lease takes its copies back.

The same test found that a lease whose ID was granted again kept its first TTL. [Dates of grants](stripe-recovery-undoes-a-range-delete.md) had mended that meanwhile, except for a grant that never committed.

**What is left.** If no surviving stripe has heard of the later leader, nothing shows a fork, and the survivor's whole log counts. A skip that an earlier recovery repeated covers only the entries of that recovery's survivor.

**Tests.** `TestARecoveryDropsWhatTheSurvivorNeverCommitted`, of whose 16 cases 12 failed before. `TestASecondRecoveryOfAStripeFromAReplicaThatWasAhead`, with 3 of 6.
`TestKeepAlivesThatTheSurvivorMissedEndNoLease` and `TestARevokeThatNeverCommittedEndsNoCopyInAnotherShard`, which both failed.

**Cost.** One directive for each stripe at each election of the ordering group. Ledgers and stripes keep their last 1,024 eras, in two new kinds of record of format 4.
Until its stripes have rejoined, a recovered ordering group refuses, for a retry, every command on leases but a keep-alive. A lease may then end up to one TTL late.
