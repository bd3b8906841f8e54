# A machine that missed a denial does not learn it while another is down

Still open. Found by an independent test of access. Of three machines, one misses the `apply` of a `deny`, and comes back while a second is down. The two commit writes, and
the first one's router serves denied keys until the second is back. `keyspace status` does not say so. 29af93a does the same.

**Cause.** A machine takes a later file only if half of the machines with replicas run it already, so that one which is left from before a restore is not followed. Here one of three does.

**Considered, and not built.** Counting the asker in would let a single stray machine spread its layout. Enforcing the denials of any later file that is heard, without taking its layout,
needs a third set of rules in the rulebook and a way to lift them. Neither was tried.

**Test.** `TestAMissedDenialIsLearntWhileAnotherMachineIsDown` shows it, as a known bug, and checks that the denial arrives once the second machine is back.
