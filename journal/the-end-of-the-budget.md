# Who gets the end of the byte budget

## The problem

The first rule went by holdings alone: a tenant might hold 8 times the space that was free below 90%, and the last tenth was for tenants
below the mean. In [a run of 75 minutes](seventy-five-minutes-at-the-budget.md) the quiet tenant lost 46% of its events. With Zipf traffic most
flooding namespaces are below the mean too. They took the last tenth in seconds, and acknowledged bytes cannot be taken back.

## Considered on paper

| Option | Why not |
|---|---|
| Every tenant may grow at an equal share of the budget for each TTL | Floods take that too, so a tenth of the budget lasts a tenth of a TTL |
| Refuse whoever asks faster than that | The share is the budget over the number of tenants. A thousand idle namespaces make it tiny |
| Count only tenants that were lately refused | Two stable states. With none refused the share is the whole budget, and 10,000 equal floods fill it |
| A fixed horizon of an hour in place of the TTL | With a TTL of 40 s every quiet tenant looks like a flood |

## What we built

The leader counts what each tenant asks for, refused puts too, and projects that over the put's TTL. Four times a second it lets tenants in,
the quietest first, while the free space covers what they have yet to add plus an eighth of their claim. No share has to be defined.

It must know what a put really adds. All 6,000 renewals a second are one tenant, and by their size they would be the worst flood of all.
So from 70% of the budget each put costs a lookup. That also fixed a fault that nobody had met: a crowd that filled the lease shard would have
had renewals refused, since their tenant holds more than the mean.

## What the simulation found

Quiet events refused, with floods that would fill the budget ten times in a TTL:

| Estimate of the rate | Ten Zipf floods, a new leader every 20 minutes | 10,000 Zipf floods, room for 42 events each |
|---|---|---|
| Over 1/32 of the TTL, ranked by claim | 3 of 1,944 | Not run |
| The same, ranked mostly by rate | 0 | 2 of 539, and the budget full |
| Over 1/16 | 111 of 1,963 | 0 |
| Over 1/8 | 665 of 1,963 | 0 |
| The greater of 1/32 and 1/4. Kept | 0 | 0 |

A short span finds a flood before it has taken much. But it cannot see a tenant that asks once in a span, and those that ask
are just those whose estimate is low. With room for only 12 or 22 events for each of 10,000 Zipf namespaces, 1 to 2% of quiet events are still
refused. Equal floods pass at 12.

## Mistakes

- The first version refused from 80% on every shard. A lone tenant had been able to reach 90%, and 60,000 nodes are 81% of the node shard's least
  budget, so the first real run could not even load them. Only bulk shards reserve a fifth now.
- Each put was first projected over its own TTL. In `events-full` the flood's events live for seconds and the quiet tenant's for an hour, so beside 10,000
  floods it looked like one, and lost 6%. We blamed noise in the ranking, and tuned that in vain: the simulation had one TTL for all. The plan now looks
  no further ahead than the usual TTL of recent puts.
- Refusing at the routers would be cheaper, but the leader would then see a flood's few probes and take it for a quiet tenant. Not built.
- From 70% of the budget, every put was looked up under the store's lock, to see what it would replace. That held a router's connection to the pace of the writer's steps: 52 s into
  a flood the shard fell from 150,000 a second to 100,000, with its own latency at 10 ms and its window wide open. A create replaces nothing, so it now skips the lookup, and each connection remembers the TTLs of recent leases.
  The price is that a refused tenant's create of a key that exists is told "no space", not that it exists.
