# What clients send

## The problem

Direct writes had been tried only with our own drill and client-go's recorders. Whatever is declined costs an apiserver 25 times as much, so we read the rules for usual requests that they decline.

| Declined | Who sends it | Now |
|---|---|---|
| Anything with a token | Nodes of clusters that authenticate by a webhook or an issuer | Direct, and relayed with no goroutine when forwarded |
| A get of the node's own Lease | A kubelet after any failure, and agents that read before each update | Direct, by a linearizable read |
| A Lease that another manager has touched | Any node, for good, once somebody has labelled its Lease | Direct, if only the caller manages `renewTime` |
| A Lease without its UID or time of creation | Agents that build the object anew | Direct |
| An Event with labels, a related object or a generated name; a patch that sets a new field | Agents without a recorder | Direct |
| A timeout under 7 s, `fieldManager`, `fieldValidation`, or a space in `Accept` | Ordinary settings of client-go | Direct. A short timeout is kept, with a 504 |

A core Event with `eventTime`, a patch or an apply of a Lease, and any write by a user that is no node are still forwarded.
The new shapes were compared with kube-apiserver 1.34.3 and 1.37.4. Later `TestDirect` and `TestDirectFollowsTheAPIServers` also passed on 1.31.4, 1.32.3, 1.33.4, 1.35.12 and 1.36.8, and again on 1.37.4, once each.

## Tokens

A question about a made-up node stands for all nodes' rights, but nothing stands for all tokens. The gateway sends a SelfSubjectReview with each, which needs no right of its own.

| An answer counts for | Questions a second, for 15,000 nodes | |
|---|--:|---|
| 10 s, as in an apiserver's own cache | Over 1,500 | As many calls as forwarding every renewal |
| **30 s, asked again after 18** | 750 to 830 | As long as the oldest evidence that the gateway already used |

These are counts, not measurements. So a revoked token can write Events and its own Lease for up to 30 s more.
The table of known tokens had one slot for each hash. Among 15,000, about 200 would share one, and be strangers in turn for good. It now has rows of eight.
A token that has renewed a Lease also passes the gates for nodes' statuses and watches, which only certificates did.

The drill's first run with tokens and a killed gateway then showed an older fault: **55 and 90 of about 2,000 renewals timed out,** in two runs. A stranger's request claims one of the few files that are kept for connections of their own.
A watch kept that claim for its whole life, though it went on a shared connection. So the first thousand watches shut out all other nodes with tokens, renewals and all.
Every unknown token is now tried first, once, on a few connections that stay open. A good one's request then needs neither a file nor a handshake.
The same run then stored every renewal.

One run of 15,000 nodes with tokens, a get before each renewal and 1,000 namespaces stored 34,279 Events a second, with a lease p99 of 49 ms. It took three seconds to reach the full rate, and the quiet namespace's p99 was 3 s.
We guess that is since nodes which had not yet renewed had never been asked about. Any call of a node now prompts the question.

## A real kubelet

We ran kubelet 1.34.3 through a direct gateway, in namespaces of its own, with a mock runtime whose containers exit at once. It registered, became ready, and ran three pods into CrashLoopBackOff.
All 62 of its writes of Events were direct. We then froze the gateway. The kubelet reconnected to its replacement, opened its five watches again, and stayed ready, and every call about a Lease was direct from then on.
That was one run of a minute, by hand. The tests have no runtime.
