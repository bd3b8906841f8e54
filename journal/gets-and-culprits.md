# Gets take turns, and the operator can name and cap a user

This continues [lists-by-cost.md](lists-by-cost.md).

## Gets

The last gate narrows only when forwarded Leases are slow. With direct writes there are none, so a service account on every node could have any number of gets at the apiservers.
Gets by any but a node now pass the gate of lists, in a pool of their own for each resource. A user has 32 under way for each apiserver, one of its pods 16, and fewer if the objects are large.

| Choice | Why |
|---|---|
| A get's shape is its user and resource, not its path | Paths would fill the table of costs and push the lists' out. With the user in it, one user's 1 MiB ConfigMaps do not slow another's |
| Only bytes count, and not time | A get's time is mostly the store's. A slow shard would have cut every user to four |
| A pool apart from lists | Otherwise a controller's one large list would hold up its own gets |
| Nodes are left out | All nodes are one user here, and each pod's status waits for a get. The gates of statuses and Nodes pace those |
| Logs, proxies and health checks are left out | They last, or a load balancer judges by them |

I first let a get take its turn after its seat at the last gate, as a list does, and give the seat up while it waited. Gets that then went on had no seat, so that gate saw a calm and never narrowed.
`TestOtherCallsWaitInTurn` failed in half of 20 runs. A get now takes its turn first.

600 agents got one namespace with no pause. The builds ran in turn on 32 quiet cores, and the two apiservers shared four.

```sh
keyspace-gateway drill --apiservers 2 --gateways 2 --direct events,leases --nodes 600 --pods 1 --renew-every 2s --store-cpus 0-5 --apiserver-cpus 6-9 \
  --gateway-cpus 10-15 --controller-cpus 16-17 --agents-read /api/v1/namespaces/default --agents-pause 0 --case agents:10s,small-gateway:10s
```

| | b3263e05 | 2ba049b8 |
|---|---|---|
| An administrator through the gateway, median, ms | 111; 99; 104 | 28; 31; 28 |
| The slowest of its 49 calls, ms | 342; 326; 381 | 161; **477**; 262 |
| Healthy pods' statuses, median, ms | 76; 58; 106 | 33; 34; 40 |
| Their p99, ms | 346; 295; 401 | 158; 159; 356 |
| Lease p99, ms | 54; 45; 47 | 45; 53; 58 |
| Gets that the agents got | 45,441; 48,170; 49,144 | 42,236; 36,850; 38,980 |
| The store's cores | 2.2; 1.9; 2.0 | 2.7; 2.7; 2.6 |
| Nodes' watches that broke | 0; 0; 0 | 0; 0; 0 |

The apiservers used 4.0 of their four cores in every run, which is about 1 ms for each get. So the gate moves the queue from them to the gateway, and costs the agents a sixth of their rate.
The lease p99 misses its aim of 25 ms in both builds, with no renewal forwarded, and I did not find where that time goes. The host withheld more time from the newer build's runs: 5 to 11 s of the cores' time, against 0.6 to 1.6.

The first test of this failed once in CI, as if turns leaked. When callers leave one by one, each freed turn goes to a request that is canceled next. After 100 such resets on a connection, a request keeps its turn until its answer begins, as it should: the apiserver still works on it.
The mock never answered. With callers that left 3 ms apart, exactly 32 + 100 requests reached it each time, and all turns came back once it answered.

## The bound at each apiserver

Each gateway had its share of wide reads, and sent them where it owed fewest answers. So two could choose the same apiserver. The gateways now order themselves by their Leases' names and the healthiest apiservers by address, and each sends wide reads only to its own.
With seven apiservers and three gateways one apiserver gets none. With more gateways than apiservers, each still has one whole share. Narrow reads go anywhere, so that a frozen apiserver is left at once.

## top and cap

| Option | Verdict |
|---|---|
| Labels on the metrics | Users' text, with no bound |
| The plain port of the metrics | Anybody could set a cap |
| Caps in the gateways' Leases, or rights by a SubjectAccessReview | Both need the apiservers, whose trouble is the reason for the cap |
| Caps in the store | Works only with `--direct` |
| **The gateway's own TLS port, by certificate alone** | Chosen. It takes `system:masters` and the gateway's own user, whose kubeconfig is on each gateway's machine |

The price is that the operator lists the gateways, and that one which restarts forgets its caps. Cost is the time from sending a request to the head of its answer, so it shows as how many requests the apiservers hold.

## Left

- A get that waits holds 260 KiB of room. One user can have 512 waiting for each resource, so a flood over ten resources can take 1.3 GB.
- The bound is for each resource, and on requests under way, not on their rate. A user that floods still keeps an apiserver's cores busy, until it is capped. [Gets have since been given a rate.](storms-of-every-shape.md#a-rate-for-gets)
- Writes by others than nodes take no turn by cost.
