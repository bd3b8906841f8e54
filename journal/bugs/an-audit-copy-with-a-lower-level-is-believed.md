# A copy of the audit policy with a lower level was believed

**Found by** a reader of the journal. If the gateway's copy said `Metadata` where the apiservers' policy said `RequestResponse`, direct writes were logged without their bodies, and nothing told the operator.

**Cause.** The gateway tested the apiservers' policy only for writes that its copy leaves out.

**Fix.** The apiservers count requests by level, so the same test now asks whether they log a scope *above the copy's level*. `None` is one case of that, and `RequestResponse` needs no test.
Events wait for their test while an apiserver is ready. Renewals, and Events with no apiserver, do not: they are in a log, and only an objection has them forwarded.

**Test.** `TestACopyWithALowerLevelIsNotBelieved`, which fails on the old code.

**Cost.** A namespace's first Events are now forwarded for a second or two under any policy. The tests' feigned requests appear in the apiservers' logs, at least eight for each scope and start.
An operator who lowered the copy's level on purpose must lower the apiservers' too.

**Left.** A rule that the copy lacks is still not found if it names a node or an object. Finding it would take requests in each real node's name, which would put false records under that name.
