# The rest of etcd's client port

**Problem.** "Works unchanged" had been checked for the calls that Kubernetes and etcdctl make. An operator's probes, proxy and
non-Go clients make others. We took the list from a running etcd: its metrics name every gRPC method that it has registered. A test
now reads that list, and two services turned out to be missing without even an error: Lock and Election. So was gRPC's health service.

## Lock and Election

| Option | Verdict |
|---|---|
| An error that names clientv3's recipes | These services exist for the clients that have no such recipes |
| Write the recipes again on the shard client | A second way past routing, rules, caps and lease copies |
| Run clientv3's recipes against the port itself, over a pipe that carries the caller's certificate | Chosen. Every step is an ordinary call |

There is one inner client for each certificate name, so those callers share a connection's flow for lease calls. The message types
come only with etcd's server module, which the program does not link, so the seven small messages are read by field number.

## Small things

- **gzip** is undone outside the connection's lock. Under it, a request of 2 KB could have held up for milliseconds the goroutine that
  answers all of a shard's writes.
- **Pages** over HTTP/2 ran under that lock too. `/metrics` and a real serializable read cannot, so a page now has a goroutine.
- **grpc-proxy** probes with a read of `a`, and takes success or "permission denied" for health. On a shard's port, answering "absent" would be a
  wrong answer, and giving every shard its own `a` would make `import` drop a user's key. So that one read is refused in those words.
- **A wrong guess:** we expected etcd to refuse the cancelling of a downgrade that has not begun. The comparison showed that it succeeds.

## h2spec

h2spec 2.2.1, strict, against `/version` on a plaintext port: 116 of 146 at first, and 145 now. etcd 3.7.4 passes 110. Nearly all the failures were header
blocks that RFC 9113 calls malformed, which were served.

| Case | What we did |
|---|---|
| DATA on a closed stream, two cases | We had thought that telling who closed a stream meant remembering every stream. The highest one that we have reset is enough: data above it cannot have crossed a reset of ours |
| More open streams than the limit | Now `REFUSED_STREAM`, as the RFC demands. Calls that were reset and still run get `too many requests`, since their client is within the limit |
| An invalid preface | Left. The port also serves HTTP/1, so `INVALID CONNECTION PREFACE` is a bad request line, and gets a 400 before the connection closes. h2spec reads that as a frame |

## Alarms, MoveLeader and Downgrade

These only named alternatives. Tools freeze an etcd with an alarm (our own `import` does), and scripts move the leader and then check that it moved.

| Where an alarm could live | Verdict |
|---|---|
| In each router, like a cap | The next write, through another router, would pass |
| As the export's fence | One kind and no member, and `reopen` would lift it |
| In the shard's state, beside the fences | Chosen. It is encoded as a fence with a new level, so a shard that never had one writes the same snapshots |

Ten steps of raising and disarming, with 16 calls and probes after each, give etcd's answers on a shard's port, a striped one and the unified one.
A client that any rule keeps from writing cannot raise one, or the alarm would be a way round the rule.

MoveLeader could have moved the Raft leader, but members are routers, and placement would move it back in 30 s. It changes the member that Status names, which is all that a
client of etcd can see of it. A Downgrade to 3.6 stays refused: success would tell an operator that etcd 3.6 can open these files.

## Apiservers

A cap reaches Kubernetes' clients as a 500 with no `Retry-After`, and a FlowSchema as a 429 with one; a test shows both. We first
made `--rate 0` print a level with no share, to block. kube-apiserver 1.34 went on passing a lone client's writes for two minutes, so that form was dropped.

`kube-flags --machine`: clientv3 spreads calls evenly and knows no standby, so "mine first" cannot be said in flags. One local router
alone would make each of its restarts an outage. So an apiserver gets two of its own where there are two, and is otherwise lent a neighbour's.

## Static pods

A manifest has one command line, and `--init` is right only once. Founding whenever the directory is empty would let a machine that had lost its disk vote as if
it had lost nothing. A mark in the data directory goes with the disk, so it has neither fault.

An exec probe would have parsed the cluster file and asked every process of the cluster, in a new process each time. So the host
answers on loopback, as etcd does under kubeadm.

kubeadm 1.34.3 validates the example, and its dry run puts the flags into the apiserver's manifest.

buildah 1.28 built the container file unchanged, to 35 MB. With no registry at hand, `golang:1.26` was an image that we made from the local toolchain. A kubelet sets sysctls and moves
processes between cgroups, so it ran in an emulated machine with no network: kubelet 1.34.3, containerd 1.6.20 and runc 1.1.5, with the manifest unchanged and TLS. The other two machines were plain processes there.

| Step | The kubelet saw |
|---|---|
| First start, with its peers not yet up | Started, and not ready. Ready once they came |
| The supervisor is killed while one peer is down | One restart, then ready, and the key was there. So the witness outlived the container |
| No quorum for 95 s | Not ready, and no restart |
| The supervisor is stopped with SIGSTOP | Restarted by the liveness probe after 3 minutes |
| The manifest is removed and put back | Ready, and the key was there |
| The same, with its directory deleted | Ready, from its peers, and it took a write |
| The machine is reset | Ready, and the key was there |

Nothing in the image or the manifest had to change. `kubeadm init` itself has not run, for want of the control plane's images.
