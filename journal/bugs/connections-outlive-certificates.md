# Connections outlived their certificate

A known limit. A certificate was checked only in the handshake, so a client stayed in after it had expired or its authority had been replaced.

**Fix.** The client, replication and admin ports hand each accepted connection to `trust.Store.Hold`. The loop that reloads the files checks one again when the files have
changed or its chain's end has come, and hangs up if it would now be refused.

**Test.** `TestAConnectionEndsWithItsCertificate`, on all three ports. `TestAuthorityRotatesUnderWrites` had its writer keep the old authority's certificate to the end, which
only the bug allowed. It now changes certificates as the manual says, and still no write may fail.

**Cost.** Connections, those between machines too, are made again when the certificate that opened them ends, even if it has been renewed since. Clients' calls on them failed at first: see [the drain](rotation-fails-writes.md).

**The side that dials** did not check its server again either. Routers and replicas now hand their links to `HoldDialed` (`TestADialedConnectionEndsWithItsServersCertificate`).
Commands, and supervisors that ask each other, do not: their connections are short.

**Long left open: a member's certificate passes for any other member's** (`TestAPeerPassesOnlyForItsOwnMachine`, a known bug). [A machine that has left](a-removed-machine-stays-a-peer.md) is now shut out.
Among members, checking names would keep nobody from anything. Any machine may run a router, which may read and write every key, and `--dir` commands administer with the machine's certificate.
Nor can it be done with the certificates that exist: the manual lets an operator's own have any common name, list only a load balancer's address, and be shared by all machines. It would take
a new certificate for each such machine, a check of its name against the replica in each hello, and an administrator's certificate for every command.
To check a server's address only against certificates from `keyspace certs` would pass that test, but we left it too. A thief with a member's key dials in, and need not pose as a server.
And it would cut off machines that share such a certificate, or have changed their address.

**Closed, by the name.** A certificate whose common name is that of one machine no longer passes for another: as a Raft peer, as a router, or as the replica that is dialed. That does keep a thief from something: one key could vote as every member.

| Option | Verdict |
|---|---|
| Admit only the certificates of listed machines | It would replace the list of removed names. But a machine that was away while its peers were replaced would refuse all who could tell it so, and an operator's certificates with other names would stop working |
| Check the address in the certificate | Every certificate has the lanes' `names` and each `--host`, which may be machines' addresses |
| Record the name that each machine presents | Machines must talk before anything can be recorded |
| **Refuse a name that is another machine's** | Needs no state. It breaks only machines that share a certificate named for one of them, and those are told so before anything stops |

A member's key still reads and writes everything, since commands use it. That is inherent while any machine may run a router.
`TestAPeerPassesOnlyForItsOwnMachine` now runs on a cluster, in both directions. `TestAReplaceShutsOutNoCertificateThatAMemberShares` needed the sharing that is now refused, and gave way to `TestAMachineDoesNotStartWithAnothersCertificate`.
