# Connections outlived their certificate

A known limit. A certificate was checked only in the handshake, so a client stayed in after it had expired or its authority had been replaced.

**Fix.** The client, replication and admin ports hand each accepted connection to `trust.Store.Hold`. The loop that reloads the files checks one again when the files have
changed or its chain's end has come, and hangs up if it would now be refused.

**Test.** `TestAConnectionEndsWithItsCertificate`, on all three ports. `TestAuthorityRotatesUnderWrites` had its writer keep the old authority's certificate to the end, which
only the bug allowed. It now changes certificates as the manual says, and still no write may fail.

**Cost.** Connections, those between machines too, are made again when the certificate that opened them ends, even if it has been renewed since. Clients' calls on them failed at first: see [the drain](bug-rotation-fails-writes.md).

**Still open: any peer's certificate passes for any other's.** This was thought through and not built. Checking a server's name keeps nobody out by itself, since every peer may read and change
all data through the admin ports, and the manual does not require a machine's certificate to list its own address. It would take a name for each machine that its certificate must carry, a check of that against the
replica in each hello, and admin rights that are no longer part of a peer's. The side that dials also does not check its server again. `TestAPeerPassesOnlyForItsOwnMachine` shows it, as a known bug.
