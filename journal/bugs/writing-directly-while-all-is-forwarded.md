# The gateway says "writing directly" while it forwards everything

**Found by** an independent tester, with an audit policy that logs everything. All 20 Events were forwarded, while the log and the gauge said that they were direct.

**Cause.** Both followed the evidence that all writes need, and left out the rules that are tried on each write.

**Fix.** They also try the audit policy, webhooks, policies and quotas on a made-up node in a made-up namespace. So they tell what happens as a rule, and a rule for single namespaces does not show.
`TestDirectChecksTheOperatorsWord` shows it. Requests cost no more.
