# The continuous backup went back to its own old cluster file

**Found by** two independent testers.

**How it showed.** Once every machine in its file had been replaced, it saved nothing more. And within 2 s of an outage it saved its own file as the setting, so a restore of that time served a Secret that a later rule denied.

**Cause.** Each round began from the file, and kept that if nobody answered. The list of removed machines was emptied in the same way.

**Fix.** The follower asks the machines of its last view first, and then those of its file. A restarted one takes its view from the archive. Only the catalog's leader, or a copy with a later file, replaces a setting. A new archive waits for an answer. The saved rules now include the catalog's, since the routers that answer may be behind.

Rejected: follow the latest lineage that either way finds. A trial restore on retired machines would then take the archive over.

By reading, imports and exports hold the catalog, so no machine is replaced under them. A new rule still takes up to 3 s to reach the archive.

**Test.** `TestAnArchiveOutlivesTheMachinesInItsFile`, `TestAnOutageLeavesAnArchivesRulesAlone`.

**Cost.** Not measured. A new archive does not begin while no supervisor answers.
