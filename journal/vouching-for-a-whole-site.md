# Vouching for a whole site

## The problem

A site loses power, and one machine stays dead. Every shard with a replica there waits, even with four of five replicas up, since [nothing can prove](bugs/a-power-cut-with-one-machine-dead.md)
that none of the four disks is an older copy. No renewal is stored meanwhile. The operator had to find each machine with a waiting replica, and run `vouch` for it. Each run then waited
for the dead machine once for each of its shards.

## One command

`keyspace vouch` with no argument surveys all shards at once, and tells every recovering replica of a shard that has no leader. It is judged by its result: it succeeds if each such shard then commits.
Counting refusals would not do, since the last replicas of a shard refuse as soon as the first have elected a leader.

## No command

`disks_never_rolled_back: true` gives the same word in advance.

| Who acts on it | Verdict |
|---|---|
| The log, by opening as proven | It would skip the proof even where a leader could give one for nothing, so a false statement would do harm in every case |
| The replica's recovery, as one more rule | A second way to the same state, with its own checks of seals and lost data. Replicas would also have to restart for the setting |
| **The supervisor, by the request that the command sends** | Chosen. The replica's refusals all still apply, and the setting takes effect with `apply` |

So a false statement matters only if an old disk starts while its shard has no leader for 5 s. A shard's only replica is left out: its supervisor holds it back for doubt about the cluster file too.

The setting is off by default because restoring a virtual machine from a snapshot is an ordinary thing to do after a failure, and the loss would be silent.

## Measured

On three machines on loopback, all lost power and two returned. With the setting, both shards committed 6.1 s after the second had started (one run, on a busy machine).

On nine machines in network namespaces, five Raft groups waited for the dead one. One `keyspace vouch` brought all five back in 5.1 s, in each of three runs.
