# The gateway's reads beside an apiserver's

The gateway now answers lists and watches from feeds of its own, and resumes others behind the caller's back. A stale list or a skipped event shows no error: a kubelet just runs the wrong pods.
So a model that wrote none of that code wrote `TestReads`. It passed on the gateway that only forwarded, and its author read the new code only after that.

## How to know the right answer

| Option | Verdict |
|---|---|
| Send each request to a gateway and to an apiserver at once | Only at rest. Under changes two apiservers differ too |
| Ask an apiserver afterwards, at the answer's exact version | Not built. A restarted apiserver has no history, and it doubles the requests |
| A model of the objects, kept by the writers | Not built. It would have to guess what became of writes in a fault, and what a selector does to an event |
| **One watch at an apiserver for each query and encoding** | Chosen. Any right list is that history up to a version, and any right watch is a piece of it |

Fourteen queries in two encodings each have two readers that stay, and one that roams between gateways, forms and old versions. Those that stay have no timeout, so a watch that silently stalls fails the test.
A consistent read must have every change that its writer, or the history, had seen before it was sent. At rest, 688 requests go to both, many of them malformed or forbidden.

## The differences, all explained

| Difference | Why it is allowed |
|---|---|
| The version of a list, within what the request demands, and when bookmarks come | Two apiservers differ in the same way |
| For a watch from version 0, Kubernetes 1.34 marks the end of the first objects, and the gateway may not | The caller has not asked for the mark. I had not expected it, and it made 110 false alarms in the first run |
| A 403 while an apiserver restarts | It is that apiserver's own answer. It listens a second before it serves, and has yet to read the roles. A request whose dial began in that second reaches it, though another is ready. One read in about 25,000 met this |
| A 429 at rest | The manual's limit: a user's lists wait 10 s for a turn, and the test sends 150 requests at once. Three of nine runs with the patch below met it. I had overlooked that, so the test now counts these apart, and fails if they pass a fifth |
| The audit log has a served list with one more label, and a served watch as short | The manual says so. The user, resource and name are checked for each read |

## What it and other tries found

All ran on three cores of a busy machine.

| Try | Result |
|---|---|
| `TestReads`, with seeds 1 to 5 and 9, once with freezes of 20 s | No wrong answer |
| A gateway changed to reuse a list for a consistent read, and one that skips three versions as it takes a watch over | The test failed, with 7 and 32 wrong reads |
| A real kubelet and kube-proxy, with and without `WatchListClient`. Each apiserver was killed, both were frozen for 20 s, the gateway was killed, and both restarted | Volumes and iptables rules were current within 5 s each time. Ten of their watches were served |
| A second node asked for the first one's Secret, ConfigMap and Node in 198 ways, with repeated, escaped and conflicting selectors and paths, while those changed | Nothing leaked, and each read that brought an object was in the audit log. In my first run a header kept all of them from being served, so that run proved nothing |
| Rights were revoked while others watched the same objects | The next request was refused in every form, and open watches ended at their timeout |
| Both apiservers were killed, and a third changed some objects meanwhile | No wrong list or event in nine runs. This is `trials/reads-while-all-apiservers-restart.patch`. It belongs in the test once it has run twenty times on one build. It has since passed twelve more runs, on builds near 47aa449c |
| The store was restored beneath the feeds, with and without a restart of the apiserver | Served watches ended within a second or so, and versions from before got 410 |

**Not tried:** the bound of an hour on a watch, which was only read.
By reading, an authorization webhook that judges label selectors sees the gateway's extra label on a served list. One that allows any list with some selector would then allow one with none. We know of no such policy.
