# Two refused watches could hang clientv3

**Found by** a test of splits, which [hung once](../a-new-shard-later.md). etcd's refusals hang that client too, but Keyspace refuses watches that etcd takes.

**Cause.** clientv3 3.7.4 forgets a refused watch before that watch's goroutine has reported back. If the stream's last watch ends first, the stream stops listening, and it and `Close` wait for ever.

| Answer, judged by reading the client | Verdict |
|---|---|
| Create, then cancel with a reason | It drops the reason, so the caller sees a closed channel and no error |
| Create, then cancel as compacted | The caller is told to list again, for ever, and not why |
| End the stream with the error | Cannot hang, but the stream's sound watches end with it, also those that the client has yet to send |
| Refuse the first, and end the stream at the second | The same race as before |
| **Refuse as etcd does, and on a stream without watches answer the next creation after 100 ms** | Built |

Only a refusal or the stream's end gives the caller a reason, and the client sends nothing when a refused watch has reported. So no answer gives the error, spares the other watches and rules the race out.
The pause widens the time that the goroutine has from one round trip to 100 ms.

**Test.** `TestWatchesThatAreRefusedTogetherAllGetTheirError` refuses up to 2,000 pairs. Before, 12 of its 50 callers hung. With the pause, none of 10,000 pairs did.

**Left.** A client that stalls for 100 ms at that point, or whose caller ends the stream's last other watch at the moment of a refusal, can still hang.
`TestAWatchThatIsRefusedAsTheLastOtherEndsGetsItsError` shows the second, as a known bug, with Keyspace and with etcd. It ends the other watch within 2 ms of the request.
In five runs all 16 callers hung, within 1,143 to 1,877 tries with Keyspace and 880 to 2,112 with etcd. Their goroutines were in the stream's `wg.Wait` and in the send to `closingc`, as above.

**Cost.** 100 ms for each refusal in a row, on a stream that has no watch.

## Ending the stream, tried

We built the table's third row. None of 371 callers hung, against 2 of 833 with etcd in the same run.
But one refused watch then ends every other on its stream, and three tests of `internal/router/fanout` failed, `TestIDsAndRefusals` among them. That harms every such caller to spare about one in 200 in a race, so it was undone.

**Why no answer is left.** clientv3 gives a caller a reason in two ways: a creation that is refused, and the end of the stream. The second ends the other watches.
After the first, the hang depends only on which of two goroutines in the client runs first, and the client's cancel sends nothing until that is decided. So the server can neither see the race nor time its answer around it.

The test now excuses a hang only once the refusal has reached the client, and requires the true error from every caller that does not hang. Its control keeps the other watch, and must be answered.

**An independent review.** The proof misses one answer, found by reading clientv3 and not built: end the stream with `Unavailable`, so that the client opens another and sends the unanswered watch first.
Its refusal then comes on a stream with no watches, where the pause of 100 ms applies, and the other watches resume. That only narrows the race, and a quiet watch that resumes can be told "compacted", so the conclusion stands: the whole fix belongs in clientv3.
