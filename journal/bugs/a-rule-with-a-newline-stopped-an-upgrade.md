# A rule with a newline kept upgraded machines from starting

**Found by** an independent tester of rules. 22ef8551 ran `{prefix: !!str "\n/a", deny: true}`, and the new `plan --check` passed it. Upgraded supervisors then failed with a YAML error.

**Cause.** To keep a literal's tag we turned the file into YAML nodes. The library does that by writing and reading it, and cannot read its own block of lines if that begins with white space.

**Fix.** Such a value is put into its node afterwards, with quotes. **Test.** `TestAnyPrefixSurvivesSavingAndPlanning`, of whose five prefixes three failed without it. **Cost.** None.

**The same tester found** that `prefix: !regex "/a.*"` and `identity: "!kube-apiserver"` were taken, and denied nothing. Any tag had counted as the literal's. Both are now refused (`TestAMisspeltRuleIsRefusedUnlessItWasSaved`).
`identity: guest bob` is still taken: it cannot be told from a person's name.
