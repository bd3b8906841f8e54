# Three fixes of the write path cost other clients

**Found by** an independent test of the fixes for [far clients](far-client-cannot-write.md), [failed swaps](failed-swap-does-not-settle.md) and [one-way cuts](a-cut-that-passes-beacons.md),
on a crowded machine. None lost data or gave a wrong answer, and none showed before those fixes.

| How it showed | Cause |
|---|---|
| Beside a writer whose bytes were 1.5 s late, 12 to 25% of health reads failed their 2 s, and 3 of a real apiserver's 25 probes | A read can wait for two holds of 2 s |
| Beside it, conflicting swaps took a median of 1.1 s, from 4 ms. Renewals that succeed are not held | A failed swap is now answered by a linearizable read |
| Five conflicts a second had 68 of 100 writes refused for a client 2.5 s away | The same |
| With 20% loss on one router's uplink, three runs had 6, 1 and 5 new terms | Probably the faster notice of a cut |
| A Txn took 8.0 and 8.8 s | Its read and its write each get 7 s |

## Reads beside a slow writer

By [proof 1](late-write-after-read.md#what-cannot-be-settled), a read that settles a write must wait for that client's ping or overtake the write. So the fix makes fewer reads settle it, and has the others wait only once.

**A health read and a failed swap settle only their own key** (since [removed](a-health-gets-revision.md)). The leader keeps a stamp for each key so read, and recalls nobody. A write of that key needs that stamp,
and so does one that does not name its keys, such as a range delete or a Revoke. Only the overtaken write asks its client again. If such reads keep a write back for over 50 ms, they recall the routers for 4 s, so that it can pass.
The leader keeps 16,384 keys, and forgets them only after a read of the whole shard.

**Rounds of reads overlap** while a router holds one for a client. A read waits only for pings that had left when its recall came, since a later ping covers it.

One run each, of 20 s, on a crowded machine. Eight connections are 1.5 s late and write 50 times a second to each of two shards.

| At another router | Before | Now |
|---|---|---|
| Health reads that failed their 2 s | 12 to 25% | 0 of 100, the slowest after 7 ms |
| Conflicting swaps, median and slowest | 0.9 and 2.7 s | 4 and 12 ms |
| Gets of another key, median and slowest | 0.1 and 2.7 s | 0.4 and 1.5 s |
| The slow client's writes that failed beside those | 0 of 2,000 | 0 of 2,000 |
| Lease writes refused for one connection 2.5 s away, beside conflicts | 68 of 100 | 0 of 100 |

| Option | Verdict |
|---|---|
| Every get settles only its key, or the keys below it | Would free all gets, and keep an apiserver's cached list right. But any other client that takes a revision from one key and reads another at it would be misled. Not built |
| Holds of at most 1 s | Refuses every client that is farther, as before the turns. Not built |
| No hold in the round after a long one | With several slow connections it overtakes the pings of all but one. Not built |
| Recall as soon as a write has been overtaken twice | Built first. Two near clients that conflict on one key set it off, and a client 2.1 s away was refused again |

**Cost.** The revision of those two kinds of read no longer settles writes of other keys. 29af93a did not count a failed swap as a read at all. Until the shard's next ordinary read,
each write of a key that has had a conflict, and each range delete or Revoke, is sent twice and waits for a ping. That was not timed. The median get beside a slow client rose, as the table shows.

An independent recorded check measured that: a client 100 ms away canceled a put, and it landed after another key's failed swap in 9 of 18 tries, and after a health read in 15 of 18. After any other get, or a swap of its own key, none of 57 did.
In 29af93a all 135 did. That is [now fixed](a-narrow-reads-revision.md).

**Open.** Other linearizable reads still wait for one ping of a slow writer, up to 2 s, and still starve a client whose pings take longer. Proof 1 allows only a choice between the two.
`TestAFarClientWhoseWriteReadsOvertakeHearsOfItInTime` stays marked.

**Tests.** `TestAReadDoesNotWaitForTheHoldsOfLaterReads` in `proposer`. `TestARecallWaitsForOneAnswerOfASlowClientAndALaterRecallForTheNext` in `session`.
With real processes, `TestConflictsDoNotStarveAFarClientsWritesOfTheirKey`.

## A lossy router

A few lost packets in a row stall TCP for longer than the 350 ms in which a cut is noticed, and the leader's beacons then say that nothing arrives.
The router now asks the system whether it has had to send packets again to each follower in the last 20 s. If so, no move would help, and it believes the beacons as it did before that fix.
With 20% loss there was no new term in two runs of 90 s. Late answers to roll calls would be another sign of loss, but starved cores give those too.

**Cost.** Such a router notices a cut towards the leader alone as late as 29af93a did. Only Linux tells of resent packets.
**Test.** `TestAStallIsNoCutWhilePacketsToEveryFollowerAreLostToo`.

## A Txn's 7 s

[Another fix](a-writes-limit-began-again.md) had already put a Txn's read and write under one limit: the case that showed the bug now ends after 7.03 s.
A write that is routed again after a split's cutover now keeps that limit too, and its wait at the fence ends with it. The test is `TestAWriteKeepsItsLimitAcrossACutover`.
By the code, a write that comes to one of a router's queues late in its 7 s still waits there until it is served or shed. Nobody has shown that.

## A test that was loosened

The limit in `onewaycut_test.go` had gone from 1 s to 4 s, which the first bug (1.2 to 1.4 s) passes. It is 1 s again, for both cases.
On two cores that four busy loops shared, eight moves took 0.49 to 0.85 s with no change to the system. That time includes starting `keyspace status`.
