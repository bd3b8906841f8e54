# `status` with a machine's own file called a healthy shard down

**Found by** an independent test of changes, after a move, while the moved replica led.

**Cause.** `status` believed its file about where replicas are.

**Fix.** It asks the supervisors for a later file beside its other questions. It describes a shard by that file if the shard commits there, says that its own is out of date, and advises no `recover`.
A shard that commits by the caller's file alone is left as it is, since the later one may be from before a restore.

**Test.** `TestStatusSaysThatItsFileIsFromBeforeAMove`.

**Cost.** With an old file and a hung machine, `status` takes 1.2 s.
