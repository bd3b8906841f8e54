# Revoke checked a lease's keys too early

**Found by** an independent test of access rules. **Fixed for the lender's own keys, and open for the rest.**

**How it showed.** A denied client revoked while the owner put a denied key on the lease. In about 200 of 500 rounds both succeeded, and the key was gone.

**Cause.** The router read the keys, and then revoked with no condition.

**Fix.** A restricted client's revoke carries the revision and the number of copies from before the check. The lender refuses it if a key of the lease is
later, or there is a new copy. The router checks again, and after three tries says `too many requests`. Old entries carry no condition.

**Still open.** A key that is put in a shard which has its copy already, or in a stripe, does not pass the lender's log. The race remains there.
- Tried: denying the revoke whenever the lease has a copy in a shard where the client is denied anything. That closes it, and breaks what the manual offers:
  `TestARuleThatDeniesReachesOpenWatchesAndLeases` revokes a permitted lease in such a shard.
- Rejected: ending the copies first, on condition. A failure halfway deletes keys of a lease that lives.
- Left to try: seal each copy before the check, so that the next put must share the lease again through the lender, which then fails the condition.
  The seal has to be in the holder's snapshot, and reach its stripes.

**Cost.** Two more reads for a restricted client's Revoke. One whose lease's keys change all the time is told to try later.

**Test.** `TestARevokeDeletesNoDeniedKey`, whose last assertion is marked as a known bug.
