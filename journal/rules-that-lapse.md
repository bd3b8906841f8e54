# A router's rules lapse

## The problem

When a command that takes a right away succeeds, no process may still grant that right. A command can fail for a silent machine that stays in the cluster. It cannot fail for ever for one that the operator has given up.
Such a machine may only be cut off. Its router went on answering serializable reads from the replica beside it, by its last rules.

That router cannot tell being dropped from the death of all the others. So either it stops in both cases, or the door stays open.

## Options

| Option | Result |
|---|---|
| Renew the rules from the catalog's leader | Not built. Reads would depend on the catalog, and on every supervisor |
| Renew them with a linearizable read every few seconds | Not built. Each would settle a distant client's writes, and wake dozing stripes |
| Take a refused connection as proof that the others are down | Not built. A firewall refuses too |
| Renew them by any leader's beacon, or else by most supervisors of one shard | Chosen. It sends nothing more while any leader is heard |

Only a read that needs no leader can be answered by a router that is cut off, so only those are held back, in `shardclient.Client.read`. Writes and linearizable reads never look at the term.
A first version also refused new watches, as the known issue said that those were answered. They are not: each begins with a linearizable read. A watch in the test therefore hung, and made it pass on the old release.

A beacon has no proof of its age. After a pause it may have waited in a socket, or come from a leader that was paused too. So beacons do not count for 5 s after a pause, and supervisors are asked instead.

The term is 15 s. It must outlast an election and a few rounds of asking, and a command waits it out.
Replicas note when their file drops a router, whoever dropped it. A command that denies something waits only if that was within 21 s, and the machine has gone or is silent.

## What it costs

A router that for 15 s hears no leader, and too few supervisors, answers no serializable read. With two of three machines off, those reads used to go on.

## What is left

- The admin ports of a machine that was dropped while cut off go by their last list of who is shut out. They cannot lapse, since `recover` needs them when there is no quorum. They hold only what that machine's disk does.
- A router beside a shard's only replica always heard a leader. [That is fixed](bugs/a-router-beside-an-only-replica.md), but for reads and writes of that shard itself.
- If every process restarted within those 21 s, none remembered the drop. [That is fixed](bugs/a-denial-did-not-wait-after-restarts.md).
