# A watch of a striped shard never passed what took over 5 s to fetch

**Found by** an independent test of stripes.

**How it showed.** A range delete of 100 MiB, a `prev_kv` watch and a link of 100 Mbit/s: after 90 s the watch had nothing, and the router had fetched 1 GiB.
A resumed watch on a slow link got no event at all.

**Cause.** A request for changes gave up after 5 s, or when the feed was hurried, and dropped all that had been fetched. The next began from nothing.

**Fix.** It waits for as long as the stripe that it needs is answering. After a failure that the caller will repeat, the reading goes on, and the next request takes it up.

**Test.** `TestChangesThatAreSlowToFetchArrive` in `internal/router/stripes`.

**Cost.** None known.
