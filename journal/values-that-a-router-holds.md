
## Edits again, the other way round

On separate machines, pod watches were then still 16 to 18 s late. Two limits had been hidden behind the first.

- A stripe's feed has one read under way, which was of 2 MB once unpacked: 100 changes of pods. At round trips of 10 to 30 ms that brought 11,000 of 18,700 a second. With 10 MB, watches were 6 to 10 s late.
- The rest was bytes. 18,700 packed pods of 3.3 KB to 32 routers are 2 GB/s, and a machine sent about 300 MB/s.

So a **new** value now travels as edits to the previous one, which the router holds. A replica makes them once, in a ring of 32,768 changes, and only while it feeds four routers or more on other machines.
Feeds that are in step would all wait for the first. So each goes over its page twice: it makes the edits that no other has begun, and then collects them all.

The router could hold each value plain, but 256 MB would then last 1.4 s. It holds the last whole value, packed, with the edits since, and every twelfth version comes whole.
That value's dictionary may have been trimmed meanwhile, so edits carry a checksum of their result.

With eight routers and 400 writes a second of the pod job on a small rig, the feeds took 63 MB against 128, including the seconds before the shard had a dictionary. The routers' CPU did not change beyond the noise.

On separate machines edits alone changed nothing, because [the watchers were not on the feed](a-watcher-that-begins-behind.md). We estimate from that run's counters that feeds sent 8% of their events' plain size, where held values alone would give 16%.
