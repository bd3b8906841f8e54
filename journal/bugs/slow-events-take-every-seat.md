# A few slow Events take every seat

**Found by** an independent tester, with a webhook for one namespace that did not answer. Five Events a second there got three quarters of a quiet namespace's refused.
[The drill](../gateway-faults.md) had shown the like with a frozen apiserver.

**Cause.** An Event kept its seat until it was answered. The queue shares out turns, and not the time in a seat.

**Fix.** An Event gives its seat up after 500 ms, and is then overdue. A namespace with eight overdue Events gets 429. At most 32 are overdue, so that the apiservers still hold few while the event shard hangs.
Charging a namespace for its seats' time would not do: it changes who is next, and frees no seat.

`TestSlowRequestsOfOneNamespaceLeaveSeatsForOthers` shows it. The drill with a frozen apiserver was not measured again.

**Cost and limit.** The apiservers may hold 32 more Events for each gateway. Slow Events in about five namespaces at once can still fill those and the seats.
