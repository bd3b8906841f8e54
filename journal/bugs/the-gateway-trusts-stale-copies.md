# The gateway trusts stale copies of the apiservers' settings

**Found by** a review of the manual's caveats. With `none` or an old copy for the audit policy, writes that the apiservers would log were stored with no record.
A wrong `--authorization-mode` let a refused node write. Encryption that an apiserver loaded without a restart went unseen until a probe succeeded, which is a minute at best.

**Cause.** The operator's word was not checked.

**Fix.** [Checking the operator's word](../checking-the-operators-word.md) has the method, its cost, and what stays open.

**Tests.** `TestDirectChecksTheOperatorsWord`, and `TestNoWriteIsClearedByRulesThatMayBeStale`.
