# Keep-alives count against the wrong limits

**Found by** an independent tester, whose 400,000 idle keep-alive streams took 5.5 GiB with none refused, and by a review.

**Cause.** A stream counted as 2 KiB, though it has two goroutines and a queue. A renewal that waited for a part took one of its home shard's 32,768 places for all waiting calls.
Past those, a renewal that the home had applied was called refused, which ended its stream.

**Fix.** Both count against their connection's share of the port's memory, at 16 and 12 KiB. A renewal with no room is in doubt, and fails as if its part's shard were down.
So a port takes about 58,000 such streams before it refuses the connections that have most. Speed was not measured.

**Test.** `TestAnIdleKeepAliveStreamCountsAgainstItsConnection`. The tester's case of idle streams passes. `TestAKeepAliveThatWasAppliedIsNotCalledRefused` fills both limits by hand, before a fake shard. With the keep-alives of 22ef8551 it gets `too many requests` for a renewal that the home had applied.

Two tries on the programs of 22ef8551 got no refusal, with 40,000 and 44,800 renewals whose parts were stuck. In the second, on three busy cores, the streams timed out first.
