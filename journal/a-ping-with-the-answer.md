# A ping with the answer

**Problem.** Callers that wait for their answers had [lost up to a tenth](polling-a-flood.md#load-that-we-did-not-tune-to) to polling. Following their path also showed a whole round trip that is not needed.
After a linearizable get, the client's swap [must wait for a ping](exactly-once-and-settled-writes.md), and the router sent that only once the swap had come.

**Polling** now needs calls that stay open for 24 ms, not 4, unless the router's busy connections bring 60,000 calls a second. So the millisecond is paid only where it is small, or where CPU is the limit.

**The ping** now leaves in the same packet as the get's answer, if a swap has come on that connection since the last get was answered. So a client that only reads is never pinged.
The rule for taking a write is unchanged. If another round of reads begins meanwhile, the swap waits for a second ping, as before.

These are gets and swaps a second from stock clientv3, without and with the early ping. The store and the client had two cores each of a busy machine, and each cell has two runs of under a second.

| Callers; connections | Without | With |
|---|---|---|
| 1; 1 | 751, 565 | 607, 755 |
| 16; 1 | 5,047, 6,315 | 7,247, 4,844 |
| 16; 16 | 3,974, 2,985 | 5,953, 4,002 |
| 128; 2 | 17,455, 14,089 | 21,740, 20,735 |
| 256; 256 | 7,363, 7,527 | 11,233, 9,290 |
| 1,024; 256 | 15,634, 16,307 | 16,689, 17,350 |

The first two rows are within the noise.

A flood may lose by it. Offered 50,000 events a second, two busy cores stored less with the early ping in all six pairs of runs, by 2 to 38%, though runs of one build ranged from 31,000 to 50,000.
So a connection that is polled, or has over 128 calls open, gets none. We did not time that last limit.

## Against 5fccd61

`keyspace up` had six cores of a quiet machine, with TLS. Each cell is one run of 0.4 to 0.8 s: calls a second, and the whole store's µs of CPU for each.

| Callers; connections | 5fccd61 | With both changes |
|---|---|---|
| A get and a swap: 1; 1 | 420; 4,024 | 522; 2,919 |
| 16; 1 | 3,243; 989 | 4,259; 335 |
| 128; 2 | 13,166; 317 | 15,445; 110 |
| 1,024; 4 | 33,998; 142 | 44,916; 52 |
| 1,024; 256 | 23,978; 203 | 46,311; 97 |
| 64; 4, pods of 10 KB | 7,082; 647 | 7,069; 469 |
| 128; 4, events of 10 KB | 10,489; 423 | 9,586; 377 |
| Puts: 1,024; 8 | 106,418; 37 | 109,981; 32 |
| 256; 8, of 64 bytes | 56,251; 43 | 52,805; 42 |
| 8; 2, of 500 KB | 541; 8,580 | 490; 7,980 |

Three rows are 6 to 9% slower, though they take less CPU. In two longer pairs of runs on two busy cores, the events of 10 KB were a third quicker or more, and the other two went once each way.
