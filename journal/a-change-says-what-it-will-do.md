# Changes that cannot cause an outage unawares

**Problem.** Tried as an operator would, with five machines and real apiservers, three commands caused outages while status said healthy: a budget of 100 GiB on 4 GiB
machines, two moves that took both lease routers from their clients, and a rolling restart onto a build with another protocol.

## The upgrade

| Option | Verdict |
|---|---|
| Speak both protocols for a release | No pause, but every change of the data path would have to be built twice |
| Restart machine by machine | The first machine is cut off, the second takes the quorum with it, and routers are wrong for one side or the other throughout |
| One group of shards and routers after another | Unified routers join every shard into one group |
| **Everything at once, critical shards first** | Chosen |

The old supervisors restart one process at a time, so the order matters. Routers go before their shards: a router whose shard has gone waits 3 s for its calls.
One bulk follower goes first of all, to show that the new build can open the data while nothing is yet at stake.

A process asks the installed program for its protocol by running it. Processes of 640632b cannot, so for them the command assumes that it is itself what was
installed, and the first follower checks that.

From 640632b, three machines on loopback, the longest gap in one client's lease writes was 1.0 s with 10 clients and 1.1 s with 200 (1.5 s through the unified port), on a machine with a load of 70.
Under the full-size drill, with 30,000 events/s, the first order missed the 5 s: under `keyspace up` leases were out for 5.2 s. The small test had hidden that a router
with 60,000 watchers takes 1.2 to 1.8 s to stop, where a replica takes 0.1 s, and the one supervisor stopped four in a row, the leases' own first. Those now go last, and the same run paused leases for about 2.2 s, with 257 renewals failed. On three TLS machines
renewals then waited 1.6 s at the 99th percentile, 1,071 of 192,000 failed, and no node died.

No acknowledged write was lost or doubled, and no watch had a gap. The suite's own test builds today's source with the protocol number lowered, so it needs no old program.

## Who uses an endpoint

Counting in the router was the obvious place. The supervisor reads the kernel's table instead: it costs the request path nothing, and is right for a router that hangs.

The first rule was "a client machine that is connected to no endpoint that stays". One `etcdctl` or one restarted apiserver on that machine would have hidden all the others. So it compares counts:
etcd's client keeps exactly one connection to each endpoint.

Names that survive a move need the port to survive too, so a lane's `port` is kept free on every machine. Having Keyspace move an address or write DNS was left out: every site does that differently.

## Budgets

Restarting a replica whose share had shrunk by a tenth, and never one whose share had grown, is how a corrected file left pods at 32 MiB. The share is now read at each use.
That made a split shrink its old shard's budget while it still held the keys, so a shard that is copying does not count against its neighbours.

`plan` may run on a laptop, so where it has to guess a machine's size it only warns, and `--check` fails. `apply` asks the machines. `host` never refuses: a machine must be able to come back.

## Stripes on added machines

Evening out stripes at every `apply` would undo an operator's `move-replica`. Only a machine with no replica at all is filled, from the fullest machines, and leaders go with the replicas that even them out.
