# No one shard can vouch for a lease

**Problem.** [Marks on leases](leases-across-a-recovery.md) were meant to keep every lease from outliving a loss of writes. An independent tester found four ways past them, and reading gave three more:

| Way | Bug |
|---|---|
| A part that is made after the loss has no mark, in the same shard or in one that is split off | [An old lease wins a lock](bugs/an-old-lease-wins-a-lock-by-a-new-part.md) |
| Leader and Observe read no mark | [An election names a waiter](bugs/an-election-names-a-waiter.md) |
| A home of version 10 sets none | [A lease is renewed before `finalize`](bugs/a-lease-is-renewed-across-a-recovery-before-finalize.md) |
| `reopen` sets none | [A lock has two holders](bugs/reopen-gives-a-lock-two-holders.md) |
| etcd has none | [An export makes a lease renewable, or drops its keys](bugs/an-export-makes-a-restored-lease-renewable.md) |

Most took one shard's mark for the answer. Only a keep-alive asked every shard.

**Decision.** A shard says only whether its own lease or part is older than its own last loss (`isUnrenewable`). `leaseparts.Vouch` asks the home and every listed part, as a keep-alive does.
Locks, elections and both exports use it. No mark is copied to a new part, so no path can forget to.

| Not chosen | Why |
|---|---|
| Compare a lease's age with the epoch of the lock's shard | They have no common clock. A grant has only its home's serial, and each shard of one restore takes its epoch from its own machines' clocks |
| Pass the mark to each new part | It is one more mark on one more path, and the home itself may not have heard of a holder's loss yet |
| A new cluster version, in which a leap marks leases | It would hold only from `finalize`, and one of these bugs was just that gap. No entry runs differently now, so the last release and this one may still replace each other |
| Every lock needs the home | An outage of the default shard would stop the locks of shards that have lost nothing, where no order is in doubt. They wait 1 s for it, or not at all once it is known to be down |

A shard is known to have lost nothing while its revision is below the first epoch. That errs on the safe side for one that has imported a revision over 2^30.

**Cost.** A win reads the home and each part, where it read one shard. In a shard that has ever had a loss, Lock, Campaign, Leader and Observe wait or fail while one of those is down, as that lease's keep-alives do.
An export of such a cluster at first read each lease and part once more, in its freeze. None of this was timed, and [that was a mistake](bugs/one-reopen-makes-every-export-freeze-long.md).

Reading this change again found two faults before it landed. A Revoke between the reads of a part and its home made a sound lease look lost, so the part is read once more. And the next export's cutover overwrote the record of a reopening, which a repeat of that export needs.
