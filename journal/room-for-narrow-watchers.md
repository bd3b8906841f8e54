# Room for narrow watchers on a full link

**Problem.** On [the rig](the-rig.md) with `--layout both`, the watchers of one node's pods were 5 to 7 s late, where 640632b had them under 0.1 s, and pod writes had a p99 of 140 ms.

**The first guess was wrong.** We took it that they shared a connection with the watchers of all pods. They do not: the drill runs those in another process, and within a connection streams take turns.
The cause was [the pacer](keeping-the-network-queue-short.md). The flood and its feed fill one client's link by themselves, and keep a queue of over 2 ms there. So every client socket sank to its floor of 2 MB/s,
whatever it carried, and a socket of narrow watchers needs about 4. At half size a socket needs 2, which hid most of it (136 ms). `--connections 4` brings it back.

| Option | Verdict |
|---|---|
| A floor of 16 MB/s for the pod routers, as in 640632b | Measured before: each watcher of all pods then takes 16 MB/s, still falls behind, and costs the flood a quarter |
| Tolerate a queue in inverse proportion to a socket's rate | Not built. It gives equal shares, so those who cannot keep up anyway get as much as those who can. It also changes every socket's loop |
| Judge by the size of a write | A slowed socket's writes are all large |
| Judge by whether a stream has more to send | clientv3 puts all of a client's watches on one stream, which is always behind once it is slowed |
| **Count the bytes that bring a watcher up to date, and small replies. The floor rises by 1.5 times their rate, to at most 16 MB/s** | Chosen. No new loop: the floor was a constant and is now a sum. A narrow watcher counts however late it is, so a socket that has been cut climbs back |

A slowed socket is also given only 8 ms of bytes at a time. At 2 MB/s a write of 128 KiB had stood 64 ms ahead of a reply. That was not measured apart.

Half size, `--connections 4`, 7 or 8 s, on a machine that others were using. Each figure is a p99 in ms, of one run.

| | Pod write | Narrow delivery | Events delivered, thousands/s |
|---|---|---|---|
| bf0414c | 152, 138, 151 | 3,998, 2,277, 3,310 | 57, 64, 59 |
| With the rising floor | 48, 52, 59, 36, 59 | 56, 64, 73, 41, 63 | 58, 49, 54, 64, 56 |
| 640632b | 295 | 741 | 18 |
| With the wide watchers moved onto the narrow ones' connections: bf0414c; now | 109; 104 | 1,802; 134 | 58; 48 |

**What it costs.** The link is still oversubscribed, so what the narrow watchers gain the event feed loses: about 4,000 events/s at half size, within a wide spread. Pods outrank events, so that is the right loser.
A reply that shares a connection with a watcher of all pods still takes about 100 ms at the p99. The 64 KiB that may wait unsent in the socket is the next thing to try.
