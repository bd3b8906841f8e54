# One of each piece of a load

**Problem.** The drill, the comparison, the fault workload and the Kubernetes tests each generated load, and several pieces were written more than once.

| Piece | Was in | Now |
|---|---|---|
| An open-loop schedule | The drill, and the comparison's renewals | The drill's `Schedule.Run` |
| Encoding kube-apiserver's swap, and reading its reply | The drill, and the comparison's peaks | The drill's `client.Write`. The comparison's swaps gain the `limit` of 1 that the apiserver sends |
| A sleep that a context ends | The drill, the fault workload, `wire/pause` | `pause.For` |
| Opening a stream on a pool | Three files of the drill | One method |

What stays apart:

- **The fault workload** uses stock clientv3, because the promises are made to that client, with its retries and its balancer. The drill's own client would hide what those do.
- **The comparison's closed loops** find a peak and a lone caller's latency, which an open loop cannot. Its timed calls use clientv3 too, as a user's would.
- **The short pacing loops of the fault tests and of `TestPromise`** wake at other times than the drill's schedule. Sharing it would change those tests' timing, for a few lines.

`duplicates` listed 109 pairs. 88 take in an import block, and most others are lists of constants, flags or protobuf fields. Two were true twins: the streams above, and
`kube-flags`' copy of `onCluster`.
