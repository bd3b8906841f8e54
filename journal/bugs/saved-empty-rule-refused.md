# A directory that the last release stored did not start

Found by an independent test of the fix for blank rules. 29af93a saved the rule `{deny: false}` as `- {}`. Above a denial, `keyspace host` refused its own `cluster.yaml`, though the operator's file was valid.

**Cause.** The check for slips in a file written by hand also ran on files that a build had written.

**Fix.** It is left out for a directory's file, a backup's, and one that another machine sends. A file given with `--config` is checked as before, even a copy of a saved one.

**Test.** `TestAnEmptyRuleThatAnEarlierBuildSavedLoads`.
