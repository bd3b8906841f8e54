# When findings end

## The problem

[Renewals without apiservers](renewals-without-apiservers.md) let a finding stand until an answer replaced it. Three later guards each ended some: one for a cut-off gateway, one for an encrypted Event's key,
and one for an apiserver's Lease under another key. An independent tester went between them [in four ways](bugs/findings-outlast-failing-tests.md). Each was a test that neither passed nor objected.

## The rule

A finding ends 30 s after the last test that passed, unless no apiserver serves anybody. `clearance/clock.go` decides that, and replaces the guard for a cut and the one for an Event's key.

Each pass is dated from when its test began. A test that is made once for each start of an apiserver is as new as the last check that found the same process. After a restart it keeps that date, through any later restarts.

| For | The clock runs | A pass is renewed by |
|---|---|---|
| Events | While an apiserver passes its own checks, has renewed its own Lease in the last 12 s, or the store cannot show those Leases | Tests alone |
| Renewals | While an apiserver is ready and the Leases' shard answers | Tests. Also each renewal of an apiserver's own Lease under the gateway's key, while the one that passed is ready and has given no sign of a restart |

Renewals keep their limit of 10 minutes beside apiservers that run and are not ready. They end after 30 s if one of those passes its own checks, and no Lease is renewed here.

A stall of the gateway itself shows nobody's silence. `clearance/stalls.go` keeps those spans, and the clock and the mirrors leave them out.

## Options

| Option | Verdict |
|---|---|
| Count a failed probe as an objection | A write gets 500 while its shard is down or full. An objection also outlasts silence, so one failure before an outage would stop renewals for all of it |
| The wall clock, while any apiserver is ready | After every outage, all findings would have ended at the moment when the first apiserver came back |
| The same 30 s for renewals, by tests alone | An overload would mark every node |
| Tell a restart by the holder of an apiserver's Lease | We built this, and it was wrong: see below |
| End renewals once any apiserver has restarted untested | One that is killed for its memory would stop renewals beside two that have not changed |
| Limit renewals to 10 minutes beside ready apiservers that answer no test | That would close the last gap below, and let a long overload mark every node |
| **Two clocks, and the apiservers' Leases as witnesses for renewals** | Chosen |

Checks went from every 20 s to every 10 s. With 20, a check had 7 s to pass, and an apiserver that froze just before one would have run the Events' clock out with its last 12 s.
The questions for the six kinds of write are now asked at once. A feigned write that gets 429 counts for showing an audit policy, since the audit comes before priority and fairness.

An audit test never stops a renewal by being late. The gateway either has a log, and then logs that renewal, or the operator has said that renewals need no audit.

## A wrong belief

[An earlier entry](bugs/a-cut-off-gateway-writes-by-old-settings.md) says that the holder of an apiserver's Lease changes at each start. We believed it, the model had it, and 80 seeds and the tester's scripts passed.
A run of our own with a real apiserver then showed renewals still direct 32 s after a restart with failing probes. Kubernetes 1.34 sets the holder only when it creates the Lease.

A restart now shows by a refused or ended connection, or by a check that finds another process. The model's holders stay the same, which failed two cases until this was fixed.
The first form of that fix dropped all confirmations at a restart. The same run showed renewals stop the moment that a long untested apiserver was killed, which is how an overload often ends.
What was confirmed before a restart now stands, and `TestRenewalsOutlastAPIServersThatDieOfAnOverload` checks it.
The unchanging holder also made an apiserver that dies as it starts count for 12 s at each start. A write of its Lease is now taken for a process's first if it is out of step, and the gateway has seen an apiserver start since the last.

One of 120 seeds then failed: both apiservers were gone, came back shedding, and renewals stopped after 27 s. That is the rule for a restart, and the model had not counted a return from being gone as one.

## What it costs

- Twice as many checks and probes. Not timed.
- One ready apiserver that passes no test for 30 s has all Events forwarded. So has an outage of the Events' shard of that length, until the next probe, at most 4 s after it fails.
- Renewals are forwarded if every apiserver has restarted, and in 30 s of readiness none passes its tests. They are also forwarded in an overload if the gateway is denied the apiservers' Leases.
- An apiserver with an audit policy that returns after 30 s has each namespace's Events forwarded until that is tested again.

## What is left

An apiserver may restart with another store for everything, where the gateway cannot reach it. Take two histories: in one it dies at some instant, and in the other it does that.
In both, the gateway's dials fail alike, this store gets no further write from it, and nodes send the same requests. The gateway has no other input, so it acts alike in both.
Renewals must go on in the first, so they do in the second. Each is replaced in 10 s, and its node is marked as it would be if this gateway refused it, unless another gateway could have served it.
Events are lost for good, so they end after an hour with no apiserver ready. `TestWritesEndBesideAnAPIServerThatMovesItsLeasesBeyondACut` marks it.
The proof does not cover one that moves only some resources and still writes `masterleases` here. The gateway does not read those keys.

A proxy that keeps the gateway's connections open through a restart hides that, until a check is answered.

An apiserver can reload its authorizers with no restart, and nothing in the store shows that. If it then answers no test, renewals pass the new authorizer until it does. Events stop.
`TestAnAuthorizerThatIsLoadedInAnOverloadStopsRenewals` marks it. To the gateway this is the same as overload alone, so one of the two promises must give.
