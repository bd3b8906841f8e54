# A working denial could no longer be written

**Found by** an independent tester, in the check that refuses rules which look like patterns. No release had it.

**How it showed.** 22ef8551 denied `/vault/{prod}/`, and real keys began so. The new commands refused the file. Its backup was refused with the rule, as a pattern, and without it, as a lifted denial.

**Cause.** The check guesses what a writer meant, and gave no way to say that it had guessed wrong.

**Fix.** YAML's tag `!!str` before the value says that it is meant, and the refusal names that. A file that the program writes keeps the tag.
A new field would have read better, but 22ef8551 refuses unknown fields, and in an upgrade both builds read the same file. Quotes would not do, since people quote patterns too.

My first version tagged only one side when it compared two layouts, so beside such a rule no denial could be lifted. A second tester found that.

**Tests.** `TestATagMakesARuleLiteralAndIsKept` and `TestTheLastReleasesBackupRestoresWithARuleThatLooksLikeAPattern` failed without it.

**Cost.** Such a rule needs one edit before the upgrade, or before an old backup's restore.
