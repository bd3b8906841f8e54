# Quiet watchers beside a feed that a flood has made late

## The problem

A router has one feed for all its watchers of a shard. One watcher of a whole flood makes that feed as large as the flood. Across machines it
fell behind a history of 240 MiB in three runs of four ([the independent check](independent-check.md)), and then every watcher got the compaction
error, even a prompt one of a quiet prefix. Before that, they were all as late as the flood's. In etcd one watcher's lag is its own.

## Options

| Option | Verdict |
|---|---|
| After the loss, ask a replica whether a range changed in the gap | Not built. Compaction forgets deletions, so it is provable only for a single key that exists. A tenant with one event in the gap is still lost, and nobody is less late |
| Keep history while a feed needs it | Not built. One slow router would hold a full shard's memory |
| Take the flood's watchers off the feed | Not built. A feed names at most 32 spans, so a few dozen quiet watches inside the flooded prefix bring the flood back |
| **While the feed is late, also read the quiet ranges by themselves** | Built |

It needed no new state in a watcher. A cursor could already be ahead of the feed, as with a future start, and catch-up already lends a watcher a trail
for exactly its range. The reads only add: a watcher stays parked on the feed until one returns, so a read that fails or hangs costs it nothing.
A replica answers through its index, and does not scan the flood.

## Who is quiet: a wrong first rule

The first rule took the interests that held the least of the router's recent history. The test's flood watcher was then compacted only once in 40 s.
A feed that has lost its place empties that history, so in just the state that matters everyone looked quiet, and the flood was read twice.

Now everyone starts quiet, and the reads themselves judge. A pass that brings 2 MiB keeps only the smallest interests that had an eighth of it.
That holds the extra traffic to about 20 MB/s, also when the flood is 60,000 small watches and no large one.

## Result

`TestQuietWatcherOutlastsAFloodedFeed` gives a real router's connections 10 MB/s each, and a flood of 40. Without the reads it fails within seconds. With them
the quiet watcher's slowest change took 1.1 s, while the flood's watcher was compacted four times. It takes 0.5 to 1 s to notice that the feed is late.
The model test also runs behind a late feed, and passed 300 seeds.

**Left.** A router that can read nothing for as long as the history lasts still loses every watcher, as a cut-off member of etcd does. A progress
request still waits for the feed.

## One large value marks a quiet range as busy

[The independent check](checking-the-relay.md) found that the mark never ends while the feed is late, so a quiet watcher that once got 600 KB falls behind with the flood's, and may be told to list again.
It misses nothing silently. Two tries failed before [the fix](bugs/a-burst-marks-a-quiet-range.md):

| Tried | Result |
|---|---|
| Clear all marks every one or two seconds | At two seconds the watcher was still 2.1 s behind. At one, `TestQuietWatchersOutlastAFloodThatTheFeedCannotFollow` failed: quiet watchers were compacted. Probably the flood's watcher rejoined their read from a revision that had gone |
| Read one marked range by itself twice a second, and unmark it if it has little | That read is a second feed for the flood's watcher, on a link that is already full. The same test failed, because that watcher was no longer compacted |
