# A restored directory that was renamed had "lost data"

Found by an independent test of the operator's tools. After a restore into a new directory, a clean stop and a rename to the service's `--dir`, every replica said that it had lost data, and `vouch` refused.

**Cause.** A witness is named by its directory's path. That of the service's path still had the old cluster's last write, so the shorter restored log looked like an old copy.

**Fix.** When a replica starts from another path than last time, `TakeOver` compares the log with the witness of that last path. If the log was proven there and ends with that very write,
the testimony moves to the new path. It moves as unproven, so the replica still needs its peers or its seal, as after a reboot.

Ignoring a witness of an earlier epoch was rejected: an old copy of the restored directory would then pass unseen, and the witnesses of 29af93a have no epoch.

**Test.** `TestOnlyTheLogLastProvenReplacesTheTestimonyOfItsNewPath`, in which a copy that lacks one write stays lost.
**Cost.** The first start after a change of path reads the log twice. A directory that was restored at other addresses, or never served, still needs a reboot before it takes an older one's path.
