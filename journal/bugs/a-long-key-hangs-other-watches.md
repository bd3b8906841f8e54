# One long watched key hung other clients' watches while a stripe was down

**Found by** an independent tester of the API.

**How it showed.** With one stripe dead and a watch of a key of 512 bytes, eight watches of keys in sound stripes got no event and no error in 60 s.

**Cause.** A shared read shortens long bounds and joins spans that touch. Either makes a range of single keys, and a range needs every stripe. Watches were set apart only by their exact keys.

**Fix.** If a shared read needs a silent stripe that none of its watches needs, catch-up and overtaking halve it until it does not.

**Test.** `TestWatchesOfKeysInSoundStripesGoOnWhateverTheKeys`.

**Cost.** Not measured against 22ef8551. Such keys take more reads while a stripe is silent.

**Rerun.** All eight had their events 6 s after the kill, in one run.
