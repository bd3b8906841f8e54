# Serving watches from routers

## The problem

Three loads pull in different directions: one watcher that takes 150,000 events/s, a million that take almost
nothing, and 60,000 that resume at once after a router dies. etcd keeps three sets of watchers (synced, unsynced,
victims) and hands them between delivery paths, and its known watch bugs are mostly in those hand-overs.

## A watcher is a cursor, and the index leaves a trail

The first sketch had each woken watcher scan shared history from its cursor. That is cheap while watchers keep up,
but one stream that stalls for ten seconds with 60,000 watches would then scan 50,000 events for each. So the
dispatcher, which has to look each event up in the index anyway, writes down what it found: each distinct range
keeps a trail of (page, first, last) runs. Delivery costs a watcher's own events and nothing else. A watcher of
everything has one run a page, and is sent the replica's bytes without a copy.

It gave a second thing for free. Dropping an old page raises "complete since" only for the ranges that had events
in it, so an idle watch never falls behind, however small the router's history is.

`go test ./internal/router/fanout -run '^$' -bench .`, on a busy 32-core machine, without sockets:

| | |
|---|---|
| One watcher, 700-byte events, including making the pages | 1.5 to 1.6 million events/s |
| One event among 1,000 / 100,000 / 1,000,000 idle watches, page to send | 32 / 35 / 41 µs |
| Heap for a watch, at 1,000,000 | 424 bytes |
| One key to 60,000 streams | 71 to 87 ms |

The index is an interval treap of about 100 lines. The B-tree that we already depend on has no hook for keeping a
subtree's furthest end. Single keys go in the same tree: a map would be faster for them, but would be a second path.

## Catch-up: rounds, not a cache

| Option | Verdict |
|---|---|
| Cache old pages of the whole range in the router | Not built. Seven seconds of pods with `prev_kv` is 490 MB, and a smaller cache thrashes |
| One read for each watcher (`maxRound = 1`) | 59,998 reads, 45 s |
| One read for up to 2,048 queued watchers, naming exactly their ranges | 86 to 92 reads, 3.5 to 3.7 s, 221 to 269 MB for 176 MB of events |

That is `BenchmarkResume60000Watchers`, at a load average of 90, with 1 ms added to each read; the time includes
opening the streams. The loser is a one-line change of a constant, so it has no commit of its own. Rounds need no
timer: the queue fills while the last read is in flight. A round starts at its least cursor, so a few watchers far
behind could starve the rest; if a round did nothing for the oldest waiter, the next starts at that one's cursor.

## What pulling cost us

- **Compaction races the feed.** Put, put, Compact(latest) can pass a poll that has not yet returned, and would end
  a watcher that etcd counts as up to date. The store therefore keeps compacted history for 3 s, and the router refuses
  only new watches below the compaction revision. Kubernetes' storage suite then failed `WatchFromZero`, which needs a watch that starts exactly at the compaction revision to lack `prev_kv`; we now withhold it there.
- **Creation needs a linearizable read**, to know "now" and the compaction revision. All creations that arrive during
  one read share the next. The price is that no watch can be created without a leader.
- **A watch outside the poll in flight** must interrupt it. The poll after an interrupted one does not wait and cannot
  be interrupted, or a stream of short-lived watches could starve the feed.

## A wrong guess: goroutines are free

Each stream first had a receiving and a sending goroutine. With 17 watches a stream, the drill measured 1,295 bytes a watch,
of which the watch itself was a third. The sender is now started when there is work and ends when there is none. Waking
60,000 streams took the same time either way (87 and 82 ms).

## A stream with no goroutine at all

The receiving goroutine that was left still weighed as much as a stream's 17 watches, and one change to 60,000 streams
started 60,000 senders, each of which needed a stack. Three steps, each measured with `million-watches` on a busy machine
(load average 25 to 55; two pods a node), one run each:

| | Heap and stacks for a watch | Resident growth for a watch | The shared key's last delivery |
|---|---|---|---|
| Before | 929 B | 1.9 KB | 492 ms |
| No goroutine while idle; one goroutine serves 256 woken watchers (3d04737) | 614 B | 1.3 KB | 348 ms |
| One node for a range (a5e1254), a large heap grows by half (cde79e7), a cheaper reader in the drill (e4cbac5) | 489 B | 895 B | 206 ms |

On a quiet machine, with the new drill against both builds, three runs each: resident growth fell from 1,701–1,718 to 847–925 bytes,
and the last delivery from 155–340 to 115–157 ms. So most of the first 713 ms had been the drill and the busy machine.

- **Serving a crowd from one goroutine** is safe only if a stalled client cannot stop it. So a send first tries not to wait, and one
  that must wait hands the rest of its list to a new goroutine. A fixed pool of senders would have needed a queue for each blocked
  stream, which is the private backlog that a cursor avoids.
- **A stream's requests are now read by its sender.** One that is blocked on its client reads none, where it used to read 128. The
  transport holds a megabyte of them either way, and the condition variable between the two goroutines went.
- **The index was general for no user.** An interest could have several ranges, so it needed a map, a name and a list in each node.
  Routers only ever gave it one. Without sockets a watch went from 424 to 314 bytes.
- **The collector.** Heaps up to 256 MB still double, so the event routers are as they were.

## The limit that users meet is open files

The stated limit of 200,000 connections was tested, but a router under a usual file limit never reached it. `accept` failed, new
clients waited in the backlog, and the router had no file left for a link to a new leader. It now keeps some files for itself and
closes the connections past the rest. Answering them with a gRPC error would say more, but a client's balancer would then take the
connection for a good one and send it calls; one that is closed makes it use the other routers. The router's log has the reason.
