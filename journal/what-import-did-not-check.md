# What import did not check

## A member's list of leases

`LeaseLeases` is answered from the asked member's own state. A lease that a lagging member lacked kept the placeholder time that the
copy had given it, which is none, and its keys went as the shard opened: 2 imports of 9 with one member 200 ms behind.

Adding the leases that the copied keys name would have mended the keys, and still lost leases with no key yet. So a list now counts only
if its header names a member that has served a linearizable read since the fence. The client picks members in turn, so the command reads
once for each endpoint first. With the same lagging member, 12 imports of 12 kept every key.

A sibling: a run that was killed after it had opened one shard left the others' leases running down. The next run now sets them again.

## Keep-alives after the fence

etcd does confirm them: a renewal goes to the leader's lessor and not through the log, so no alarm stops it. A client can hold a lock by
etcd's word while Keyspace ends it.

| Option | Verdict |
|---|---|
| Revoke etcd's leases, or turn its Auth on | Stops the renewals, and spoils the store that one may have to go back to |
| Stay running and relay renewals | Complete, but scripts move the clients only once the command has ended |
| Give every lease its whole TTL and a minute | Safe and simple, but an hour of Events would then stay for another hour, beside the new ones |
| The same, unless etcd's metrics show that it has never renewed a lease | Chosen. kube-apiserver never renews. If a member cannot be read, the command assumes renewals |

What remains: a client that stays on etcd for over a minute, and an etcd whose very first keep-alive comes after the fence. The cure for
both is to stop etcd, which is now a step of the move.

## Watchers

The same metrics count watchers. The cutover itself cannot fail for them, since every apiserver is still there at that moment. So it
names them, and the command without `--cut-over` fails until they have gone. An export needs nothing like it: a fenced cluster refuses the
health read, so a missed apiserver turns unready.

## Settings

The limit on a write moved from the parser, which replicas share, to the router. Replicas accept up to 10 MiB, so the setting can change
without their agreeing on it. `import` measures a key as kube-apiserver's swap would write it.

The etcd prefix is found from keys that every control plane has, such as `namespaces/kube-system`. The command looks for them elsewhere
only if there are none under the cluster's own prefix, so an etcd that several control planes share can still be imported. Tenants are
cut from keys in the state, the queue, the caps and the meters. We gave the prefix to `etcdwire` once for each process rather than pass it through all
four, and a prefix of several segments counts as one.

`kube-flags` cannot see an apiserver's own flags, so it prints `--etcd-prefix` too.

The command's writes had the level zero, which is `System`, and a cost without the fixed part. They are now `Normal`, as a split's are.
