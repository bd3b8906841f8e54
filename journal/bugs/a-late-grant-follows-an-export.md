# A late grant brought a revoked lease back after an export

**Found by** an independent test of clients. One member of three paused while an export granted leases. The export was interrupted, the leases were revoked, and a rerun cut over through the other two.
The member woke and ran the old grants. etcd then confirmed keep-alives of 1 to 33 revoked leases, in 10 of 11 runs.

**Cause.** etcd's grant takes no condition, and only revokes were guarded. clientv3 also repeated a grant that had timed out, which hid the first request.

**Fix** (`export_grants.go`). Each grant is sent once. A key stands in etcd from a run's first grant until that run ends or cuts over with all of them answered.
A later run that finds the key refuses unless every voting member serves a linearizable read, twice and a second apart. A member that woke has by then had time to run what it held, and the cutover revokes what has ended.

**Test.** `TestAnExportWaitsForAMemberThatMayStillRunAGrant`.

**Cost.** Two Txns in a run that has leases, of which one is in the freeze. A grant that times out fails the run, as a Txn does. The run after one that was killed, or interrupted in a grant, takes a second longer and needs every member.

**Still open.** A grant that a proxy, the network or a paused command holds until after the cutover. `TestAGrantThatAProxyHoldsPastAnExportRevivesNoLease` is marked for it. Two other designs were weighed, and not built:

- Barring that etcd, as after a lost revoke, would close it. But grants run through the whole copy, so a kill would often cost a new etcd.
  The manual says that a killed export can be repeated, and `TestMovesSurviveInterruptsAndKills` holds it to that.
- Noting each ID, and refusing only if that lease has ended by the cutover, misses the lease that ends just after it.

## How it ended

The first of those designs was built after all, and the hearing of every member is deleted. Its cost had come from the key standing for the whole run.
Now the key stands only while a grant is on its way: the first of those in flight puts it, and the last deletes it. Grants and revokes share that code (`export_unanswered.go`).
An interrupt waits for the answers, so only a kill or a lost link during a grant bars the etcd.

**Cost.** Two more Txns for a grant that overlaps no other.

**Tests.** `TestAGrantThatAProxyHoldsPastAnExportRevivesNoLease`, `TestAnExportThatIsInterruptedInItsGrantsCanBeRepeated`.
