# A direct write misses the audit log

**Found** twice. A gateway whose copy of the policy lacked a rule that names one node wrote that node's Events directly, which was a known issue.
And against a copy of kube-apiserver in which `apiserver_audit_level_total` had another name, a gateway that was told `none` wrote Events that the policy logs.

**Cause.** The first is beyond [counting](../checking-the-operators-word.md), since the gateway cannot guess every name that a rule may hold.
The second is a habit. A series with labels appears only once it has counted something, and the gateway took "absent" for "nothing to count" in several places.

**Fix of the first.** Any audit policy at an apiserver now has everything forwarded. `--direct-unaudited` says that these writes need no audit, and the old checks still run behind it.
So the default is safe. With the flag, a stale copy is still believed about single nodes, which is what the operator has agreed to.

**Fix of the second.** We went through everything that the gateway reads.

| It concluded | From the absence of | It now needs |
|---|---|---|
| No audit policy | The count by level | `apiserver_audit_event_total`, which has no labels, at 0 after it has feigned each kind of write. Any other audit series that is not 0 means a policy |
| A namespace's writes are not logged | A rise in the logged requests | The count by level must have risen by all that it feigned |
| No authorization webhook | The webhooks' series | A SelfSubjectRulesReview that says `incomplete: false`. A webhook cannot list its rules, so it always makes that true. This is a stable API, and follows reloads |
| No restart | A change in the time of its start | That time |
| No reload, and no rules in files | Their series | `disabled_metrics_total` at 0, in a release whose names we have compared |
| Mutating policies are turned off | The resource in three versions | Discovery, which must list no kind or version of rule that the gateway does not follow |
| No rules of a kind | Items in the answer | The list's `resourceVersion` |

| Option | Verdict |
|---|---|
| Always forward under an audit policy, with no flag | Tried earlier. Audited clusters would pay 30 times the CPU for good |
| Object to `--disabled-metrics` only where a conclusion rests on it | It spares few clusters, and the metric does not say which were disabled |

**What stays.** Nothing positive shows that an apiserver reads no rules from files. A build that renames that series, and still claims to be a compared release, would pass.

**Tests.** `TestWhatAnAPIServerLeavesOutIsNoEvidence`, `TestAnyAuditPolicyStopsDirectWritesUnlessTheyNeedNoAudit`, and `ACopyLacksARuleThatNamesANode` against real apiservers, which was expected to fail and now passes.
