# Routers beside the gateways

**Problem.** A gateway spread its direct writes over every router of the shard, and the manual puts those on the apiservers' machines. So a renewal that needs no apiserver still needed a core beside one.
[At full size](where-the-time-goes.md), some task on those machines was waiting for a core 46% of the time. Each gateway also had 32 connections for its 10,000 Events a second, so few calls shared a packet: it sent nearly six packets for each Event.

| Option | For | Against |
|---|---|---|
| Raise the routers' priority over the apiserver's | No new process | It needs root, and does nothing for the packets or the extra round trip |
| Give the lanes machines of their own | It can be done today | A lost machine stalls every apiserver's calls for 10 s, and the round trip stays |
| Make the gateway a router | No socket between them at all | The gateway would need a peer's certificate, the catalog and the supervisor's fencing. It is a redesign |
| **Routers on the gateway's machine, which it prefers** | The store already places two of each lane on a machine marked `apiserver: true`. A router and its gateway fail together | One more step of the setup. More routers write, so stripes pace them further apart |

The gateway needs no flag: a connection whose two ends have the same address is local. It turns to other machines once the better local router has been silent for 100 ms.
The 20 ms that it uses between routers would have sent half of a flood away, since a wide bulk shard commits only every 40 ms.

**Its gain by itself,** in [one run of each](where-the-time-goes.md#events-alone-98e26836) with 60,000 nodes: a renewal's mean at the gateway fell from 34 to 18 ms, and the gateway sent a third fewer bytes.
The p99 did not fall, since it came from gateways whose hosts withheld their cores. The other run had only eight routers for each lane, on apiservers' machines that were a quarter idle.
