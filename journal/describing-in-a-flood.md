# Describing an object in a flood

## The problem

`kubectl describe` lists a namespace's Events with a selector for one object. Events have no watch cache and no index, so an apiserver decodes them all. Beside 300,000 that took 5 s of its CPU, just when an operator needs it.

## Options

| Option | Verdict |
|---|---|
| Read only the names that begin with the object's | Wrong. client-go names Events so, but other writers need not |
| An index in the gateway | Not built. Each gateway would watch and decode the whole flood, for a call that a person makes now and then |
| An index or a filter in the replicas | Not built. The store would have to know Kubernetes' encoding, or gain a call that etcd lacks. It would spare the network, so it is the next step if this is too slow |
| The gateway scans, and answers | Not built. It would have to authorize, audit, and word lists and tables |
| **The gateway scans, and narrows the request** | Chosen |

The gateway streams the namespace at one revision, and decodes only values whose bytes hold the name and the UID. It then forwards the caller's own list, with a token that continues at the first match, and a limit of the number of matches.
The apiserver reads just those. Its answer has a token for a next page, which the gateway remembers to be empty, and moves to the namespace's end.

We first planned a page for each run of neighbouring matches. A client that sets a limit and ignores the token would then have missed Events. With one span, each page holds what an apiserver's would, and only scattered names stay slow.

## What it gains

224,637 Events in one namespace, with the store and the apiserver on two cores of a busy machine, and no flood under way:

| | At the apiserver | Through the gateway |
|---|--:|--:|
| `kubectl describe` of an object with no Events, twice | 2.8 and 2.6 s | 0.39 and 0.44 s |
| `kubectl get events` with a selector for one pod, once | 2.4 s | 0.37 s |

The time still grows with the namespace, since every value crosses the network once. A list with no limit, or through a gateway that does not write Events directly, is as slow as before.
`TestDirect` compares 60 generated lists page by page.
