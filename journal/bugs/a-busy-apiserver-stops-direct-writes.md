# A busy apiserver with an audit policy stops direct writes

**Found by** an independent tester. While 48 clients made logged gets, a new gateway forwarded for the whole minute, and blamed a copy of the policy that was right.

**Cause.** [The count](../checking-the-operators-word.md) needed the feigned requests to outnumber all logged ones. Having no proof was taken for an objection, which also overruled the other apiservers.

**Fix.** After a round with no proof, the gateway counts again over a longer time in which it feigns nothing. If the unlogged requests rose by n with its own and by less than half without, three times in a row, its own are the unlogged ones.
A false proof needs other traffic to keep step with pauses of random length, while it grows sixteenfold. Large rounds also send up to 256 requests at once. Having no proof now has its own words, and overrules nobody.

Our first version lost the objection to a wrong order of authorizers, which had rested on having no proof. `TestDirectChecksTheOperatorsWord` caught that. The contrast now also counts against a statement.

**Limit.** An apiserver whose logged and unlogged requests both outnumber those 256 callers' gives no proof. If all do, writes are forwarded until a later count. If only some do, [their rules can be passed](a-busy-apiservers-audit-rule-is-passed.md).

**Test.** `TestTheAuditPolicyOfABusyAPIServerIsTested`.

**Cost.** Up to five more readings of the metrics for each count, at a busy apiserver only. Not measured.
