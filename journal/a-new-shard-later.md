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
  get copies of the default shard's leases, as on the unified port. That is why at first only the default shard could be split,
  and why this does not share the importer's copier.

One function compares source and target and repairs the difference. It is the first copy, the resumption after a crash,
and the verification, which passes when it finds nothing to do.

The test kills the command at later and later moments of the handover, usually with one of the two leaders, while clients
check versions, revisions and watches.

## Out of any shard

The state never knew that lending leases was the default shard's job; only routers did. So the lender became the home of whichever port a call came to, and the
file records which shard a split came `from`. Deriving that from the prefixes was the first idea, and fails when a wider prefix is split off later.
A shard can then hold copies from several lenders, so the audit asks them all before it ends one, and a backup records the `from`: restored under a file without it,
the audit would have taken live copies for orphans and deleted their keys.

Refused, since each would need more than one source or would delete too much: keys spread over partitions, and a prefix inside which the same shard lists another.

## A wrong answer that we had documented

The old port passed the prefix on, but a wider range there lacked it, and a wider watch saw the old copy being deleted. The manual said so, and it was still
wrong: split one namespace off `/registry/secrets/`, and kube-apiserver tells every controller that those objects are gone.

| Option | Verdict |
|---|---|
| Leave the moved keys out of wider watches, and compact so that they list again | The list then has keys that the watch never reports |
| Keep "only this shard's keys" for the whole keyspace alone | That watch still needs the filter, and the revision of the handover, which routers do not have |
| **Treat any call that spans the two shards as the unified port does** | Chosen (6a6b595): ranges are merged, and the rest refused. One rule, and no new state |

The price is that a watch of everything on that port stops working. `split` also refuses a part of a built-in resource, which kube-apiserver could then not watch.
The new test first failed for a reason in clientv3: it keeps one watch's refusal on the stream, and hands it to the next watch there that ends.

## A hang that was clientv3's

`TestSplitOfAShardThatWasSplitOff` hung once in a loop of runs on two busy cores. The routers held no watch, and the client's stream waited for one of its own
goroutines. clientv3 3.7.4 forgets a refused watch before that watch's goroutine has reported back. If two are refused together and the first to report was the
stream's last, the stream ends without hearing the second, and it and `Close` wait for ever. With pairs of empty ranges, clients of a real etcd hung the same way within a few hundred tries.

The store could accept such a watch and then cancel it, but clientv3 drops the reason for that, so its caller would try again for ever and never learn why.
So the refusal stays as etcd's is, and the test gives each wide watch a client of its own. It asserts all that it did.
