# A denial with a star denied nothing

**Fixed.**

**Found by** an independent tester.

**How it showed.** `prefix: /registry/secrets/*` and `identity: ci-*` passed `plan --check` and `apply`, and both clients still read the Secret.

**Cause.** Rules take no patterns, and a star was matched as itself. `tls.peers`, in the same file, does take patterns.

**Fix.** A file written by hand is refused, with the line and the cause. Saved files, backups and a machine's own used file still load. Patterns were not added, since comparing and merging rules rests on names being exact.

**Test.** `TestARuleWrittenAsAPatternIsRefusedUnlessItWasSaved`.

**Cost.** No rule can name a prefix with a star. A client that is really named `*.example.com` can be let in by name, but denied only by a rule with no `identity`.
