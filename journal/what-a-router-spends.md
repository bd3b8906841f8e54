# What a router spends

## The problem

With kube-apiserver's true calls, the rig's client machines became the limit of the whole rollout. At 128,000 events a second the first used 7.9 of its 9 cores: 2.7 in the event router,
2.0 in the router that sends pods to 16 apiservers, 0.3 in the lease router, and 2.9 in the generator, of which those apiservers' watches took 1.4.

| Share of samples, in a later run | Event router | Pods' router | The apiservers' watches |
|---|--:|--:|--:|
| Sockets | 8% | 38% | 25% |
| AES-GCM | 5% | 21% | 31% |
| Packing and unpacking | 22% | 9% | |
| Reading and writing etcd's messages | 10% | 2% | 5% |

The rest of the event router is some forty places of 0.4 to 3.3% each. Pods cost their bytes: each watcher gets 14 KB for a write, half of it the previous value that it asked for.

## How we measured

The machine was busy, and one build's CPU for a call varied by a third from minute to minute. So we ran two builds **at once**, each with its load on two cores, and then swapped the cores.
A pair of figures below is those two runs. All have TLS. The method has two faults. It cannot show a saving in wake-ups of idle cores. And a router takes smaller batches when it has time to spare:
on three cores the event routers used 0.9 cores for 20,000 events a second, and 1.2 for 45,000.

## Kept

| Change, by itself | Load | Before | After |
|---|---|---|---|
| Put off the answer to grpc-go's sizing pings | 200 clientv3 watchers: routers' µs for a put | 2,535, 2,995 | 2,026, 2,114 |
| | A lone caller's own µs for a get | 244, 261 | 207, 227 |
| Write many connections from a few goroutines | Puts a second on 256 connections. Gets gained nothing | 6,940, 7,851 | 9,169, 9,777 |
| Pass on and answer the calls of one read together | Routers' cores at 15,000 events a second | 0.526, 0.528 | 0.538, 0.540 |
| | Routers' µs for a put, 256 callers, builds in turn | 17.3, 19.1 | 13.8, 19.0 |
| Parse a write once | Routers' cores at 20,000 events a second. The other run fell behind | 0.578, 0.610 | 0.570 |
| Prefetch calls and writes, and find streams in slots | The same | 0.572, 0.591 | 0.544, 0.563 |
| Grow a writer's or a batch's stack once | Routers' cores at 17,000 | 0.542, 0.545 | 0.523, 0.525 |
| Check apiservers' watch events on the goroutine that read them | The generator's cores, 1,000 pod writes a second to 16 | 0.536, 0.546 | 0.509, 0.509 |
| Take all threads for a large page | Lease p99 in ms, while 60,000 Leases are listed, builds in turn | 11.7, 15.2 | 10.8, 11.8 |

The third row shows no gain. It stays because the second is built on it, and batches of gets answer through it.

## Dropped

| Change | Result |
|---|---|
| Reno in place of BBR within a machine ("Try stopping the kernel's pacing of connections within a machine") | Run in turn, lists seemed 15% cheaper. Run at once, nothing was. On the rig, 133,000 events a second against 128,000, in one noisy run each |
| A profile-guided build | Routers 0.556, 0.563 against 0.564, 0.580. Not worth a binary file that goes stale |
| Advising huge pages for Go's heap | Routers 0.997, 1.018 against 1.001, 1.009. We did not check that the pages were given |
| Remembering header blocks, hot reply buffers, prefetching before unpacking ("Try known header blocks, hot reply buffers and warming unpacked values") | The first and last saved 2% each of a router's time outside the kernel. The generator gained nothing, and clientv3's timeouts never repeat a block |
| Removing a write's last two allocations | Nothing. We kept the half that only splits a function |
| A feed's page every 12 ms, not 4 | No CPU saved on the rig, and pods came 15 ms later |
| At most three threads in a router | 10% less CPU in routers on the rig, in one run, but gets were no quicker, and a router flat out needs four cores |
| An Event's previous value as [edits](the-bytes-of-watches.md), as a pod's is | Flat out, the watcher's link carried 78 MB/s, not 105. But 158,000 events a second were delivered, not 187,000. The replica then unpacks two values for each, on the feed's one goroutine |

## Loads that we had not tuned to

These are stock clientv3 on the unified port, against release 5fccd61. The store had two cores and the client two. Each is one run of 1.5 s, so a quarter either way is noise.

| Calls a second | 5fccd61 | After the batching |
|---|--:|--:|
| A lone caller: get; put | 1,562; 822 | 2,406; 893 |
| 256 callers on one connection: get; put; get and swap | 25,858; 43,535; 11,576 | 66,161; 47,430; 18,820 |
| The same on 256 connections | 13,716; 12,978; 5,681 | 25,651; 19,765; 9,049 |
| Serializable gets on one connection | 39,781 | 39,315 |
| 1 MB, a lone caller: get; put | 379; 166 | 386; 173 |
| Pages of 500 pods, 8 callers | 260 | 368 |
| Puts with 200 watchers; with 5,000 | 382; 66 | 1,014; 71 |

etcdctl took 17 to 21 ms for a call with either. Two gaps showed, and were closed. These figures are of both builds at once:

- **A serializable get cost a router 34 µs, and a linearizable one 10.** Only the second kind went in batches. Now both do: 42,600 and 47,000 a second, against the release's 20,100 and 20,800.
- **A get of 100 KB had become slower than in the release**, 672 and 752 a second against 745 and 929. A batch passed it, a cheap read was told its price, and only a third read fetched it.
  The batch now says why it passed a key: 748 and 777, against the release's 614 and 655 in those minutes.

## Where it stands

These are single runs on the rig. The whole rollout cost 62 µs an event. With each of the last two dropped changes it stored 144,000 and 148,000 a second and refused none, but at a p99 of 264 ms or more: the first client was still full.
A job's 6,667 pod writes a second reached 16 apiservers at a p99 of 36 ms, beside a lease p99 of 7 ms. A second run gave 36 and 7.5.
With no gets and mostly creates, 150,000 events a second cost 44 µs each, half of it in the routers. The aim was 25.

Sixteen restarted apiservers took 34 s to list everything, while each client's link carried 93 to 102 of its 125 MB/s. Their router fetches each list anew. It could share pages only among lists at one revision,
which real apiservers seldom have, so we left that.
