# The gateway resumes watches itself

## The problem

A relayed watch lived as long as its apiserver's answer. When one of two apiservers was killed, half of all nodes' watches broke. When both froze for 20 s, every watch broke, and 400 nodes made about 3,000 lists.
The gateway already had two pieces that worked around that: one held back "too old resource version" and asked a second apiserver, and one evened watches out by ending them.

## What it does

It passes on whole frames, and notes each one's version. When the answer breaks off it asks for the rest, with the caller's own credentials, so the apiserver judges the rights and writes the audit entry again.
Both older pieces are now cases of that, and evening out ends no caller's watch.

| The answer | The gateway |
|---|---|
| Fails, or ends cleanly before the caller's timeout | Resumes at another apiserver |
| Is cut among initial events | Ends the watch. Those come in no order of versions, so there is no place to resume from. A reflector starts again with an empty store |
| Had no version, and has brought only ADDED | The same, since nothing shows that the initial events are over |
| Begins with "too old" | Asks the ready apiserver with most watches once, and passes the error on if that does not take it |
| Is a 429, a 5xx, or any refusal by an apiserver that is not ready | Tries again each second, for a minute |
| Is another refusal | Ends the watch, so that the caller asks and hears the refusal itself |

## Options

| For | Option | Verdict |
|---|---|---|
| A frame that is cut | Pass pieces on, and after a break skip the same bytes of the same event | Needs no memory. But two releases encode one object differently, a bookmark is never repeated, and a custom resource's version comes after its data |
| | **Hold it until it is whole** | Chosen. The apiserver's window is 64 KiB, so held bytes must be credited, or a larger frame never ends. They are credited only while the caller is not behind, which bounds a slow caller to one window and one frame |
| Room for held bytes | Take it for every piece | A 13 KB event comes in several pieces, so slow callers that fill the room would have stopped healthy watches |
| | **Only beyond 64 KiB** | Chosen. With no room, the gateway stops following that watch and relays it as before |
| The pace | A rate | Needs a figure for the apiserver's size |
| | **Eight unanswered at once for each ready apiserver** | Chosen. A busy apiserver gets them more slowly. A seat is given up after 250 ms, so a resource that hangs holds up no other |
| A watch that broke before its first event, with no version | Repeat it | It would pass the gate of wide reads by, and may be what killed the apiserver. It is ended |
| All apiservers frozen | Keep their connections open | Would spare the resumptions. Not built: with served watches a node has few left, and an end after 10 s is one rule for all cases |

Newer apiservers compress a watch that begins with every object. No second answer could continue such a stream, so relayed watches no longer offer gzip.

## What I had wrong

- I first did not resume in a watch's last two seconds, and rounded the remaining timeout to the nearest second. Both end a watch early, which by estimate is a break for one in 200. The time is now rounded up.
- The model passed at once, which proved little. Of eleven faults that I then put into the code, three survived. Two needed the model to check the timeout that is asked for, and to kill an apiserver before the first event. The third, never asking a second apiserver, is caught by the gateway's own test.
  The stronger model then found a real fault: an apiserver that shut down just after a watch began ended it within a second, after which an informer lists. 5,000 seeds pass, and 200 run in the tests.

## Connections

An apiserver allows 100 streams on a connection. With 150,000 watches at one, each new request tried 1,500 full connections under their locks, and that was 70% of the gateway's time.
A full connection now leaves the list and puts itself back when it has room, and up to eight are dialled at once.

The time after that change was not measured at that size.

## Figures

One run each, on four cores of a busy machine, so only the counts mean anything. Two apiservers and two gateways wrote directly.

| Case | Nodes | Nodes' watches | Relists | Watches that broke |
|---|--:|--:|--:|--:|
| An apiserver is killed. No watch is served yet | 80 | 4,140 | 0 | 0 |
| Both freeze for 16 s. No watch is served yet | 80 | 4,146 | 1 | 58 |
| A gateway restarts. No watch is served yet | 80 | 4,140 | 14 | 2,757 |
| Both freeze for 20 s, with served watches | 100 | 1,992 | 1 | 80 |
| The same | 1,000 | 14,578 | 0 | 1,614 |

The 58 are about one node's, and came before the fix in [gateways-moved-nodes-for-nothing.md](bugs/gateways-moved-nodes-for-nothing.md). I did not trace the 80 or the 1,614, and suppose that they are served watches whose feeds could not show that they were current.
The 1,000 nodes had two pods each, and the apiservers got 409 lists in that case, those of new pods and of the drill's own probes among them.
That run also had a kill and a restart. But the machine was so starved that neither shows in its gauges, so there is no figure for those with 1,000 nodes.

## Left

- Events that expire together share a version. An answer that broke between two of those lost the rest, until [this fix](bugs/a-resumed-watch-loses-deletions.md).
- A watch through net/http is not resumed: HTTP/1.1, `kubectl`'s headers, impersonation. Nor is one in CBOR.
- A frozen apiserver's watches wait 10 to 14 s before they move. Now that callers see nothing, that could be shorter. But under load apiservers miss their checks hundreds of times in a quarter of an hour, and each recall costs a request for every watch.
- An apiserver that restarts listens a second before it knows the roles. A caller's first request whose dial began then can get its 403, though another apiserver is ready.
