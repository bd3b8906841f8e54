# After a recovery, copies of leases were not what their lender thought

**Found by** two independent tests: a recorded check under faults, and a test of the operator's tools.

**How it showed.** All after `recover --accept-data-loss` of the default shard:

- Revoke succeeded, and 20 of 20 keys in another shard were read afterwards. If the ID was then granted again, they stayed on the new lease.
- With short one-way cuts, 70 to 101 of 480 keys were deleted that had been written after the recovery, on live leases whose IDs had been granted again.
- Puts that named lost leases were taken, and 20,000 such leases' keys stayed for 5 s.

**Cause.** The lender acted on its records at once, and only the holder's background audit made them whole again. That audit asked "is there such a lease?" and ended the copy in a later step.
A grant and a put could come in between, since a put on a copy that exists asks no lender.

**Fix.** One rule: a shard that has begun an epoch does not trust what it knows of copies until they have been audited in that epoch.

- Its state lists the shards that have been audited, and a new epoch empties the list. A Revoke and the grant of a chosen ID name the shards that must be on it, so the log decides. Old entries name none, and replay as they ran.
- A router whose call is refused for that runs the audit itself. A holder with no copies does not watch its lenders, so waiting for it could take a minute.
- The audit no longer ends anything. It records a lost lease's copy as that of an ended lease, in the command that finds the lease gone. The usual rule then bars the ID until the copy has been swept.
- A holder's own recovery can bring back the copy of an earlier grant. So a put with a chosen ID waits for the audit of that epoch too, in the read that it already made.
- The audit works on pages of copies, where it made a read and two writes for each. The keys of 20,000 lost leases went after 0.27 s (one run).

Two more faults were found by reading. The audit failed for ten minutes if the lease that came back was a grant whose copy had ended; it now borrows as a router does.
And a grant could fail with `lease already exists` if an audit recorded an ended copy just before its second try; it now says so only when it has read that the lease lives.

| Option, none built | Why not |
|---|---|
| A put on a copy checks the lender's epoch | Every such put would need the default shard, and a Revoke would still miss copies |
| A recovered lender asks all shards at each Revoke | One restore would tie Revokes to every shard for good |
| `recover` waits for the audits | Clients do not wait for `recover` |

**What stays.** A put that names a lost lease is taken until its copy is swept, as after an expiry: a holder that has not heard from the lender cannot tell.
If a recovery brings back an earlier grant of an ID, or an earlier copy, the keys of both grants stay on the lease that lives. A [restore](a-restore-gives-revoked-keys-to-a-later-grant.md) did that too.

**Cost.** After a restore or recovery, Revokes and chosen grants wait until every shard has been up once. Random grants and keep-alives do not. Such entries carry the shards' names.
A leader with no copies now asks its lenders one more question a minute. There are two new writes, two reads and a kind of snapshot record.

**Tests.** `TestARecoveredLenderRevokesAndGrantsAgainOnlyOnceItKnowsItsCopies`, `TestACopyThatARecoveryBringsBackTakesNoKeyOfALaterGrant`,
`TestOnlyAnAuditOfThisEpochLetsALeaseBeRevoked` and `TestTheIDOfALostLeaseIsNotGrantedWhileItsCopyIsBeingEnded`.

A test of this change found more: [stripes](stripes-were-audited.md), [a copy that went to another lender](an-audit-gives-a-copy-to-another-lender.md) and [Revokes that needed too many shards](revokes-wait-for-late-audits.md).
