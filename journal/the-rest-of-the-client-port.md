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

h2spec 2.2.1, strict, against `/version` on a plaintext port: 116 of 146 before, and 142 after. Nearly all the failures were header
blocks that RFC 9113 calls malformed, which were served. The four that are left are meant:

| Case | Why |
|---|---|
| An invalid preface | It is taken for HTTP/1, and gets a 400 |
| DATA on a closed stream, two cases | It is dropped. To tell who closed a stream we would have to remember every stream, and RFC 9113 allows this |
| More streams than the limit | Past it a call gets `too many requests`, which etcd's clients know, and not a reset |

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

No container engine was at hand. We ran the static program as process 1 in a read-only root with nothing else in it, killed the whole
namespace, and started it again: it was ready both times, and kept its witness. kubeadm 1.34.3 validates the example, and its dry run puts
the flags into the apiserver's manifest.
