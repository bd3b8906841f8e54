# Gateways moved nodes for nothing

## A crowd that comes evenly

When an agent on each of 400 nodes connected, 124 to 460 of the nodes' watches ended. I expected the agents' connections to have come unevenly, and meant to balance nodes and other callers apart.
But in the balancer's model, a crowd that came perfectly evenly also moved 24 to 142 callers. Each gateway compared its own newest count with the others' of up to 2 s before, so each took itself for the fullest.
New connections are left alone for 8 s, so exactly the nodes were sent away.

A gateway now uses the lesser of its last two counts. The model moves nobody, and a restarted gateway has its share 2 to 3 s later than before.
In one run each of `--nodes 200 --pods 1 --case agents:20s`, on four busy cores, 90 watches broke before and none after.

## Callers that go round

In a run with 60,000 nodes, one gateway sent 10,266 connections away while it held about 7,800. A caller that stays away earns the credit to send eight more, whether or not it reached the emptier gateway.
In the model, with a load balancer that lacks one of four gateways, the other three made 110,973 moves in an hour among 1,920 callers.

Credit now stops once a gateway has sent as many away as it has held, until the gateways are even or one joins. That hour has 2,251 moves, and the other cases of the model are unchanged.
Whether this was the cause in the large run is not known: its load balancer had no readings at the time.

## A gateway that listened too soon

When all nodes moved to one restarted gateway, the lease p99 was about 1 s, with no renewal forwarded. The gateway opened its port first, and then asked the apiservers and the store what it needed. Its log showed 0.4 s for that when calm, and 1.4 s while nodes moved.
A node that dialled it meanwhile waited in the listener's queue, where a refusal would have sent it to another gateway at once. It now listens last.

I took that for the cause, and it is not the main one. With 600 nodes on 32 quiet cores, three runs each, in the drill of [gets-and-culprits.md](../gets-and-culprits.md):

| | b3263e05 | 2ba049b8 |
|---|---|---|
| Lease p99, ms | 350; 309; 369 | 362; 187; 377 |
| Slowest, ms | 1,589; 905; 1,343 | 1,204; 831; 1,294 |
| Relists | 281; 115; 177 | 133; **1,806**; 190 |

The case kills both gateways in turn, so every node dials anew, once for each of its requests. The gauge caught 2,714 connections for 1,200 callers in one run, and 513 for 200 in another.
So the rest is probably the storm of handshakes in [gateway-faults.md](../gateway-faults.md). No profile confirms that.
The 1,806 relists are not explained. A watch that the second kill ends within a second of its resumption would list again.
