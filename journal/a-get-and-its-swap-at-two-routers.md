# A get and its swap at two routers

**Problem.** With 32 routers, a get and swap took 0.2 to 0.7 ms longer than on etcd, with or without loss. We took that for the router's two hops.
Then the new times by stage showed a write taking 1.46 ms at its router and 0.67 at the leader, where a whole get took 0.5. And the leader had counted only one round trip in 2,582 writes.

**Cause.** Every swap crossed the network twice. A [get leaves a mark](gets-by-key.md), and only the router that made it hears the stamp. clientv3 takes its endpoints in turn, so the swap came to another router, was overtaken, and was sent again after a ping.
An apiserver has two routers, so that was the usual case. The drill's own client keeps to one connection, and the test of this used one endpoint.

| Option | Verdict |
|---|---|
| The leader tells the stamp to all routers of that machine | A packet to each for every get, and each must then ping all its clients. Not built |
| The other router works out a stamp from the leader's clock | Safety would rest on clocks. A paused leader's clock falls behind the estimate |
| Marks and writes carry the machine's own clock | A new field, and two marks for each key. Not built |
| The leader keeps the overtaken write, and waits for the proof | Saves the bytes, and not the round trip |
| **The routers of a machine share the stamps of the keys just read, in one page of memory** | Built. Nothing changes on the network or at the leader |

**Why it is safe.** The leader's check is as before. A write may carry a stamp if its router had heard that before the probe left which its client answered. The router now also hears stamps from memory,
and takes the time after it has read one. So: the get began < the mark < the first router heard the stamp < the second read it < the ping left.
It must never take another leader's stamp for this one's. A note therefore has a checksum over cluster, group, history, term and stamp, which also shows up one that is half written.

A swap still waits for a ping, but that stays on the machine. A client more than 50 ms away goes the old way, and so do gets in batches of over 2 KiB of keys, which would only overwrite each other's notes.

These are one run each, on four cores of a busy machine.

| | Before | After |
|---|--:|--:|
| 32 routers, 300 calls a second: a swap at its router, ms | 1.46 | 1.06 |
| Of about 3,500 swaps there, overtaken | Nearly all | 2 |
| Stock clients: pod writes overtaken, with 100 a second for 6 s | 657 | 65 |
| Events overtaken, of 36,000 | 4,426 | 2,239 |

Between machines it saves a whole round trip, and the second copy of the value. The Events that remain were not traced. Some are in large batches.

**Tests.** `TestASwapIsNotOvertakenByItsOwnGet` now uses both routers. `TestTheRevisionOfAReadSettlesTheKeysThatItCovers` gives up a put at one router and reads at the other, so its gets now take this way, and its conflicts still reach the leader's check.
The simulation's routers share no stamps.
