# Watches that broke with their apiserver

A killed apiserver broke 767 to 843 of the 51,800 watches of 1,000 nodes, though the gateway resumes watches. [We had supposed](../served-watches.md#faults-in-small-drills) that those were the watches of pods, which are not served.

We had the drill's informers print each break. With 100 nodes, the kill broke 43 watches, and **none was of pods.** All were kube-proxy's, on the nodes that begin with `sendInitialEvents`. A freeze then broke 47 more of that kind, and two of pods.

## A token that the gateway had not seen

Only a known caller's request is taken as frames, and only such a watch is served or resumed. A token becomes known once an apiserver has taken it, and that trial was made inside net/http's handler, which then kept the request.
A kube-proxy that lists first is known by the time that it watches. One that streams its lists opens four watches at once, as a stranger. So does every kube-proxy that comes to another gateway.

That is 500 nodes with four watches, half of them at the victim: about the 800. It also explains two things that we had left open. The apiservers' watches fell from 2.6 to 1.2 for each node during a run, since those that broke came back served.
And it was worse than breaks: after a gateway was lost, its kube-proxies got their EndpointSlices from the apiservers for up to ten minutes.

Now the watch waits as frames while its token is tried, and is then sorted again (`strangers.go`, `h2/redirect.go`). A token that is refused goes to net/http as before, so the caller gets the apiserver's own 401. That costs one more trial.

## The first apiserver to thaw

With that fixed, a kill broke none of 10,117 watches, and a freeze after it still broke 10, all of pods, which then listed again.

The killed apiserver had restarted 15 s before the freeze, so its history was shorter than the minute between a quiet watch's bookmarks. It was the first to pass its checks after the thaw, 3.7 s before the other.
It called those watches too old, and the gateway asks for a second opinion only of an apiserver that is ready.

Now such a refusal is dropped, and the watch asks again, for as long as the refusing apiserver has itself been in trouble within 5 s and another is not known to be gone.
Waiting for any apiserver that is not ready would have added that wait to every such watch after a machine's death, when no second opinion is coming.

## The thousands that a freeze seemed to break

Those were the restart before it, as [suspected](../timing-221207f6.md#faults-with-1000-nodes-of-20-pods): nodes were still being sent to the emptier gateway, and each move ends 50 watches cleanly. A freeze that comes first breaks none.
[The figures](../reconnecting-nodes.md#faults-with-1000-nodes) are with the others.
