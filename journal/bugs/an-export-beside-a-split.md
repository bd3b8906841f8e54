# An export beside a split exited 0 without acknowledged writes

**Found by** an independent test of the operator's tools. The export read the old shard's copy past the split's fence, and left the new shard open.

**Cause.** It looked for a split only at its start.

**Fix.** The two now [exclude each other](two-commands-at-once.md), and a split [supersedes](late-writes-of-an-export.md) the export's run in the old shard.
The export also stops at any fence but its own, before its freeze and in it.

**Test.** `TestAnExportStopsAtAnotherFence`.
