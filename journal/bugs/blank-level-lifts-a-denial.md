# A blank field lifted the denials below it

Found by an independent test of guards. `level:` or `flow:` left blank made a rule an exception to every later `deny`, and a blank `rules:` dropped them all.

**Cause.** The check for blanks listed four of the six fields.

**Fix.** It goes through whatever fields a rule has, after aliases and merges. A blank `admission` or `rules` is refused, and so is `- {}` above a rule
that denies. A rule that is meant to let everybody in is written, and saved, as `{deny: false}`.

**Test.** `TestABlankLiftsNoDenial`. **Cost.** A file with such a blank no longer loads; the error names the line.
