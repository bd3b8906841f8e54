# One late apiserver silences every served watch

**Found by** an independent tester. It may be part of the 13,984 watches that a full-size run ended with, which is not shown.

**How it showed.** One apiserver's cache fell behind, and the other restarted. 20 of 20 new watches then stayed open for 80 s with no change, beside an apiserver that had 1,600.
It still showed after [the first attempt](../an-apiserver-that-lags.md), which tests an apiserver's cache by a consistent read.

**Cause.** That test said nothing of the feed itself, and a feed that failed it only withheld bookmarks. It still took over every watch, however far ahead, and from any apiserver.
It could not leave the late apiserver, since no other had the history for its log. A new feed, which replays an apiserver's history, took such watches too.

**Fix** (`served/proof.go`). Each round reads the store's version, through another apiserver if its own cannot give that. The feed is current only once its log has come there.

| The feed | What follows |
|---|---|
| Is new, was interrupted, or its apiserver failed the read | It takes only watches that are not ahead of it |
| Has missed the store's version for 7 s | It takes none, and counts as broken |
| For 20 s, and another apiserver calls its version too old | It gives the log up. Watches of unchanged objects go on |
| For 40 s | Its watches end |

Callers of the old log would resume at the late apiserver, which alone accepts their version. They get 410. Shared lists also avoid an apiserver that has failed.
Only a bookmark moves a quiet log, and one comes in each round, so a round now lasts 10 s and not 30. A feed also resumes among one version's deletions as [a relayed watch does](a-resumed-watch-loses-deletions.md).

| Option | Verdict |
|---|---|
| Take no watch over while in doubt | When all caches lag, millions of reopening watches would stay at the apiservers, which are no more current |
| Give the log up at the first miss | In a rolling restart the remaining apiserver is loaded and briefly late. Every node would list again |
| Time since the log last reached the store's version | After a freeze that is long, and all watches would end just as the apiservers return. So only rounds count in which the version could be read |
| Demand the bookmark everywhere | An apiserver with no watch cache sends none. Its watch is the store's own, so a whole round there passes |

**Tests.** `served` had no seeded model. It now has one with late, mute, refusing and restarting apiservers: `TestAServedWatchIsCurrentOrEndsWhateverTheAPIServersDo` and four narrower cases.
It needs an interface that the old code lacked, so I took six parts of the fix out in turn. Five failed at once. The end after 40 s survived, since a sound apiserver always rescued the feed first, and got a case of its own.
`TestCallersListAgainIfOnlyAStuckApiserverHasTheirVersion` has the whole gateway.

**Another way in.** A second tester restarted a gateway beside an apiserver that was two minutes late with EndpointSlices. On a build from before the fix, 18 to 20 of 20 watches fell silent, in both runs.
With the fix, in one run, the new feed gave its log up, and the watches then kept up: 25,798 changes in about a minute, at 400 a second.

**What I had wrong.** My first build passed the tester's case, on a very busy machine, but gave the log up only after 53 s, and 2 of 20 watches never became current. I found two causes that would fit, by reading.
The other apiserver was asked only after 3 s, and had 1 s to answer before the round ended. It is now asked after 1 s, and the model's reads take time.
And a watch that its late apiserver had given one event was taken over only at that one's next bookmark. Now any event but a deletion will do: `TestAWatchAtALateApiserverIsTakenOverAfterAnEvent`. Both tests failed before.

**Cost.** A feed opens three times as many watches of its own, and makes as many reads as before. A new feed of a quiet resource needs its first bookmark, about 2 s, before it takes callers that are ahead.
They stay at an apiserver meanwhile, and are then not gzipped. The first watch with initial events waits that long.

**Left.** A watch that is forwarded, and not served, is as late as its apiserver, unless that one's cache of pods is late too.
