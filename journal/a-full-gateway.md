# A gateway that is full

## The problem

1,000 nodes with 50 watches each were put on one gateway of 3 GiB. With 0.8 GB resident it refused everything but Leases, so no pod could start, and `/readyz` passed.
There were three causes:

- Each request took room for the most that it could ever hold. For a watch that is its 64 KiB window of unread events, which it nearly never holds.
- Watches, lists and short requests shared one room, so what lasts could shut out what does not.
- Nothing told the operator, or the load balancer.

## What a watch costs

A heap profile of 1,000 idle watches with a kubelet's headers, counting only what the gateway's code allocates, gave **2.2 KB** each. The 9 KB that had been measured from outside is that and the collector's slack.
A watch counted as 70 KB, or 100 through net/http.

| Option | A watch counts as | Verdict |
|---|--:|---|
| A smaller window, such as 16 KiB | 21 KB | Still ten times too much, and an EndpointSlice of 13 KB would nearly fill it |
| Open the window only as room is granted | 9 KB, with 4 KiB open | Never ends a watch, but each large event pays round trips to the apiserver |
| **Take the window's room only while the caller is behind** | **4.9 KB** | Chosen. With no room left, the watch is cut short and ended cleanly. client-go drops the partial event, and resumes |

`TestAWatchCountsAsWhatItCosts` repeats the profile, and fails if the count is below the cost or over three times it. Its first form subtracted two totals, and got −63 KB when earlier tests' memory was freed in between.

## Parts of the room

Open watches get a half, unread events and waiting lists a sixteenth each, and lists' answers an eighth. So an eighth is always left for short requests, and the last for Leases.

A list used to take its 512 KiB window while it still waited at a gate, so 4,000 waiting lists filled a gateway of 3 GiB. It now takes that when it is sent.
I first meant to do so for every request. But then those that wait can fill the room which the seated ones need, and nothing finishes. That is why waiting lists and answers have separate parts, and why other requests still take all at once.

A node's GET or request for a token took 260 KiB from its arrival, nearly all for an answer that had not begun. 400 of them at a slow apiserver filled a gateway of 64 MiB, and Events got 429.
Such a call now takes about 5 KiB, and its answer's window only while the gateway holds some of that, as a watch does. With no room for that, its stream is reset. A 429 would be untrue of a write that was applied.
A smaller window would have needed connections of its own, and a Secret of 1 MiB would have paid round trips.

## Sending nodes away

A kubelet keeps its connection while it works. After a graceful restart, one gateway had no connection and the other 2,050.

| Option | Verdict |
|---|---|
| End connections at random, as kube-apiserver's `--goaway-chance` does | Getting within a fifth in a minute needs 1.6 turnovers a minute, for ever. At 3 million watches that is 80,000 reopened a second |
| Fail `/readyz` whenever a gateway is nearly full | If all are, the load balancer has none left, and renewals fail. It also moves nobody after a restart |
| Tell loads through the store | Works only with `--direct` |
| Name the other gateways in a flag | One more list to keep true |
| **A Lease for each gateway in `kube-public`** | Chosen. One list and one update each 2 s. The gateway's role could already write there |

All gateways work out the same shares: equal, but no more than fills one to 80%. `/readyz` fails only past 90%, and only while the others have room, so one always passes.

The gateway cannot choose where a caller goes. If nodes have only its own address, all come back. So each move costs a credit, and a caller that stays away for 3.5 s earns eight.
I first thought of earning by the emptier gateway's growth, but that news is two rounds late. I also first kept one departure for each account, which would have left all kube-proxies that share a certificate where they were.

On a simulated clock, the worst of ten seeds, with one gateway empty:

| Load balancer | Gateways × connections | Within a fifth after | Moves for each that was needed |
|---|---|--:|--:|
| Fewest connections | 2 × 2,000 | 18 s | 1.00 |
| Fewest connections | 12 × 5,000 | 17 s | 1.00 |
| Random | 2 × 2,000 | 35 s | 2.00 |
| None: all come back | 640 and 0 | Never | 190 moves in the first hour, and 20 in the second |

With a random balancer and N gateways, only one move in N reaches the empty one, so the manual asks for the fewest connections.

## Apiservers

New watches go to the apiserver with the fewest. An unanswered one weighs as 64 open ones, so a frozen apiserver is still left at once.
For five minutes after an apiserver has become ready, the gateway also ends watches at the others. It ends one only just after it has brought an event or a bookmark: in a flood of pods an apiserver's history covers seconds, and an older version would mean a list.

A restarted apiserver knows no version from before its start, and says so in a watch's first event. The gateway holds that event back, and asks one other apiserver.

A watch that ends within a second, with no event, also makes an informer list. The gateway no longer ends one by choice before 1.5 s.

## Left

Gateways also even out at once when other clients' connections come unevenly, which ends some nodes' watches for little gain.
