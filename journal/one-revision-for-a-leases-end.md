# A lease ends at one revision in every stripe

**Problem.** A stripe that had not reported for 1.5 s was given a lease's end only when it returned, at a new revision. So the lease's keys existed at later writes' revisions, and a watch saw one lease's deletions in two revisions.
The purpose was to keep watches of ranges going while a stripe is down. [No design has both](bugs/revoked-keys-outlast-later-writes.md#with-no-replica-no-fix-keeps-the-promises) when no replica of the stripe is left.

| Option | Result |
|---|---|
| Put the end off (version 9) | Wrong history for every end while a stripe is away |
| Routers probe for a survivor that keeps up, and mark the Revoke (version 10) | It [failed in five cases](bugs/a-revoke-stopped-watches-beside-a-survivor.md) and [a sixth](bugs/a-revoke-overlooked-a-leader-with-no-quorum.md), cost a Revoke up to 1 s, and left expiries and stripes with no replica wrong |
| The ordering group knows which stripes have keys on each lease | It only narrows the wait. A flood's leases have keys in every stripe |
| **Always give the end its revision (version 11)** | History is always right. Watches of ranges wait while no replica of some stripe can follow it |

**Decision.** A wait is an outage, and the other was a wrong answer. Watches already wait when a stripe dies with a write that no router has read, which is usual under load.
Only a stripe that rejoins after a recovery is still told later, since the shard then drops its history. A lease that began while the stripe was away has no key there, so its end makes nobody wait.

**Cost.** For Kubernetes, watches of Events wait while a stripe has no replica in reach, or is cut off from the ordering group, from the next expiry on. So do those of a striped default shard, through `masterleases`.
The ordering group now keeps a directive for each end until the stripe returns, in place of an ID. There are at most as many as the stripe knew leases.

**During an upgrade.** Deleting the probes alone would have made Revokes beside a survivor wrong again until `finalize`. So routers now mark every Revoke, which version 10 obeys. Only expiries wait for version 11.
Replicas still answer the probes of routers that have yet to be upgraded.

**Tests.** The simulation fails if a stripe deletes a lease's key after the revision by which the ordering group had ended it, and `sabotage.sh` shows that the old rule is caught.
`TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision` had three tries, since a probe could miss a starved replica. It now has one.

The new rule shifted the simulation's seeds, and seed 142 then said that a stripe did not know a lease which had not run out. The check was wrong: the ordering group's clock had jumped ahead, which the history allows for and that check did not.
f84e26c8 fails the same way at seed 959. The check now uses the history's clock, and is unchanged in runs without such a jump.

At first the old rule passed 1,200 seeds, since a striped run seldom reached revision 200, where the simulation finalized. Striped shards now do so after revision 20, and the first seed catches it.
With 10 to 20 clusters on four cores of a busy machine, five runs of the real tests failed on a write that was refused during a stall. They now repeat a refused write, which was not applied, and still judge the first that is.
