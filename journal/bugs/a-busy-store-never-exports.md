# A busy store could no longer be exported

**Found by** a reading of [the fix for the order of keys](an-export-loses-the-order-of-keys.md). That fix had also changed the move tests' writers to values that need no order, which hid the bug. They are again as they were.

**Cause.** Order takes one of etcd's revisions for each of the shard's, and etcd makes one revision for a request. A shard can be faster than that, and then the rounds of catching up never get short enough for a freeze.

**First fix,** since replaced. When two rounds in a row take over 5 s and leave at least three quarters as much to do, the export gives up the order under the busiest prefixes, until half of the backlog is gone. It names them.
Keys under `etcd_prefix` go first. Keys that are named as a lock's keep the order of their creation, as they did before that fix, and so does every other prefix. One slow round is not enough, since etcd may have paused,
unless it had 5,000 keys and took over 20 s. Each round is longer than the last, and without that rule a test with 256 writers had not ended after 200 s.

With `-writers 32` on three busy cores, the two tests of a move there and back kept every key's order, with freezes of 1.1 and 0.9 s.
With 256, one of them exported 136,207 keys with a freeze of 1.4 s. It gave up the order of all four prefixes, so its check of order failed.

That was a bug of its own: a queue under such a prefix came out in another order, and the command exited 0.

**Fix** (`export_pace.go`). No order is given up. The same rule finds that the rounds get no shorter, and the last one's time and the new backlog then say how long a freeze would take.
Under 12 s, the export fences and takes the rest in order. Otherwise it fails, and names the busiest prefixes. A wrong guess costs a freeze that is called off at 20 s.

**Cost.** A freeze can be that long, and a store that is busier moves only once its writers slow down.

**Tests.** `TestAnExportEndsThoughEtcdCannotTakeEveryKeyInOrder` has an etcd that makes ten revisions a second. `TestAnExportThatCannotKeepTheOrderInAFreezeIsRefused`,
`TestAnOutpacedExportFencesOnlyIfItsBacklogFitsAFreeze`, `TestOnlyLongRoundsThatGainNothingAreOutpaced`, `TestTheBusiestPrefixesAreLong`.
The first two fail on a build of 1b3e25a (the first with `--will-restart` left out), which gives up the order and exits 0.

**Rejected,** without being built. Slowing the writers with short fences would refuse Kubernetes' writes too, again and again. Ordering each directory by itself would not help one busy directory, and a read-write lock spans two.
