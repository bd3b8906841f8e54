# A silent connection outlived its authority

**Fixed.**

**Found by** an independent tester.

**How it showed.** An administrator's connection sent nothing until 7 s after its authority had left `ca.crt`, and then fetched a whole shard.

**Cause.** A connection was watched only from its first request, and first checked up to a second after that.

**Fix.** `Hold` checks the certificate before it returns, an admin port checks it at each request, and a client port holds a connection from its handshake on.
Verifying every chain twice would make a crowd of handshakes dearer. So that is done only within a minute of new files, or if a certificate has expired.

**Test.** `TestASilentConnectionEndsWithItsAuthority`.

**Cost.** Not measured.
