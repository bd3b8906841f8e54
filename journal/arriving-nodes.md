# Letting arriving nodes in

## The problem

In [the third run at full size](where-the-time-goes.md#third-run-e3f5abfd-at-full-size), registration took up to 345 s, where it had taken 66. The gate for arrivals was at its least, 8 seats, with 1,160 requests waiting. One node could not list its pods for two minutes.

We found three causes by reading. That run's samples cannot say how much each contributed.

1. **The gate gave way to load that it did not control.** It took the lists and watches of a connection's first minute, and narrowed when those took 50 ms longer than in calm.
   But the 2.4 million mounts of nodes that had come earlier went by it, through a gate that never narrows while renewals are direct. They slowed the apiservers, and only the newcomers paid.
2. **It shared turns among namespaces.** Registrations, Nodes, pods and Services have none, so all of those together had the share of one namespace's Secrets. Its queue was the Events', which refuses a flow that asks for more than its share. A refused node came back a second later, to the same odds.
3. **It narrowed for Leases that did not matter.** With direct renewals, the only Leases that are forwarded are each node's first. A delay of 8 ms in one of ten of those took seats away.

## What it does now

All of a node's reads of ConfigMaps and Secrets pass this gate, however old its connection. First Leases no longer steer it while renewals are direct. Its queue has four ranks (`arrivals.go`, `gate/ranks.go`):

| Rank | What the node loses meanwhile | Turns go by |
|---|---|---|
| Its registration, Node and pods | Everything | User, with all nodes as one |
| Shared objects | Routes to Services | The same |
| A mount's first read | That pod's start | Namespace |
| A mount of which it has a version | Nothing yet: a kubelet puts changes into volumes about once a minute | Namespace |

Each rank gets four times the turns of the next while both wait, so none starves. Nothing is refused before 20 s, since a refused watch only comes back, after a pause in which seats may stand empty.
The last rank is four fifths of a reconnection. It is refused sooner once watches fill three quarters of their memory.

| Option | Why not |
|---|---|
| More seats at the least | It would only move the point at which newcomers starve, and take the Leases' protection away when they are forwarded |
| A second gate for a node's own requests | Two gates that steer by one delay would share by chance, and not by need |
| Move a resumed mount to the front when its object changes | We liked it, since every change would then arrive at once, however long the queue. But a caller with no right would learn of the change from the moment of its 403, and a kubelet gains little. [A form without that leak](reconnecting-nodes.md#current-before-it-is-open) was built later |

## What was measured

At full size before the change (66191a0d), one gateway refused 387,000 lists and watches in the 50 s after another gateway's machine was lost. The lost watches were back after 32 s at the 99th percentile. With it (47aa449c), and with other changes, that was 12 s. Each is one run.

**The node that could not list its pods was probably not this gate's doing.** With the ranks in place, 17 of 30 parts failed in that way. The gate for wide reads had learned from slow answers that a node's pods are a wide list, and let one pass at a time.

## The slow registrations were probably the drill's

In the sixth run the last part still took over 260 s to register, and we blamed other nodes' mounts at this gate. But the ranks give those at most a quarter of the turns while others wait.
The drill made each node's two tokens inside that phase, 500 calls in a row for each of a part's eight lanes, all at one apiserver that the part had drawn. One slow apiserver would be enough.

It now makes all tokens first, 64 at a time, and says where a node's time goes. With no change to the gate, 60,000 nodes (12a5521c, one run) had their tokens in 2 to 13 s, and **registered in 27 to 32 s,** where the limit is 27.
A node waited about 0.25 s for its Node and Lease, and 0.5 s for its first lists. All parts were thus done before many mounts began, so that run does not show nodes registering behind mounts.

## What stands in the way

**Pods' start took six minutes in that run.** Lists and watches waited a mean of 3 to 9 s at this gate, most of whose gateways had under 20 seats when we looked, while the apiservers were idle for 27% of the time.
Half the nodes begin a mount with initial events, which we believe waits for a consistent read and takes a seat with no CPU. A median over both kinds may then narrow the gate for nothing. We have not shown that.
[Needless moves](sharing-work-among-gateways.md#moves-that-had-nothing-to-do-with-strain) added to the load.

We found no safe way to make a first mount cheaper. Its list and its watch are different rights, and each needs the apiserver's own answer.
