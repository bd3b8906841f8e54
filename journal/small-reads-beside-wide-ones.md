# Small reads beside wide ones

**Problem.** CoreDNS 1.8.4 served 3,300 records from the store. While 400 callers asked for a wildcard, each of which reads all the records, a lookup of one name took 1 to 2 s.
It reads a prefix for every name, so to the router both are lists, of one flow and on one connection.

A lookup waited in three lines:

1. **For a page's turn.** A flow has 16 pages under way, and its other lists wait in order of arrival.
2. **For the connection's window.** While that is closed, a small reply joins the ring of large ones, and waits for 16 KB of each: 6.4 MB for 400.
3. **In the client's own socket.** `ss` showed 1 to 8 MB unread there, since CoreDNS decodes more slowly than the router sends. We found this last.

| Option | Verdict |
|---|---|
| Guess from the request | A prefix says nothing of how many keys it has |
| Try every list as a small read first | Each wide page would pay one more linearizable read, even on an idle router. Not built |
| **Do so only for a list that would wait** | Built. The shard prices the range from its count and 32 samples, and declines it above 64 KiB. The tries have turns of their own, so a storm of lists takes none from gets |
| Put a reply of one frame at the front of the ring | A stream of small replies would starve the large ones |
| **A second ring for such replies, with half the bytes** | Built |
| Use only a part of the client's HTTP/2 window | grpc-go gives it back a quarter at a time, which is 4 MB, and stops growing it if it is not filled. Not built |
| **Follow large replies with pings, and stay within 1 MiB of the last that was answered** | Built, for connections with 16 calls open or more. A distant client gets what 1 GiB a second makes in its round trip |

These are medians of one run each. The store, CoreDNS and the callers shared five cores of a machine whose host withheld up to half its time.

| | One name, ms | The wildcard, ms | Wildcards answered |
|---|--:|--:|--:|
| Before | 1,529 | 2,207 | 2,648 |
| The second ring alone | 1,897 | 2,511 | 2,406 |
| That and the tries | 279 | 3,122 | 1,955 |
| etcd 3.7.4 | 47 | 4,936 | 845 |

Later the machine was calm, and each row had the same cores for 15 s. A second CoreDNS, with its own connections, and a name that needs no store tell the lines apart.

| | One name, ms | At a second CoreDNS | With no store | Wildcards answered |
|---|---|--:|--:|---|
| Before | 315, 361 | 243 | 7 | 14,904, 14,639 |
| The ring and the tries | 145, 129 | 10 | 10 | 13,144, 13,686 |
| **And the pings** | **29** | | | 14,391 |
| etcd 3.7.4 | 5 | | | 3,885 |

A first form, with a ping after every write, took 36 ms. etcd's lookups are quicker because it sends a quarter as much, which leaves CoreDNS idle.

**A wrong guess.** Our first test had clientv3 of today as the caller, and passed before any fix, at 157 ms against 3.3 s. There the client was the slower end, so no list waited at the router.
The ring alone gained nothing with CoreDNS, since the first line hid it. `TestSmallReplyWaitsForNoRoundOfManyLargeOnes` shows it by bytes.

**A mistake.** At first the lease shard had tries too, four at a time. `TestACrowdOfListsMeetsFaults` then failed in two runs of three: its 3,000 lists mostly ran out of time in the line for tries, so none was refused, where 1,800 to 3,300 had been.
They waited in one more line, and put one more linearizable read each on the shard that must be spared. So a critical shard now has no tries, and its narrow lists still wait behind the wide ones of their flow.

A replica of the last release does not decline, and answers the try with a page. The router drops that and reads the list in turn, so during an upgrade a crowd of lists reads its first pages twice.

## The slowest lookups

On eight quiet cores the median lookup took 23, 24 and 23 ms, but the p99 was 75, 74 and 67. A CoreDNS that has 400 replies to decode reads the megabyte in its socket slowly, and a lookup is two calls.
So we varied the lead, on four cores of a busy machine. Each row is one run of 15 s, and times are the median and p99 in ms.

| Lead | One name | With no store | At a second CoreDNS | Wildcards answered |
|---|---|---|---|--:|
| 1 MiB, twice | 33 / 102; 46 / 137 | 3 / 32; 5 / 62 | 11 / 36; 12 / 38 | 13,223; 9,704 |
| 256 KiB | 23 / 72 | 1 / 18 | 16 / 57 | 8,890 |
| 128 KiB | 13 / 47 | 1 / 12 | 9 / 40 | 8,573 |
| **128 KiB while eight large replies wait** | 13 / 43 | 1 / 12 | 9 / 39 | 8,420 |

The lookups then take what they take on a connection of their own. The price is up to a third of the wildcards, which are still twice etcd's.
A short lead for every crowded connection would slow a busy apiserver's one long list to 128 KiB for each ping that it answers. Such a list has one large reply waiting, and keeps its megabyte.
