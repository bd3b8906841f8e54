# An apiserver for the control plane

## The problem

At 60,000 nodes, the controller manager's apiserver also carried its share of the nodes' watches. It fell 300 s behind on Leases, and [1,757 sound nodes were marked](where-the-time-goes.md).

## How the control plane finds its apiserver

One reserved apiserver would be a single point of failure, and a kubeconfig has only one address. Two reserved ones are dear in a small cluster.
So an HAProxy beside each controller manager prefers the reserved ones, uses another while none is ready, and ends those connections when one returns.
With a real controller manager and scheduler, neither lost its leadership through a kill and a return (one run).

My first file offered only ready apiservers. But none is ready while the default shard is down, so the controller manager could not have renewed its own Lease, which is in another shard.
A second backend now takes any apiserver that shakes hands.

The price: any apiserver can get the controller manager, so all keep `--watch-cache-sizes`. And a return to a restarted apiserver can make informers list again. That was not measured at size.

## What direct writes must know of it

No node's write would meet its authorizers, admission plugins or audit policy, so those do not matter. It must read what the other apiservers store, and the gateway stores the same bytes.

But it broke [the rule for a gateway that is cut off](bugs/a-cut-off-gateway-writes-by-old-settings.md). If the shared apiservers all died, the reserved one's own Lease showed that "an apiserver runs".
Events then stopped in 30 s, and renewals in 10 minutes, in front of a controller manager that was well enough to mark every node.

| Option | Outcome |
|---|---|
| Give the gateways its URL, to examine it but send it nothing | It could vouch for writes while the shared apiservers were silent or not yet examined, and it may well be laxer: it is where one leaves an authorization webhook out. Rejected |
| Let the gateway find out which Leases are its own apiservers' | I found no answer in which an apiserver names its Lease. And one at a new address must still count |
| **The operator names its machine, and that Lease is passed over** | Chosen, as `--reserved-apiserver-hosts`. A name that is missing or misspelt only stops writes sooner. A Lease that becomes encrypted still stops renewals |

## With only two apiservers

Kubernetes' own schemas put the controller manager and the scheduler in one level with every pod of `kube-system`, and kubeadm's administrators in the level for everybody else.
In `TestPodsAndTheControlPlane`, a webhook holds 80 writes of such a pod and 80 of a plain user, at an apiserver with 60 slots. Then each of these lists the Nodes (one run each):

| | Kubernetes' schemas | With `deploy/control-plane-flowschema.yaml` |
|---|--:|--:|
| Controller manager | 4.7 s | 12 ms |
| Scheduler | Over 5 s | 15 ms |
| Node controller | Over 5 s | 11 ms |
| Administrator | Over 5 s | 10 ms |

The new level lends nothing, so every other level loses a seventh of its slots. Administrators are exempt, and not in that level, since they must be able to delete a webhook that holds up the controllers.
Slots would not have saved the large run, whose apiserver lacked memory and CPU.

## Left

- No flag for `--http2-max-streams-per-connection` is advised, since none was measured. An apiserver's default of 100 once made a gateway hold 1,500 connections. With served watches, an apiserver had 3,800 watches at 45,000 nodes, which fit in 38. Pods' watches are forwarded, so measure it again with those.
- The drill has the agents' storm in five more shapes: `--case cached-agents,paging-agents,selecting-agents,uncached-agents,custom-agents`. They have been tried only on eight nodes, and `cached-agents` not at all, so there are no figures for them yet.
