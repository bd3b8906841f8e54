# `recover` did not wait for voters that were cut off

**Found by** an independent test of the operator's tools.

**How it showed.** With the peers' ports blocked for 10 s, `recover` forced a log at once, although every replica had its data and its vote.

**Cause.** A replica with no leader that misses any peer reports `recovering`, and `mostVote` took that for having no vote.

**Fix.** `Status.Current` counts such a replica. **Cost.** Beside a lasting cut, the recovery begins 30 s later.

**Test.** `TestRecoverWaitsForVotersThatAreCutOff`.

**Left.** If the cut heals after a striped shard's stripes have restarted, the command can exit 1 with `it has not begun a new epoch: try again`. The shard became whole by itself, and `check` passed.

**Two leads from reading, not reproduced.** `enoughVoters` goes by the voters that a replica has applied. One that still replays a growth may be refused until it is done, which changes nothing.
And a promotion that is logged and not applied may leave the recovered shard waiting for an absent voter. The manual asks for a majority of those that may vote.
