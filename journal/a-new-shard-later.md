# Moving a prefix into a new shard

**Problem.** Two shards and any number of routers must agree on who owns a prefix, with no master, while any of them
or the command itself can die.

## Who switches, and how

| Option | Verdict |
|---|---|
| Fence writes only, restart every router onto the new map, then open the new shard | Simple, and reads never stop. But writes pause for a whole rolling restart (about 4 s with two routers, more with each), and one dead router holds the pause open |
| Keep the map in the default shard, and have routers watch it | Every port would depend on that shard |
| Fence reads and writes in the old shard's log, open the new shard, then let routers switch when they notice | Chosen. Safety is in replicated state, so a late router is only refused. The pause measured 14 to 68 ms on a busy machine |

Routers learn of the new shard by an ordinary rolling restart beforehand. The switch itself is then one atomic flag
between two tables that were both built at start, so the hot path gains a nil check and no lock.

## What nearly went wrong

- **Lifting the fence.** The plan was to delete the old copy once every router reported the new map. But a call routed
  just before the switch can sit in a router for any time (a pause will do), and would then be acknowledged by the wrong
  shard. Waiting "long enough" rests on clocks. So the routers are restarted a second time, which ends such calls for certain.
- **Clients of the default shard's port.** `kube-flags` points `--etcd-servers` there, so a split would have broken the
  resource until every apiserver had new flags. That port now goes on serving what was split off it.
- **An 800 ms gap for every key**, in the first test, leases included. It was not the fence. A small copy ended so soon that
  the second round of restarts took down the first router before clients had reconnected to the last. With a 1.5 s wait
  between the rounds the longest gap was 39 ms.
- **Leases.** Copying a lease with its remaining time would leave two timers, and keep-alives reach only one. The keys
  get copies of the default shard's leases, as on the unified port. That is why only the default shard can be split,
  and why this does not share the importer's copier.

One function compares source and target and repairs the difference. It is the first copy, the resumption after a crash,
and the verification, which passes when it finds nothing to do.

The test kills the command at later and later moments of the handover, usually with one of the two leaders, while clients
check versions, revisions and watches.
