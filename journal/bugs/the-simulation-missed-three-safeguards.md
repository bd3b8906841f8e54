# The simulation missed three safeguards, and stopped comparing in one act

**Found by** readers of the journal and of the tests' history. Neither gap hid a bug in the product.

**How it showed.** The simulation passed without the wait for a leaver, without the wait for the next voters, and without the excuse of a removed member.
And the last act of a striped run that only replaces the ordering leader no longer compared states with the history.

**Cause.** Those safeguards count only if the power fails at one step of a move, and no cluster file names the member. Random faults never lined that up.
The act had taken over a flag from the catastrophe, where revisions really change.

**Fix.** Three scripted runs cut the power at those steps, and start every machine from its oldest file. The act keeps the history, and checks all of it again at its end. 200 seeds pass.

**Tests.** `TestAPowerCutWaitsForALearnerThatMayHaveItsVote`, `TestAPowerCutWaitsForALeaver` and `TestAPowerCutDoesNotWaitForARemovedMember`. Each fails without its safeguard, and `sabotage.sh` has all three.
The first two show that the shard waits. They do not play out the loss that would otherwise follow.

**Cost.** None in the product.
