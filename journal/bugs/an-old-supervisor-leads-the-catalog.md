# A machine that missed `finalize` stalled healing and `restart` while it led the catalog

**Found by** an independent tester of [the fix for such machines](a-machine-that-missed-finalize.md), who stalled each leader until the old supervisor won.

**How it showed.** With the new program installed everywhere, `restart` refused because that machine's replica was down. Nothing healed in twice `heal_after`, and `status` did not say why.

**Cause.** The earlier fix was in the controller, and the catalog's leader runs its own build's.

**Fix.** Each message gives the sender's newest cluster version. A voter whose replicas have a later one in force withholds its vote, so the old leader lapses in 2.5 s.
We first meant to withhold it only while a majority exists without the old machine. No such count is needed: a quorum with a new voter can be led by that voter, and one without needs no vote of theirs.

**Test.** `TestAMachineThatMissedFinalizeDoesNotKeepTheCatalogsLead`. Without the fix the old supervisor led in 3 of 3 runs.
Our first form required that it never lead, and failed 1 of 3 with the fix: a supervisor looks at its replicas' version every 2 s, so the old one can lead briefly just after `finalize`.

**Cost.** One optional field in a message, which the last release ignores.

**Left.** If most voters missed `finalize`, they still choose one of their own. Installing the program on those machines alone works.
