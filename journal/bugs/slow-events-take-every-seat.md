# A few slow Events take every seat

**Found by** an independent tester, with a webhook for one namespace that did not answer. Five Events a second there got three quarters of a quiet namespace's refused.
[The drill](../gateway-faults.md) had shown the like with a frozen apiserver.

**Cause.** An Event kept its seat until it was answered. The queue shares out turns, and not the time in a seat.

**Fix.** An Event gives its seat up after 500 ms, and is then overdue. A namespace with eight overdue Events gets 429. At most 32 are overdue, so that the apiservers still hold few while the event shard hangs.
Charging a namespace for its seats' time would not do: it changes who is next, and frees no seat.

`TestSlowRequestsOfOneNamespaceLeaveSeatsForOthers` shows it. The drill with a frozen apiserver was not measured again.

**That was not enough.** Another tester got 32 of 50 quiet Events refused beside six slow namespaces, which had filled the 32 places and then the seats.
Stopping a namespace at its first overdue Event held for ten namespaces, and failed for sixty: each came back as soon as its one Event had ended.

A gate now remembers a slow namespace for a minute, or until one of its Events is served in time. Those share 32 places, and each may hold as many as are left free, which replaces the limit of eight.
96 more places are for namespaces that are not yet known to be slow. `TestSlowRequestsOfSeveralNamespacesLeaveSeatsForOthers` shows it.

**Cost and limit.** The apiservers may hold 128 more Events for each gateway. It takes a seat for 500 ms to find each slow namespace, so others can be refused for some seconds when dozens turn slow at once. With a thousand, [they stay shut out](many-slow-namespaces-shut-a-quiet-one-out.md).
