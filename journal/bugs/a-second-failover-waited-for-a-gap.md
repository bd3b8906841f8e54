# A second failover waited for a gap to fill

**Found by** the project's own reasoning about [leaps](../leaping-over-a-gap.md). It was a known issue.

**How it showed.** A follower leapt over what it had missed, and committed with the leader. The leader died, and the third replica returned. No write succeeded until the follower had fetched its whole gap.

**Cause.** The follower had the longer log, but cannot lead with a gap. The third was whole, but lacked the newest entries, so it could not get the follower's vote.

**Fix.** A replica with a gap answers such a request for a pre-vote with the entries that the asker lacks. The asker appends them, asks again, and is elected.
They only lengthen a log that is a prefix of the sender's, as a late message from their leader would, so Raft's argument stands. The message needs cluster version 10.

**Tests.** `TestASecondFailoverDoesNotWaitForAGapToFill` was an expected failure, and now asserts. In 100 seeds of `TestGaps` no such message was ever taken, so `TestTailsAmongAllFaults`
begins its faults just then. It passed 1,000 seeds, with 3,772 of them.

**What is left.** A follower that has missed a change of members still cannot leap, which `TestAFailoverAfterAMissedMove` shows. That was not tried.

**The scene passed only by its seeds.** It failed in 5 to 7 of 200, which showed when [marks](../gets-by-key.md) changed the dice. There were two causes.

- In all but one, a snapshot had truncated the new leader's log up to its last entry. A leap goes to the last entry that a quorum holds, one before that, and the leader no longer had it.
  The simulation truncates like that at random. The product keeps 10 s of entries unless its disk is crowded, so the scene now keeps one second. I first meant to keep the log from that entry on in the product, but a crowded disk overrules that too.
- In the other, both whole replicas ended with an entry that was never committed, so they got no tail. That was a limit of the system, which is lifted below.

**My fix for that was unsafe, and was in main for a quarter of an hour.** [It](../trials/tail-over-uncommitted-entries.patch) let a tail replace entries of earlier terms than its first, since a later leader had lacked those.
The scene then passed 400 seeds, and the rest of the simulation did not object. An independent reader found what my proof had missed. The leader of the asker's *present* term may have sent it that older entry, and counted its acknowledgment.
That leader's next heartbeat then commits whatever stands at that index. `tail_test.go` in package `consensus` has the case. A sound version must at least move the asker to a new term before it drops anything.

**The sound fix is narrower.** A tail may replace entries if its last entry is of the asker's own term, or a later one. The sender's log is a prefix of that term's leader's, so that leader could have sent the very same append, and Raft would take it.
No new argument is needed, and the case above is refused, since there the asker's term is later. Pre-votes raise no term, so the condition holds unless an election has failed in between. A build without this ignores such a tail.

## The rare failures of the scenes

| Scene | Failed | Cause | Change | Then |
|---|--:|---|---|--:|
| The second failover | 5 of about 4,300 seeds | The whole replicas ended with uncommitted entries. In all five they had the term of the tail | The fix above | 0 of 3,000, and those five pass |
| The same | 3 of those | The scene killed a follower that was still filling a gap from the start, and then let no gap fill. A follower leaps over one gap at a time, which stands | The scene first waits for that | The same, and those three pass |
| `TestGaps` | 1 of 2,500 | With a window of 4 KiB, on a network that keeps reordering after the faults, resends kept a follower behind for 13 s. The move ended 0.2 s after the limit of 30 s | With that window, routes keep their order once the faults have ended | Of 522 such seeds, 7 take over 10 s where 43 did, and the slowest 14.5 s where it took 25.6 |
| `TestTheLongestLogDoesNotWaitForItsTurn` | 4 of 500 | The simulation has followers leap however little they missed, and a new leader offers a leap only after 120 ms. The product leaps over 8 MiB or more | The scene has the product's threshold | 0 of 700 |

No limit or seed was changed. `TestTailsAmongAllFaults` passed 2,500 seeds with the new rule. It seldom replaces an entry, so a variant first cut the leader off from its survivors for 60 ms. That passed 1,200 seeds, in which 519 tails replaced entries.
