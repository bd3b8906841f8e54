# Revoke, Compact, keep-alives and alarms ran long after their clients had given up

**Found by** an independent check of clients' records, and an independent test of watches.

**How it showed.** A Revoke on the unified port timed out behind a cut link or a paused router. A read found the lease alive, and more keys were put under it.
When the fault ended the Revoke ran, and deleted them. A Compact did the same, and a keep-alive that was given up made a 10 s lease end 7 s late.

**Cause.** A router sends a write only if its client has lately answered a ping. But the link to the client was an optional field of a write, and only one path set it.
Every other write was taken for the store's own.

**Fix.** Nothing is left to remember. A served call's context carries its `presence.Tie`, so every write that is made with that context, or one derived from it, is tied.
A write without a context gets its Tie from its `Caller`, which does not compile without one. A write that must outlive its client says so, with `presence.Detach`.
The Tie is a copy of the connection and the deadline, since a call is reused once it is answered.

An argument to `Do` was the other choice. It would have touched every operator's command, and a new caller could still have passed "none".

**Elsewhere.** A change of an alarm takes a write in each shard, and in each stripe. If a later one was refused, so was the call, though the earlier ones stood. It now times out.

**Test.** `TestNoCallThatWasGivenUpLongAgoIsApplied` in `conformance/etcdapi`. Four of its five kinds of call failed before. The alarm's partial change has no test.

**Cost.** These calls now wait for one ping on a connection that has been quiet for half a second.
