# A denial with a star, or another slip, denied nothing

**Fixed.**

**Found by** two independent testers.

**How it showed.** `prefix: /registry/secrets/*` and `identity: ci-*` passed `plan --check` and `apply`, and both clients still read the Secret.
The first fix refused only stars. The second tester then got past it with a list, curly quotes, a no-break space, a folded block and a missing first slash.

**Cause.** Rules take no patterns, and a star was matched as itself. `tls.peers`, in the same file, does take patterns.

**Fix.** A file written by hand is refused, with the line and the cause. Saved files, backups and a machine's own used file still load. Patterns were not added, since comparing and merging rules rests on names being exact.

**Test.** `TestAMisspeltRuleIsRefusedUnlessItWasSaved`.

**Cost.** No new rule can have the symbols of patterns or lists, nor a prefix with a space. A client that is really named `*.example.com` can be let in by name, but denied only by a rule with no `identity`.
