# Lists beside a late router

## The problem

With [marks](gets-by-key.md) a get waits for nobody. A list, a progress request and the get of a resource's prefix must still settle every write, so they waited for the slowest router:
50 ms on a plain shard, and on stripes 0.1 to 3.2 s and then a floor. kube-apiserver 1.38 makes such a read before every GET.

[A read must wait for a write that it covers, or kill it.](bugs/late-write-after-read.md#what-cannot-be-settled) So a router that is *sometimes* late can be shut out while it is, and one that is *always* slow either delays lists or starves.

## Plain shards: brisk recalls

A leader waits for a router for 2 ms and four times the quickest of its last six answers. A router waits as long for a client, until a write of that client has missed a chance. Only waits change, so no answer can be wrong.

## Stripes

| Option | Verdict |
|---|---|
| Raise the floor sooner | It skips entries, which mix routers' writes, and [has fed itself](permits-and-the-floor.md#floors-that-fed-themselves). I designed a floor that waits until the punctual holders' writes have drained. It would still void the late router's write to a slow stripe each time, so I did not build it |
| Recall at every stripe, always or as a hedge | [Built, and too slow](gets-by-key.md#wide-reads-beside-a-sick-apiserver) |
| Mark every key at each stripe | Every healthy write would be overtaken once, and its reservation would hold the next list |
| Name the late holders, and have the stripes shut out those | Needs a router's name across connections |
| **A bar by the permit's age** | Chosen |

The punctual holders have a later permit by the time that only late ones are left. So "no write under an earlier permit" shuts out just the late ones, and nobody needs a name.
The ordering leader answers `HoldersLate` with that permit. The reader has each stripe's leader bar older writes from its queue, and wait for those that it has taken. Then it does the same at the ordering group, which gives the frontier.
Meanwhile it waits as before, in case a stripe is slow or down. `shardapi/permits.go` has the protocol.

**Why it is safe.** The permit was issued after the read began, by a leader whom a quorum confirms in the last step. A write under it had a waiting client after that. Every other write has run, or is refused.
A bar lives in a leader's memory. The next leader was elected after the read began, and routers ping their clients anew for it. A bar therefore cannot be remembered for later reads, which I had wanted to do.

**Cost.** While a router is late, each round of lists takes two more steps and a read of every stripe. Nothing is logged or skipped.

The simulation plays it, and passed 500 seeds each of `TestStriped` and `TestRestriping`. Without the bar, no seed objected until I added a router whose packets stall while it gives a put up. Then seed 63 did.

## Late, or slow?

| Rule | What happened |
|---|---|
| A client's patience grows fourfold with each miss | A client that turns slow took three round trips for a write, and its test allows two. Dropped |
| The quickest of six answers within 1.5 s, and full patience once 64 KiB are overtaken | The measurements below. At 20% loss a router's last answers are often all resent, and a few pods make 64 KiB. So some lists still waited for hundreds of milliseconds |
| Answers over 150 ms count only after 4 s without a quicker one. Full patience only for one write of 32 KiB, or one that has been overtaken ten times | In the product, and timed only on a busy machine. The second part also closes a hole of the first rule: a write that takes longer to send than the brisk wait could starve beside lists |
| Wait for a slow router only when it starves | Not built. A far apiserver's writes would take a second, and so would those of every router in a flood |

## Measured

The machine and method are those of [the gets](gets-by-key.md#on-a-quiet-machine). The load is `sick-apiserver --calls 1.38`, with the drill's wait for its watch taken out of `readCache`.
So the healthy apiserver gets `/registry/pods`, and then swaps. Times are in ms, as median / p99.

| The other | Shard | Before | After, with the first rule |
|---|---|---|---|
| Loses 20% | Plain | 24 / 181, 35 / 313, 28 / 214 | 3.1 / 11, 3.3 / 365, 3.1 / 175 |
| | Four stripes | 156 / 991, 110 / 623, 96 / 1,278 | 5.9 / 533, 6.8 / 844, 6.3 / 590 |
| Is well | Four stripes | 3.9 / 6.6, 4.2 / 8.7, 3.6 / 8.6 | 3.7 / 9.9, 4.0 / 8.1, 4.1 / 9.7 |
| Pauses for 0.1 s in every 0.2, on rigs of 8 cores | Plain | 3.0 / 8.8, 3.0 / 8.3, 2.6 / 5.4 | 3.1 / 11, 2.8 / 7.8, 2.8 / 8.3 |
| | Four stripes | 4.9 / 18, 4.5 / 15, 3.4 / 11 | 4.9 / 43, 3.9 / 18, 3.8 / 14 |

- The median is that of a well cluster on a plain shard, and 2 ms above it on stripes.
- **The sick apiserver pays.** On stripes its own median went from 268 to 428 ms, to 440 to 811. None of its writes failed.
- Pauses had cost little before, since a write is seldom waiting for its ping when one begins. The trial's 48 ms was its busy machine.

The last rule was run only on four cores of a busy machine, with the same loss. The plain shard gave 2.9 / 56, 4.2 / 72 and 3.4 / 152, and four stripes 18 / 371, 18 / 410 and 70 / 676. So **it has not cured the tail on stripes.**

## What stands in the way

- I have not traced what the slowest lists on stripes wait for. Count, at the ordering leader, why each read that waits over 50 ms does.
- A router whose link is always full delays every list by its round trip. That is the limit above, and only starving its writes would end it.
- A router that has acknowledged a permit and then loses its release is found late only at the next permit, up to 20 ms on.
- A router looks at its clients' patience every 5 ms, so a pause costs up to 7 ms and not 2.
- Just after a floor, a list asks each stripe linearizably, and those questions wait for a late router as before.

## The tail on stripes, traced

We logged each phase of a list that took over 25 ms, beside two routers that lost a fifth of their packets. The machine was busy and the cluster had four cores, so only the longest times mean much.

| Cause | Now |
|---|---|
| The sick routers [moved the leaders](bugs/one-routers-losses-moved-the-leader.md) 35 times in 20 s | 3 or 4 times |
| Each list waited for the holders while it barred. The leader kept that read after the router had called it off, and raised a floor for it | A list begins to wait only once its bar has taken 100 ms |

| 100 gets of the prefix and swaps a second, one run each: p99 / longest, ms | Waiting at once | After 100 ms |
|---|--:|--:|
| With the moves | 274 / 542 | 69 / 106 |
| Without | 198 / 449 | 103 / 130 |

The price is 100 ms more for a list when a stripe is down and a router is late at the same time. What remains is by design: a router whose write has been overtaken ten times is waited for, 50 ms or more, for the next second.
