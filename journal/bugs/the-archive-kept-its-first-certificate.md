# The continuous backup stopped for good after new certificates

**Found by** two independent testers.

**How it showed.** After a renewal or a new authority, by the manual, `backup --follow` ran on and saved nothing. `verify` passed.

**Cause.** The command opened its files again every 3 s, but dropped that client unless the layout had changed. No command ever reloaded a client that it kept.

**Fix.** The follower reloads the client that it has, and falls back on a new one. Every other command now watches its files, as the servers and the gateway did, so a long import or drain outlasts a renewal too.

Rejected: a new client every 3 s. Its connections would be made anew each time, and those that a copy still used would never be closed.

**Test.** `TestAnArchiveOutlivesItsAuthority`, `TestACommandTakesUpARenewedCertificate`.

**Cost.** Not measured.
