# A sabotage stopped fitting, for the third time

**Found by** a review of the checks that CI does not run.

**How it showed.** The simulation's `sabotage.sh` ended at "the lease clock's restart", because 1a90fe3 had rewritten the line that its patch names. The safeguard after it was never tried.
Nothing ran the script, so nobody saw it. [The same](../one-name-each.md) had happened [twice](../independent-check.md) to the other script.

A second patch, of the read barrier, had two substitutions, of which one still fitted. It made every read fail instead of passing unchecked, and was not caught in 3,000 seeds.

**Fix.** Both are aimed anew. `make vet` now applies every substitution of both scripts, which takes under a second, and fails if one changes nothing.

**Also.** `KeyspaceReplicasDiffer` counted on a new leader comparing within 30 minutes. That is the average, and the most is 45, so the alert could end while the replica still differed. It now lasts 50.
