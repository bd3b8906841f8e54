# Calling as an apiserver does

**Problem.** The drill said that six cores store 97,600 events a second. A separate generator, over stock clientv3 and with pods, got 31,000, 32,600 and 57,500 from the same machine.
With loss on the network it also found gets ten times as slow as etcd's. The drill could show neither, so no change to the store could be judged by them.

[Where six cores go](where-six-cores-go.md) has the figures and their causes. This page is about the instrument.

## What the drill left out

| An apiserver | The drill did | Now |
|---|---|---|
| Calls over clientv3, with a client for each resource, and takes its endpoints in turn | Put each millisecond's calls on one connection, in one write | `--clientv3` |
| Has a bounded number of requests under way | Allowed a second's worth, up to 75,000 in a process | `--seats` |
| Holds every Event while it is granted the next TTL lease, after each 1,000 | Went on with the old lease | `--wait-for-grants` |
| Is one of many processes, none in step with another | Had two, with the same schedule | A process for each, with random phases |
| Asks for the store's revision before a consistent list, and waits for its watch | Did so only for gets with `--calls 1.38` | `--read-rate` |

They are separate flags, and not one mode, so that each one's effect can be measured alone. That proved useful at once: the two that we suspected most, seats and grants, cost six cores no throughput.

## Options

**Where clientv3 goes in.** The actors, the ledger and the report are unchanged. `client.Pool` has two transports under them.

| Option | |
|---|---|
| A second generator, written for clientv3 | Every check would be written twice. Not built |
| Encoded messages over clientv3's gRPC connection, for all calls | The least code, and the same bytes on the wire. But it would skip clientv3's own handling of a get and a Txn, which is what we want to see. Not built |
| **Gets and writes by `kubernetes.Client`, which kube-apiserver calls; streams undecoded, on the same connections** | Kept. `client.Watch` keeps its checks of order, progress and compaction, and gRPC's flow control and pings are the stock ones |
| clientv3's `Watch` too | It resumes by itself, and so hides broken streams, which the drill counts. Not built |

The program already linked clientv3, for imports. So it gains only the small package that wraps it for Kubernetes.

The price is the generator's CPU: 14.3 to 14.7 cores for 75,000 events a second with their pods and watches, where the drill's own client takes 1.8 for 100,000 without them. So the default drill keeps its own client.

**What happens without a seat.** Blocking the schedule would have been one line, but the wait would then count as the generator's lateness, which is how we tell that the generator is too slow.
So there is a queue, of 3,200, which is the 64 queues of 50 that kube-apiserver gives nodes. Under overload an event's time is therefore mostly the queue's: 3,800 over the apiserver's rate.
The report times the get and the write by themselves for that reason. The 600 seats are all that a default apiserver has. A real flood gets fewer, and `--seats` can say so.

**Lockstep.** As first written, all apiservers' writes fell due at the same instants, and all needed a new lease at once. That would have batched an ordinary load as no real one is.
We saw it by reading, before any timing. Each schedule now begins at a random point of its first interval, and each apiserver at its own point of its first lease.

## Losing packets

This kernel has no netem, so nftables drops packets at random. It does so on arrival: a sender whose own kernel drops a packet gets an error, and TCP then does not treat it as lost on the way.
Loss lasts only for the flood, so that storing the objects and the final checks stay quick. The rule's counter goes in the report, and the test fails if it is zero.

A virtual link passes up to 64 KB as one packet. The two scenarios send small messages, so that hardly matters to them. It would to a flood under `--loss`.

`lossy-routers` gives each of 32 apiservers a process and a router of its own, so a get and its swap take the same connection. Two processes with 16 endpoints each would have been cheaper,
but clientv3 would send the pair to different routers, and a design that trusts the order of one connection would be judged on a case that it is not for.

It needs its cores. With each client's 32 routers and 16 apiservers on one core of an overloaded machine, every get timed out, in both of two runs. The idle routers and the watches alone filled that core.
So the test in CI has four apiservers.

## A test that was wrong

The first test of stale gets over clientv3 also ran on pods, and passed the stale store in 3 of 40 tries on a busy machine. With many writes in flight, no pod was read again after its update.
It now uses a flood with one seat, which always reads what it has written.
