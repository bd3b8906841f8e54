# Findings outlasted tests that failed, or never ran

**Found by** an independent tester, with real apiservers. A reader of the journal had listed the last two cases.

| It took | What happened |
|---|---|
| A webhook for `kube-public` that was down, and an apiserver that restarted with its Events in an etcd | 50 s later the gateway confirmed an Event for which the apiserver gave 404 |
| The same webhook, a KMS plugin that had not started, or a policy; and an apiserver that began to encrypt | Events and Leases were stored in the clear, with no end |
| A restart with an audit rule for a quiet namespace | A minute later its Events were in no log |
| A namespace's first Events while the only apiserver restarted | They were in no log |
| A ready apiserver that answers every check with 429 | Its old findings stood for good |
| A gateway that is denied the apiservers' Leases, failing probes, and a rotation | Renewals went on under the retired key |

**Cause.** Only an objection ended a finding. A probe's 500 counted as silence, and a refusal was ignored once a probe had passed. An audit test was inherited through restarts with no limit,
and a missing one counted only against a ready apiserver. A gateway with no key took an apiserver's encrypted Lease for one under its own.

**Fix.** [One clock ends all findings](../when-findings-end.md), which also lists the costs. An Event needs an apiserver that has passed its audit test. The log names a probe that keeps failing.

**Tests.** The model's apiservers now also answer 500, fail or refuse only the probe, move their store, and take up flaws while they are late or shed. On the old code 4 of its 8 seeds fail.
So do 6 of the 15 cases of `TestFindingsEndThoughNoTestConcludes`, `TestRenewalsEndIfNeitherATestNorTheStoreShowsTheKey`, `TestANewAuditRuleCountsForAQuietNamespace`
and `TestAnUntestedWriteIsNotLeftOutOfTheLogWhileNoAPIServerAnswers`. `TestOverloadAloneStopsNoRenewal` guards the other side. The tester's four scripts showed the bugs before, and pass now.

**Tests that demanded the bug.** The model required Events beside apiservers that shed for six minutes, and a case of `TestEveryReadyAPIServerMustHaveShownTheGatewaysKey` required them an hour after the last probe.

**Seen on the way.** A write asked only the first untested apiserver for an audit test, so a new namespace waited for each in turn. And the trivial test of the authorizers' order waited behind other writes' audit tests,
which with the new clock would have ended renewals at a busy apiserver.
