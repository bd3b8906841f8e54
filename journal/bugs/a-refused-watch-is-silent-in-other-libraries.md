# A refused watch was silent in Python, and hung later watches in Node

**Found by** an independent test with real clients: python-etcd3 watched `/` on the unified port, and got neither events nor an error. The same test saw a refusal with the cluster ID 0, which a client that checks IDs takes for another cluster.

**Cause.** We refused as etcd does, with one response that both creates and cancels. etcd seldom refuses a watch, so libraries handle that badly, and Keyspace refuses watches that etcd takes.
The header came from the key's shard, and a watch that is denied or spans shards has none. It now comes from the port's.

Reading the libraries showed a third fault, which a run confirmed: after a refusal, npm's `etcd3` never sends another creation on that stream.

| Answer | clientv3 3.7.4 | python-etcd3 0.12 | npm's `etcd3` 1.1 | `grpc-proxy` |
|---|---|---|---|---|
| etcd's refusal | The error | **Silent** | The error, and **later watches hang** | Silent |
| The same, with a compaction revision | The error | Wakes nobody, so the caller waits for its timeout, or for ever | As above | Silent |
| Create, then cancel | A closed channel | Silent | An `error` event with the reason | Silent |
| Create, then cancel as compacted | "Compacted" | "Compacted" | An `error` event with the reason | "Compacted" |
| End the stream | The error, for all its watches | The error, for all its watches | Connects again, and asks again for ever | Silent |

The first row was run with all four. So was each cell that the fix uses. The others come from reading.

Only the fourth row is heard by all and spares the other watches, and its error is untrue. So we go by the gRPC library in `user-agent`, and give each the truest answer that it reports.

- Go gets etcd's refusal, as before.
- Python's stream is ended with the error if nothing else is on it. Otherwise it gets the fourth row.
- Node gets etcd's refusal and then the end of the stream, if nothing else is on it. `create()` fails, and the new stream frees the library's queue. Otherwise it gets the third row.
- Any other gets the fourth row, with the reason in `cancel_reason`. We could not try them, and silence is worse than a wrong reason.

**Rejected.**

| Idea | Why not |
|---|---|
| One rule for all but Go: etcd's refusal, then the end of an empty stream | Python's call returns at the refusal, so its caller's next, sound watch would get the stream's error |
| For Node, etcd's refusal and then a second, empty creation, which moves its queue on | Perfect for today's library, but it rests on its bug. A mended one would give that creation to its next watch, which would then be silent |
| For Node, etcd's refusal and the end of the stream, also beside other watches | They do resume. But the library moves a watcher's revision to the creation's header, so one that is cut again while it catches up loses events |

**Result.** Each of 50 clients asked at once for two watches that are refused and two that are sound. It passes if the first two are told and the others get an event.

| | Before | After |
|---|---|---|
| python-etcd3, in four threads | 0 of 2, where we stopped | 50 of 50 |
| npm's `etcd3` | 0 of 50 | 50 of 50 |

etcdctl prints what it did before, both directly and behind the proxy.

**A watch that waits for a dead stripe** was canceled alone if its stream had others, which Python also hides. For Python and unknown libraries the stream now ends with `no leader`, as it does for one that requires a leader.

**Left.** Beside other watches, Python is told "compacted", since its only other error ends them all.
In Node the refusal then comes just after `create()` has succeeded, and the library swallows a first `error` event that nobody listens for. It does that with a compaction too.
A client that sends its next creation on an empty stream just as that ends gets the refusal's error for it. Neither library does: one waits for each answer, and the other asks again.

**Tests.** `TestEveryLibraryIsToldOfARefusedWatch` checks each library's answers, the cluster ID, and watches from before and after. `internal/router/fanout/refusal_test.go` has creations that are sent together, and chosen IDs.

The "compacted" for Python and unknown libraries [has since gone](a-refused-watch-was-called-compacted.md).
