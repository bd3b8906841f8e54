# An idle router's first write timed out at a leader change

**Found by** an independent check of clients' records.

**How it showed.** After ten minutes with no write through a router, its next one got `request timed out` within 0.5 s if the leader was paused just then.

**Cause.** The state forgets a session that is idle for ten minutes. The router learnt that only from its next write. If that write was in doubt by then,
"no such session" could not tell it whether the first attempt had run.

**Fix.** A router opens a new session before it writes, once the log has answered nothing in its own for five minutes. A write in doubt keeps the session that it had.

**Test.** `TestAnIdleWriterOpensANewSessionBeforeItWrites` in `internal/wire/session`.

**Cost.** One more commit before the first write after five idle minutes. After ten it saves one.
