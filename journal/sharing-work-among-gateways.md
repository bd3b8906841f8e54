# Sharing work among gateways

## The problem

Gateways shared connections evenly. In [the fifth run at full size](where-the-time-goes.md#fifth-run-47aa449c), six of twelve had a full link for 58 to 100% of the time, and 5 to 21% of their renewals took over 100 ms.
The other six were full for 11 to 29%, and kept the promise. In the sixth run, the three of twenty that broke it were on hosts that withheld 27 to 42% of their time.

## What it does

Each gateway measures its **strain:** the part of the time in which something waits for its link, or twice the part in which a timer or a socket is over 8 ms late (`balance/strain.go`). It tells the others whether it is at ease.
An overworked one lowers its weight by 15% at a step, and all work out the shares from the weights (`balance/relief.go`). The mover that evens out connections then does the rest, with its pace and its credit.

A balancer that prefers the fewest connections would bring every node straight back. So a gateway with a lowered share gives 404 on `/readyz` while it has that share. The least relieved gateway never does.

| Option | Verdict |
|---|---|
| Go by renewals' times | A slow store would move nodes for nothing. Strain does not see the store or the apiservers |
| A ceiling on connections | One that was learned while 100 nodes were registering would hold when 3,000 had come. A weight has no such memory |
| Stop at a quarter of the share | A starved host is as slow with few nodes. In a trial with two gateways, a fifth of the nodes stayed, and the p99 did not move. It now stops at a twentieth |
| Offer room again a minute after a step | Two gateways near their limits passed up to 4,355 of 2,000 connections to and fro in a simulated hour. With a rest that doubles, and the slower steps below, it is 405 to 567 |

That trial had real processes and 400 nodes, and one gateway was stopped for 150 ms in every 400. Within 70 s it went from 200 connections to 86, the least at the time, with no relist. It is one run, of the first form.

## The first form was too eager

It judged 10 s, took a step after 4 s above 0.55, and needed only one gateway at ease. In a simulation with steady loads it was done in 29 to 56 s.
**At full size (12a5521c, one run) it did harm.** Nine of twenty gateways lowered their shares in the flood, and 185 connections moved each second, which cost about 16 cores of apiservers that were full already.

- Real strain is no steady function of the load. Bursts of fan-out took every gateway between 0.1 and 0.9 within half a minute.
- A full link was a poor sign of harm there. At every gateway, 0.1 to 2% of renewals took over 100 ms, whatever its strain.
- We had not priced a move. It opens 50 watches again, and the one of its pods makes an apiserver look through all pods' changes since its last bookmark.

| | First | Now |
|---|---|---|
| Overworked | Over 0.55 for 10 s, and 4 s more | Over 0.65 for 30 s, and 20 s more |
| Others at ease, below 0.3 | One | Half |
| While arrivals wait at its gate | Went on | It takes no step, and offers no room |
| Steps | One or two in 4 s | One in 20 s |
| The first step back, and the next | 90 s; 30 s | 5 minutes; 1 minute |

In the simulation, with 600 connections at each gateway and two seeds:

| Overworked gateways | All relieved after | Moves, and those needed | In the next 21 minutes |
|---|--:|--:|--:|
| One of two | 142 s | 236; 240 | 257 to 360 |
| Three of twenty | 178 s | 898; 855 | 301 |
| Six of twelve | 176 to 192 s | 1,432 to 1,447; 1,188 | 1,182 to 1,206 |
| All, none, or strains that wander from 0.1 to 0.7 | | 0 | |

**So it is for a host that stays bad, and does little within a flood of two minutes.** That it keeps the lease promise at full size has not been shown.

## Moves that had nothing to do with strain

The same run had sent 57,000 connections away before its flood began. Two gateways had come out of registration a third short, and the drill's balancer got no news until the first case, so it dealt connections out in turn.
So about one move in ten reached those two, and the rest earned credit all the same. The drill now feeds its balancer while pods start. Behind a real round-robin balancer the same would happen, until each gateway had sent away as many as it holds.
