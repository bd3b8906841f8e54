# Catching up after a long list

## The problem

[At full size](the-largest-cluster.md), an apiserver lists 2.4 million pods, and must then catch up on 18,700 writes for each second that the list took.
We rebuilt one slice: three stripes, one router with TLS, and one client. It lists 68,700 pods of 10 KB, and replays 150,000 writes to 18,700 of them. The build was told that its loopback was a link with many feeds.

Catch-up made 23,000 to 35,000 changes a second, and took 6.4 KB of the link for each. At that size, 32 apiservers need 3.8 GB/s only to keep pace, and nine machines sent 3.4. **They could never have caught up.**

| Cause | Change |
|---|---|
| Catch-up held values only for a range that the feed had left, and only while all its watchers were at one place | Any heavy catch-up becomes a *chase*, with a goroutine and held values of its own. A hub has four |
| It read a megabyte only once the watcher had taken the last | A chase is two pages ahead. Its pages grow to 8 MB while the watcher waits and a read takes under 40 ms |
| Replicas kept edits for 32,768 changes, which is 5 s of a stripe | They keep them in a tenth of the history's size, up to 512 MiB, in blocks with one pointer each |
| The router read a page of a list, then sent it, then waited for the next call | It reads the next page meanwhile, once two calls in a row have come as foreseen |
| The drill had a window of 1 MB for a page of 100, and copied each into new memory | It has a stock client's window, and one buffer |

## What each gains

The store had 16 cores of a quiet machine, and the client 8. Each cell has all the runs.

| | 15a67c4c | Now |
|---|---|---|
| Catch-up, thousands of changes a second | 23, 35, 35 | 40, 36, 43 |
| Bytes on the link for each | 6,394 | 812, 812, 961 |
| The router's µs for each | 91, 73, 71 | 59, 60, 53 |
| The replicas' µs for each | 90, 19, 17 | 48, 73, 16 |
| Lists in pages of 10,000, thousands of pods a second | 24, 35, 29 | 47, 56, 57 |
| In pages of 500 | 22 | 47, 47 |

The replicas' dear runs now are those in which one of them makes the edits, which later routers share. The first run of each build also overlapped the end of the fill.
On four busy cores we took the lists' changes apart. The drill's alone went from 25,000 to 41,000 a second, and early pages then gave 38,000 and 49,000. In pages of 500 that was 26,000, 32,000, and then 46,000 and 44,000.
There, six watchers that began the same replay 1.5 s apart got about 3,000 changes a second each before, since they took each other's tails, and now get 14,000 to 17,000.

## What was not kept

| Option | Verdict |
|---|---|
| Late feeds make their own edits, with nothing kept | About 26 µs each, or 33 cores for 32 apiservers. Not built |
| The old ring of edits, made longer | 650 bytes and three pointers for each change. Not built |
| Pages that grow whenever the watcher waits | On a slow link a page then took 400 ms, which a test noticed. Hence the 40 ms |
| Reading every list's next page early | A client that takes routers in turn would have each page read twice. Not built |
| Decoding literals through unchecked pointers | 5.4 µs a pod against 5.2. Each lookup waits for the last, and the stored form has only two streams |

## What is left

Catch-up is now about twice the live rate. One goroutine encrypts and writes a client's socket, at about 20 µs for an event of 20 KB, so 50,000 a second is that connection's limit.
A storm of lists is bound by the stores' links: 32 of them are 256 GB packed, and a follower sent 375 MB/s. Only more machines for pods shorten that.
