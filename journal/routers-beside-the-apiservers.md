# Routers beside the apiservers

## The problem

A machine that loses power closes no connection, and nobody else can close them for it. etcd's client goes on sending half of its calls to a lease router there until its own timeout ends that.
The default layout put routers on the store machines. The manual described a better one, but as a saving of bandwidth, and it took three hand-written lanes whose counts had to match the machines.

## Both layouts

Three store machines in network namespaces, kube-apiserver 1.34.3, the node lifecycle controller, and 300 nodes for 50 s. After 13 s a packet filter silences one store machine.
Everything shared four cores of a busy machine, so the times are only indicative. There are three runs of each.

| Routers | The machine that vanishes has | Calls that failed, of about 1,500 | The slowest call |
|---|---|---|---|
| On the stores | A lease router | 127, 129, 123 | 10.0 s each time |
| Beside the apiserver | The lease leader | 0, 0, 0 | 189, 361, 182 ms |

Making [clients leave a bad router](leaving-a-bad-router.md) gained nothing here: before it, 129 failed.

## How the file says it

| Option | Verdict |
|---|---|
| Let `runs: routers` mean it | Changes what existing files mean, and cannot describe an apiserver on a machine that also has replicas |
| Have `plan` write the lanes | The counts go stale with the next apiserver. Routers named by letter also shift when one machine leaves |
| **`apiserver: true` on a machine** | Chosen. Its routers are named after it, so machines come and go alone. An older program refuses the setting |

A cluster that has already placed its routers keeps them when the first machine is marked, so that its clients can move one by one.
`kube-flags` then insists on `--machine`, since a list of everybody's routers would bring the stall back.

`plan` cannot know where the apiservers are, so a file that names none still gets the old layout, with a warning from `plan` and `kube-flags`.

The cost is six more processes on each apiserver's machine, and a feed from the replicas to each router that has a watch. We have not measured that with 32 apiservers.
