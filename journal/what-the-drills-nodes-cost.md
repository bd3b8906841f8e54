# What the drill's nodes cost

## The problem

At full size, the machines that played 3,000 nodes on 7 cores were [86% busy](where-the-time-goes.md#third-run-e3f5abfd-at-full-size), and some task waited for a core three quarters of the time. So the run could not tell the nodes' delays from the gateways'.

## Where the time went

`perf` sampled the cores of 300 nodes with 50 watches each, in a flood of Events and a rollout. Nothing stood out in the drill's own code.

| Share of the samples | |
|---|--:|
| System calls, of which a third write to sockets | 25% |
| The runtime's monitor thread, and its scheduler | 8%, and 7% |
| Allocation, collection and page faults | 12%, 9% and 5% |
| Decoding answers and watches | 6% |
| Making patches of statuses | 4% |

3,000 nodes are 60 processes. Each sleeps and wakes hundreds of times a second, and after each waking Go's monitor thread polls every 20 µs. That made 11 context switches for each Event, where a request needs about two.

## Options

800 nodes wrote 2,000 Events a second on two cores, which is about the density of the large run. The settings were changed from outside, for 10 s each, within one run for each size of process. The machine's other cores were busy.

| Cores of the nodes; thousands of switches a second | 50 nodes in a process | 200 |
|---|--:|--:|
| As it was, twice | 1.07, 1.05; 22 | 0.86, 0.76; 12 |
| **The kernel may wake the process 1 ms late,** twice | **0.76, 0.80; 11** | 0.69, 0.66; 5 |
| `SCHED_BATCH` | 1.03; 17 | 0.78; 13 |
| Both | 0.75; 10 | 0.71; 5 |

The slack saves 26%, and changes nothing that is sent or checked. It can add 1 ms to a renewal's time, which counts from when it was due. So the probes do not get it, nor do nodes without pods, by whose times the promise is judged.

Larger processes would save a tenth more. But each has one thread, and a collection of 200 nodes' heap would make all of them late together, so they stay at 50.
A cheaper HTTP/2 client would save more, and would no longer be client-go's.

The gain was not measured at full size. A process that is never idle wakes less, so it may be smaller there.

## A storm that measured the drill

The paging agents uncompressed each page to find its token. With 300 nodes that took 2.8 of their 3 cores, and the probes' lease p99 was 95 ms, where the other storms had 6 to 21. They now read only a page's first bytes.

## The run of 3,000 nodes that measured the drill

[That run](timing-fc4a5772.md#a-bad-rollout-with-3000-nodes) reported 70 cores for nodes that had 8. We played it again with 400 nodes, of which 350 shared one core, on a busy machine.

| Cause | How we knew | Now |
|---|---|---|
| Each recorded second waited twice for every process of nodes, and the record went by the count of samples. Starved processes answer late, so "45 s" held several minutes of CPU and Events | The 18th second was printed after 23 s | A sample waits 0.3 s at most, and late notes go into a later second. The 29th was printed on time |
| The probes' memory limit went by their pods, and left out the mounts. It was 144 MiB, and other processes of as many nodes took 210 to 230 | The probes' process stayed at 180 MiB, and its collector was among its largest costs | Five times what is live once the pods have started |
| With 2 pods a node there are 10 Deployments, and 5 had a Service, where 5 of 100 are meant to. So each kube-proxy got ten times the EndpointSlices | 23% of the nodes' core decoded watches | `--services 1` |
| With `--mounts 10`, each new pod of the rollout opened 20 watches, where one of 20 real pods opens 2 | 13,000 lists at the apiserver for 800 new pods | `--crashing-mounts 1` |

With the first three mended together, the nodes took 0.9 cores in place of a reported 1.3, and the probes' lease p99 fell from 60 to 33 ms. That is one run of each, and we did not time the three apart.

**Wrong guess.** We suspected queued Events, since the nodes' memory had gone from 14 to 35 GiB. Those queues hold at most 1,000 small entries a node. The collector's usual headroom doubles the heap, which explains 29 GiB. We did not trace the rest.

The drill now marks each second in which its nodes waited over 100 ms for a core, and its report has a check for the nodes and one for the probes.
