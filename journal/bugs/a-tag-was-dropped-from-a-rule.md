# An unquoted `!` was dropped from a rule

**Found by** an independent tester of the [last fix of rules](a-rule-with-a-newline-stopped-an-upgrade.md). It is in 22ef8551 too.
`{identity: ! kube-apiserver, deny: true}` denied kube-apiserver and nobody else. `prefix: !regex /registry/secrets/.+` denied nothing, and `verbs: [!put, delete]` only deletes.

**Cause.** To YAML such a word is a tag, and the library drops a tag that it does not know. The last fix looked at a tag only if the value after it was a slip by itself.

**Fix.** A file that is written by hand is refused for any tag but YAML's own, in every setting, since `runs: ! critical` is the same mistake. A lone `!` leaves no trace in its node, so we look at the text where the node begins.
Saved files load as before.

**Test.** `TestAnUnquotedExclamationMarkIsNotDropped`, whose eight bad rules all got no such refusal without it. The tester's script now has all seven of its rules refused. **Cost.** Such a file needs mending before `apply`.

Seen on the way and left: `!!str` inside a merge (`<<`) does not make a value literal, so that rule is refused.

**A second tester** got a lone `!` past that: in UTF-16, after a line break that is not `\n`, as `!<!>`, and on the line after an anchor. We now decode and count lines as YAML does.
A third added `!<%21>`, and a comment after the anchor. Seven of the eight cases of `TestALoneTagIsFoundHoweverTheFileIsWritten` failed before their fixes.
