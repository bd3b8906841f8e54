# Watches stay at an apiserver that is cut off or frozen

**Found by** an independent tester. 90 s after one of two apiservers was cut off from the store, a node's watch had no word of its new pod. And a watch over a websocket was still open 75 s after its apiserver froze.

**Cause.** Health only steered new requests. Only an unanswered ping ended open ones. The first apiserver answers pings, and a connection by HTTP/1.1 has none.

**Fix.** An apiserver that has been less healthy than another loses its Leases and Events after 2 s, and its watches after 10 s. Watches on connections of their own also end once it has been silent for 10 s.
While all apiservers are equally bad the other watches stay, since they would only begin again at the same ones, all at once.

**Tests.** `TestRequestsLeaveAnAPIServerThatIsCutOffFromTheStore` and `TestEveryWatchEndsWhenTheOnlyAPIServerFreezes`. The first failed now and then while it was being written:
its websocket's client never read, so it did not close its side when the gateway had closed the other.

**Cost.** Each forwarded request registers for the recall. Not measured.
