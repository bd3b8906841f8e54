# A dropped machine stayed a peer if the operator had made its certificate

**Found by** a reading of the manual, which admitted it. It covered the manual's own example, `peers: [store-*]`.

**Cause.** A certificate was shut out only if it had the unit `keyspace-peer` and the machine's name. The unit was there to spare a member whose certificate happened to have a dropped machine's name,
but the controller has since learnt to let in any name that a member presents.

| Option | Result |
|---|---|
| Drop the test of the unit, and fail for any other name | Not enough. Certificates are commonly named after hosts, and each replaced machine would cost a new authority |
| Ask the machine for its name as it is dropped | It is often dead by then, and the leader that heard it may have restarted |
| Record fingerprints | Not built. Each renewal would be a revision, and the key before it would stay good |
| Record each machine's common name in the catalog | Chosen. A drop adds that name to `removed`, so backups, restores and recoveries carry it as they do a machine's |

The record is empty while every machine presents its own name, so a usual cluster's catalog does not grow, and a machine that never ran can be dropped without a complaint.
If the name is shared, or unknown in a cluster that has a record, the command says so first, makes the change, and exits 1. It cannot refuse, since a dead machine must be replaced.

A certificate with a listed name is refused if it is a peer's, or has no role and may serve. The second is for an operator who also takes the name out of `peers`, which would have left it a client's rights.

**Left.** If a cluster's only machine with another name was dead before the upgrade, and ever since, nothing shows that its name differed. The changelog says to replace the authority for machines that earlier releases dropped.

**Tests.** `TestARemovedMachineIsShutOutWhateverItsCertificateIsNamed`, `TestAReplaceShutsOutNoCertificateThatMachinesShare` and `TestARemovedMachineThatPeersNoLongerNamesIsNoClient`.
