# The default shard's outage stopped renewals, and let Events pass new rules

**Found by** an independent tester. With the default shard down, an apiserver fails `/livez`, is restarted, and cannot start. 10 s later every renewal got 503, though the Leases' shard was sound.
A reader of the journal found the converse: a gateway that is cut off from that shard with its apiservers went on storing Events past a new webhook, though only renewals need that.

**Cause.** One piece of evidence served both. In an outage it was renewed by the apiservers' caches, and by nothing once those were gone.

**Fix.** A mirror now keeps two times. Events go by the last read that was known to be current. Renewals also go by the last moment at which nothing newer was to be had: an apiserver's cache in an outage, or no ready apiserver at all.
That covers rules in another store, and rules that the gateway is denied. It never revives rules that were stale for 10 s before, or of which the store has shown a change that the gateway cannot decrypt.
The limit of 10 minutes beside an apiserver that runs out of reach still holds.

**Tests.** `TestRenewalsOutlastTheRulesShardAndAllAPIServers` replaces a test that pinned the bug. `TestAnOutageDoesNotHideAChangeThatTheGatewayCouldNotRead` guards the exception, and the model now forbids Events 5 s into an outage.
The tests of an outage in `internal/gateway` asked about Events, and now ask about renewals. The tester's script showed the bug before, and passes now.

**Cost.** While the rules' shard is down, Events are forwarded, so a flood is stored only at the apiservers' pace. With no apiserver, a rule that is written where the gateway cannot read it does not stop renewals.

**A race that this also closes.** `TestNodesLeaveAGatewayThatAloneHasNoAPIServer` failed once on a loaded machine, before this fix. Its apiserver froze 0.2 s after it was first ready, and the rules lapsed 5 s later for want of an apiserver.
As we read that log, the gateway had them from that apiserver, and had yet to find that the store holds them. Such rules now hold for renewals.
