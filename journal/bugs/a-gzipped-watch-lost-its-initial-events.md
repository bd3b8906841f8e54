# A gzipped watch lost its initial events

Found by reading the change that gzips served watches, before any release had it.

A watch that begins with every object is answered from a snapshot. If there is none, as when an apiserver sheds the gateway's own request,
the caller's request is forwarded whole, and taken over after the bookmark that ends its initial events.

A gzipped watch must be taken over before its head is sent, so `takeover.Began` resumed it at once from the caller's `resourceVersion`.
It did so for that forwarded watch too. If the caller had given a version that the feed still held, it got only the later changes:
no objects, and no bookmark to end them. client-go gives its last version when it lists again, and applies nothing until that bookmark.
So by that reading a kube-proxy would have kept its old Services until the watch timed out.

Such a watch is now relayed without gzip until its bookmark, as it was before. The other choice was to refuse it, so that it asks again for a snapshot.
That would shut a node out for as long as snapshots fail.

`TestAWatchThatGetsNoSnapshotStillGetsItsInitialEvents` got a change in place of the bookmark without the fix. It was not tried with a real kube-proxy.
