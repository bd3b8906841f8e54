# A machine that missed a denial does not learn it while another is down

Found by an independent test of access. Of three machines, one misses the `apply` of a `deny`, and comes back while a second is down. The two commit writes, and
the first one's router serves denied keys until the second is back. `keyspace status` does not say so. 29af93a does the same.

**Cause.** A machine takes a later file only if half of the machines with replicas run it already, so that one which is left from before a restore is not followed. Here one of three does.

**Fix.** A denial needs none of the checks that a layout does, since it loses no data. So the denials of the latest file that a machine hears of, or is offered, count at once beside its own,
until it takes a file as late or is sent one. Machines from before a restore are told apart by [their epoch](old-machines-take-over-a-restore.md). Counting the asker among the half was dropped on paper: one stray machine could spread its layout.

Two holes were left: a machine that hears nobody at its start, which [now holds its routers back](new-directory-serves-old-rules.md), and one that is paused or cut off and goes on serving.
No rule can reach that one, short of routers that stop whenever they are cut off. So `apply` no longer exits 0 then. It fails, with the change made, if the file denies anything and one of its routers is silent.
It cannot go by whether the denial is new, since the command may be a repeat. `drain`, `replace-machine` and `move-replica` do go by that, so that a second dead machine does not fail them.

**Tests.** `TestAMissedDenialIsLearntWhileAnotherMachineIsDown`, and the row `paused` of `TestAMachineThatMissedADenialStopsLettingClientsIn`, which used to require that `apply` succeed.

**Cost.** In a cluster with denials, every `apply` fails while a machine with routers is switched off, until it is drained or replaced.

Two holes that this left are closed too: [a firewall that rejects connections, and a machine that was replaced while it was paused](a-router-that-apply-cannot-see.md).
