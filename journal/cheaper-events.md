# Cheaper Events, and cheaper rounds of fan-out

[The last timing](timing-fc4a5772.md#at-the-kubelet) found the gateway 9 to 11% dearer for an Event than in f84e26c8. And an EndpointSlice cost [22 to 23 µs a node](packets-to-nodes.md#figures), where the aim is 20.

## Two builds in one drill

On a busy machine, one build's runs differed by more than the two builds did. So one drill got two gateways, one of each build, on the same core, and `perf` sampled both at once.
Each stored about 1,100 Events a second, so fixed costs count for much: an Event came to about 300 µs, where it is 110 at 37,500 a second.

At that load fa530fa4 was no dearer than f84e26c8: 310 against 318 µs. The work for the link showed, but was small.

| New since f84e26c8 | Share of the gateway's CPU |
|---|--:|
| `TCP_QUICKACK` off, at each request | 0.95% |
| Counting the answer, with a `TCP_INFO` for every fourth | 0.45% |

But Go's monitor thread took 11 to 13% in both. A system call that tells the scheduler wakes it, and it then polls fifty times in a row.
Package `quick` avoids that for reads and writes. The loops' `epoll_wait` never did, and nor did the link's two new calls.

## The changes for Events

| Change | Share before | After |
|---|--:|--:|
| Those three calls never wait, so they are now raw: the monitor | 10.8% | 1.8% |
| A request's context makes no channel, map or second context, unless more is asked of it than a write asks (`presence`) | 1.6%, and 0.4% to make it | Under 0.1% |
| Asking a link that has room takes no lock | Too small to see on one core | |

In two such pairs an Event took 358 and 279 µs before, and 268 and 236 after. The shares are the first pair's. They explain about 11%, and in that pair the older gateway also got fewer Events for its fixed costs.

## Changes share a round

| Option for fan-out | Verdict |
|---|---|
| Compress below 4,096 bytes, so that Go's client sends half the WINDOW_UPDATEs | The endpoints alone take 4,052 bytes at gzip's default level, 4,051 at its best, and 4,055 with another library |
| Delay the acknowledgement of the WINDOW_UPDATE, which is 7 to 8% of the gateway's CPU | A timer would send it 40 ms later. That moves the cost out of the process's account, and saves nothing. Not tried |
| Leave short input unread, by `SO_RCVLOWAT` | A ping or a repeated GET is shorter than two WINDOW_UPDATEs. Not tried |
| **After a round, gather changes for the next** | Chosen |

A feed gathers for 0.1 ms for each of its watches, up to 100 ms, and sends sooner if it has 64 KiB. The first change after a calm never waits, and so costs what it did. Feeds of single objects never gather.
The price is that a change which closely follows another comes up to 100 ms later. kube-proxy applies changes at most once a second by default.

On three busy cores, 1,000 nodes got five changes in a row each second. An event cost 28 to 30 µs, net, where it had cost 33 to 35, in three spans of one run of each.
We had expected fewer packets too, and there were not: 3.7 to 4.1 for an event, against 3.8 to 4.0. Most are probably the client's WINDOW_UPDATEs and their acknowledgements, which follow the bytes.

## On 32 quiet cores

This is 27faf81d, with [the trial's script](trials/cheaper-events.patch). The builds took turns, three times, and only the gateway differed.
**The host withheld more from the newer build in every pair:** 59, 225 and 61 core-seconds of a run of 75 s, against 17, 15 and 12. We do not know whether the build brings that about.

| 15,000 nodes, and 18 s of 37,500 Events a second | f84e26c8 | Now |
|---|---|---|
| Events stored a second | 37,486; 37,413; 37,461 | **35,399; 29,132; 35,678** |
| The gateway's CPU for each, µs | 116; 115; 117 | **127; 132; 123** |
| The probes' lease p99, ms | 27; 35; 37 | 30; 50; 33 |
| Seconds for which the link counted as full, by late in the flood | | 7.1; 16.2; 2.4 |
| Share of the CPU, %: sending held answers, their writes included | | 12.2; 20.7; 2.8 |
| `TCP_QUICKACK` | | 1.1; 1.2; 1.1 |
| Counting answers, and asking for room | | 0.9; 0.7; 0.8 |
| Contended locks | 0.4 | 0.8; 0.7; 0.5 |
| The collector's workers, in the 10 s sampled | None | 1.8; 2.0; 1.7 |
| `context.AfterFunc` | 1.3; 1.5; 1.4 | 0 |
| The monitor | Under 0.1 | Under 0.2 |

**The rise is not gone.** The monitor was a wrong guess for this load: it costs only while the gateway often falls idle. The link's own calls are 2%, and a collection fell into each of the newer build's samples.

**The link counted as full on a loopback that has no limit,** and fewer Events were stored, where fc4a5772 had stored them all. The CPU for an Event rose with that time. We did not divide the loss among the host, these changes and the others since.
A guess: with nodes on crowded or withheld cores their acknowledgements come late, and the window stays at 400 to 800 KB. And while any answer is held, all others queue behind it, and one goroutine writes them all.
In the worst run that goroutine took 0.8 of a core, so it may be what kept the link full. The next step is to send held answers from several goroutines, and to record each mark's lateness.

For fan-out, the older build is the same commit without the raw calls, the lock-free question and the gathering. 1,000 nodes watch a slice of 12.1 KB. CPU and packets are net of a span with no changes.

| | Before | Now | The aim |
|---|---|---|---|
| The gateway's cores with only 200 forwarded renewals a second | 0.18; 0.19; 0.20 | 0.13; 0.13; 0.12 | |
| At 20 changes a second: CPU for an event at a node, µs | 22.4; 22.3; 22.0 | 14.5; 16.2; 14.2 | 20 |
| Packets for it, both ways | 3.0 | 2.1 | |
| The lease p99, ms | **76; 28; 29** | **44; 83; 30** | 25 |
| At 5 changes a second, when none is gathered: CPU, µs | **20.4;** 19.2; 17.6 | 18.8; **22.4;** 17.2 | 20 |
| The lease p99, ms | **46; 34; 27** | **43; 38; 25.4** | 25 |
| On a full link of 300 Mbit/s, two spans a run: the lease p99, ms | 18, 24.6; **32, 44; 42, 34** | **25.4, 43; 50, 51; 32, 125** | 25 |

So gathering does save packets, once the nodes have the cores to keep up. **The lease's aim is missed by both, and on a full link the newer build was worse in five of six spans.**
Each p99 is of 1,000 forwarded renewals, from a program that also unpacks all events on seven cores. With no changes it was 9 to 13 ms before, and 12 to 33 now.

## Played again

The loss of Events did not come back. In [the final timing](timing-bbf081b1.md) all were stored. On another machine, whose host withheld 27 to 152 core-seconds a run, only the gateway differed, in two pairs of 20 s:

| | fa530fa4 | bbf081b1 |
|---|---|---|
| Events stored a second | 37,448; 37,450 | 37,510; 37,385 |
| The gateway's cores | 4.31; 4.33 | 4.13; 4.02 |
| Lease p99, ms | 38; 27 | 42; 27 |

So a link that counts as full on a starved host is probably real and rare. Its cause is still only the guess above.
