# Nodes with pods

**Problem.** [The drill of kubelets](a-drill-of-kubelets.md) gave each node two watches and no pods. A real node with 20 pods has about 50 watches, and a crashing pod sends statuses as well as Events.
A trial with such nodes had broken the gateway at 1,000 of them, in ways that the drill could not show. So we had no instrument for the main job.
[The first figures](nodes-with-pods-timed.md) are in a file of their own.

## Choices

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Who makes the pods | Real Deployments, controller manager and scheduler | Pods made with `nodeName` set. That would start sooner, but the undo and an unrelated Deployment are the operator's figures, and both pass through the controllers |
| The nodes' watches | client-go's own reflector, with a store that checks each change and keeps only a version and a digest | The drill's own small watcher. It is cheaper, but whether a client resumes or lists is just what a gateway must get right, and a copy of those rules would test our reading of them |
| Lists or `sendInitialEvents` | Each node one or the other, half and half | client-go's switch for a whole process. A reflector also asks its source, which lets one process have both |
| Pods' Events | Our own queue with the recorder's rules, and client-go's retries | client-go's recorder. It sends a failed write again unchanged, so the ledger could not tell which try was applied |
| 50 watches for 20 pods | 100 Deployments, each with a ConfigMap and a Secret, in four namespaces. That gives 51.8 a node | 20 Deployments with one pod on each node. That needs anti-affinity or host ports, which make the scheduler the slowest part |
| The scheduler and controllers | 1,000 calls a second, and no default spreading | Their defaults of 20 to 50. 20,000 pods would take a quarter of an hour, and the undo would measure that limit alone |
| Their users, and the operator's | As kubeadm makes them, so the apiservers' fairness applies | `system:masters`, as before. That is exempt, and would flatter every figure of the operator's |
| Their elections | On, with pods. The drill starts again any server that ends | Off, as before. A real controller manager ends when the apiservers freeze, and lists everything when it is back |
| Many cases | In turn, on one cluster | A cluster for each. Starting 20,000 pods takes 100 s on 12 cores, and most cases take under a minute. The price is that a case inherits the last one's imbalance and memory |
| An apiserver that grows | It is ended at 12 GiB, and started again | Leaving it to the kernel, which may choose any process of the machine |
| The load balancer | The fewest connections among the ready fronts, from metrics that are up to 1.5 s old | Any front that accepts, as before. Gateways that send nodes away need the balancer that we ship. A real HAProxy would be one more program to install, and one more hop on the drill's cores |
| Timing renewals | 50 whole nodes on a core of their own, which renew every 2 s | Nodes that only renew. A kubelet has its Lease and its watches on one connection, and fan-out must be able to delay it |
| The final check of caches | Compare with consistent lists until all agree, and never look again at a watch that has agreed | One comparison. It would need every part of a drill on separate machines to be still at the same moment |

## Beside a real kubelet

Kubelet and kube-proxy 1.34.3 ran with containerd 1.6.20, runc 1.1.5 and the `ptp` network plugin, against a real apiserver whose audit log had all their requests.
They ran in namespaces of their own, with `cgroupsPerQOS: false`, and with files mounted over the three sysctls that a kubelet would change. The images were busybox, imported from a tar file.
Six of eight pods got an image that exits after a second, for three minutes. Three of those had a readiness probe.

There were two runs, on a busy machine. In the first the kubelet had no `clusterDNS`, so it warned at every sync and used up each pod's allowance of Warnings. In the second, containerd sometimes took 10 to 30 s to notice an exit.
So the statuses and times below are mostly from the first, and the Events from the second.

| | The real node | The drill |
|---|---|---|
| Watches | Five of the kubelet's, four of kube-proxy's, and one for each ConfigMap and Secret, `kube-root-ca.crt` included | The same, with the same selectors |
| A healthy pod's start | A token, 3 Events, and 3 statuses with a probe or 2 without. Each status is a GET and a PATCH of 1.1 to 1.5 KB | The same calls |
| From a pod's first status until its container runs | 0.6 to 0.7 s, and 0.9 to 1.5 s until a status says so | 0.55 s, and up to a second more |
| Statuses in a crashing pod's first minute | 11 without a probe, and 12 with one. 9 and 10 in the second run | 10.4 in the first 45 s, with a probe |
| Its Events in that minute | 12 without a probe, and 16 to 24 with one, in the second run | About 17 in the first 45 s, with a probe |
| Deletion | `Killing`, a status for the new generation, a final status, a GET and a DELETE | The same, within a second. The real ones took 6 to 15 s on that machine |

The first form of the drill was wrong in four ways, which the log showed:

- kube-proxy 1.34 puts both its label selectors on Services, EndpointSlices and ServiceCIDRs alike.
- A deletion costs one more status and one more GET than we had. The deletion raises the pod's generation, and the status names that.
- With a readiness probe, a crashed container says `CrashLoopBackOff` a second later. Without one it does so at the next sync, 12 to 15 s later.
- A kubelet asks for the token about 0.2 s after the pod has arrived, and not at once.

These differences remain:

- The drill's Node is small. It has no images, addresses or CSINode, and sends no Events about itself.
- A real probe first runs at some moment within its period of 10 s. The drill's pods are ready 0.1 s after they run, so that an unrelated Deployment's time is the control plane's.
- A real kubelet reports `FailedMount` while it waits for a token or a Secret. It also stops the watch of an object that it has not read for five minutes, which a mounted volume never is.
- kube-proxy's token is not bound to a pod, and no DaemonSet's pods are among the 20.
- No kubelet newer than 1.34 was run, so the nodes that ask for initial events follow client-go 1.37 alone.

## What went wrong

**The first undo took 40 s, for 80 pods.** We suspected tokens, since the Node authorizer had refused 44 and their delay doubles. The cause was the drill's own: it also had the new pods fail their probes at random,
so some were always unready. Only the other Deployments' pods do that now.

**A calm cluster seemed to relist.** The Node authorizer often refuses a new pod's first list, since its graph is behind the node's watch. A list now counts as a relist only after one has succeeded.
A rollout still has a few hundred. We suppose that the list passed at one apiserver, and the watch was refused at the other, but have not checked.

**The small gateway first gave a lease p99 of 2 s for every build.** The case killed all gateways at once, and we blamed that outage. It now restarts one, and kills the others when that is ready.
That only halved the figure, and [the rest is not explained](nodes-with-pods-timed.md#what-the-figures-say).

**One flow for all healthy pods' statuses hid what we wanted.** In an overload, most of them were the starts of the pods that the undo had made. Starts, deletions and changes of readiness are now timed apart.

## What the fleet costs

1,000 nodes with 51,800 watches take 5 to 6 GB. They keep 0.6 cores busy when calm, 2.4 in a rollout, and 5.4 while all reconnect. That is about 110 KB a watch.
So 60,000 nodes need about 350 GB, and at least 150 cores in a rollout. We have not tried to make it less, since the apiservers need three times as much of both.

## Not done

- An agent's answer is thrown away unchecked, and it does not follow pages. No case has custom resources.
- A part on a separate machine plays one case, and strikes no fault. Two parts with pods were run once, on one machine. No test does so.
- Pods start at about 200 a second on 12 cores of apiservers. At that rate 1.2 million would take 100 minutes, and the first Events would expire before the check.
- The gateways still use the administrator's kubeconfig, so the drill does not try their roles or their FlowSchema.
