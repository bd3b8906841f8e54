# Thousands of service accounts and one pause jammed the gateway

**Found** by an independent tester. 8,000 pods, each with its own service account, made 800 gets a second. After the apiserver had paused for 8 s, the gateway served about 90 a second, renewals took up to 8 s, and its parent ended it again and again.

**Cause.** At each arrival, end and timeout, the gate for lists walked every flow of the pool, under its one lock. So the longer the queue, the slower it drained.
Watches with initial events took that lock on a poll loop, which stopped the renewals and the pulse.

**Fix.**

- Each pool keeps its flows in a heap, by their last turn (`listgate/pool.go`). A flow that waits for its own reads leaves the heap until it changes. Flows that have had no turn go as they came, where they went at random.
- The flows' rates are forgotten a whole map at a time. They were swept by a walk each second.
- No poll loop waits for the lock. A read enters from a goroutine, and ends in one if the lock is taken. Short steps alone would not do, since thousands of callers can queue for the lock itself.

**Result,** in one run each of the tester's case, on four shared and busy cores:

| | Gets a second, after the pause | Median renewal | Ended by its parent |
|---|--:|--:|--:|
| Before | 89 of 800 | 349 ms | 3 times |
| After | 748 of 793 | 4 ms | Never |

The slowest `kubectl` after the pause took 10 s, where it took 19. A new user waits in line behind the backlog.

**Cost.** One more goroutine for each read that takes a turn. A flow that waits for its own reads learns that their shape has become cheaper only when one of them ends.

**Tests.** `TestAQueueOfManyUsersDrainsInOrderAtASteadyCost`, which used up its 20 s of CPU on 17,804 of 40,000 arrivals before, and `TestEndingAReadDoesNotWaitForTheGate`.
