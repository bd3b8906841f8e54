# A watcher that begins behind

**Problem.** On separate machines, 32 apiservers watched 18,700 pod writes a second, which are 380 MB/s for each. Three changes to the feed left them 5 to 22 s late.

**Wrong guesses.** We had blamed the feed's round trips, and then its bytes. Both were limits. But a follower's profile then showed the compressor, which feeds no longer use.
A router's counters said that its feed had brought 4.6 GB, and catch-up 0.85. The watcher's lateness fitted the second figure.

**Cause.** The watch took 160 ms to create, and so began 60 MB behind. History was kept only for watchers that had reached the feed, so it was trimmed before this one did. Catch-up gives way first on a link,
and the feed kept the links full with changes that nobody read. Every apiserver begins behind in this way, by as long as its list took.

| Option | Verdict |
|---|---|
| Take the feed back to the watcher | One client would delay all the others. Not built |
| **Keep history for a watcher that is catching up** | Kept. It is enough for a gap of under a second |
| **If history overflows all the same, the feed leaves the range out until a watcher is near** | Kept. That range's catch-up then holds values and is paced as a feed is |

`TestAWatcherThatBeginsBehindJoinsTheFeed` shows both on a fake clock.

**The target is still missed.** In one more run the clients' machines were 80 to 90% busy, with up to 44% of their time withheld. The one with none withheld was 1.8 s late, and the rest 18 s or more.
On one of those the feed was on time, and catch-up brought only about 30 MB/s. That run still paced catch-up as a list. Pacing it as a feed came afterwards, and **has not been measured**.
Catch-up also reads its next megabyte only once the watcher has taken the last, unless the shard is striped. [That was changed next](catching-up-after-a-long-list.md).
