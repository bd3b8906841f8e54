# Watches that the gateway ends too soon, or for nothing

**Found by** an independent reader of [the gateway's new ways to end a watch](../a-full-gateway.md), before any release had them.

**A watch that was behind at once ended within 15 ms.** The rule that no watch is ended by choice before 1.5 s had missed the one that finds no room for unread events.
That is the likeliest to have brought no whole event, since it has just resumed on a connection that is still behind. Its informer then lists, which adds to the load that ended it.
The gateway now drops the unread bytes at once, and ends the answer when the watch is 1.5 s old. `TestAWatchThatIsBehindAtOnceIsNotEndedWithinASecond`.

**Watches were ended for an apiserver that could not get them.** One that fails only its checks of the store counts as ready, so it was due its share. But new watches go to the healthiest.
For five minutes after its start or the gateway's, a well apiserver would have had 2.5% of its watches ended each second, and got each back. Only the healthiest now share. `TestNoWatchIsEndedForAnAPIServerThatWouldNotGetIt`.

**A wrong belief: "client-go drops the partial event, and resumes."** That holds for JSON, and for protobuf only from 1.33 on. We gave apimachinery's `StreamWatcher` 3,000 bytes of a protobuf event of 8,192, and then the end.
v0.33.5 ended the watch quietly. v0.32.9 sent the error `got short buffer with n=0`, at which an informer lists. The readers of v0.30 and v0.31 have the same code as that.

| Option | Verdict |
|---|---|
| Keep the rest of the event that is under way | It can be any size, and the watch is ended because there is no room |
| Send only whole events | Every watch would hold a partial event, and so need room, while it arrives |
| **Say so in the manual** | Chosen. Such a list loses nothing, and needs a gateway whose room for unread events is full |

A watch that is moved can also end inside an event, but only if one is arriving at that moment. We did not measure how often.
