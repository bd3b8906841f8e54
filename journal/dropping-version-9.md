# Dropping cluster version 9, and recovering at the newest version

## The problem

Five wrong answers and open doors, and one outage, lasted "until `keyspace finalize`". Each was a rule of version 9, or a router's fallback for a shard at that version.
A sixth was that `recover` could take a shard back to it. Mending each meant a second, weaker form of a fix that version 10 already had.

## What was done

This build speaks 10 and 11. No connection has version 9, so all that served one is gone: the old transfer of snapshots, the gates in `consensus`, the routers' fallbacks on `Malformed`,
the supervisors' fallbacks on HTTP 404, and `restart --together`, which took a running cluster of protocol 8 across.
The rules and records of version 9 stay in `state`, since old logs replay by them. A leader stamps its first entry with 10, so no new entry runs by them.

| From | How |
|---|---|
| f84e26c8, finalized | Rolls, and can go back until `finalize`. No patient write failed in the test's first roll, which the test now demands |
| f84e26c8, not finalized | `restart` says to run `finalize` first, which either build can do |
| Anything older | `restart` stops nothing, and says to stop every machine and start it again |

## The version of a recovery

| Option | Result |
|---|---|
| The highest that any replica or the catalog remembers | What there was. It [failed twice](bugs/recover-undoes-finalize.md), and could not work once every copy was from before `finalize` |
| Ask the operator | Not built. The one who recovers may not know, and the safe answer is always the same |
| Always the newest | Chosen. The catalog's `Finalized`, the version in archives and manifests, and the peek into snapshots all go |

The price is that a recovery or a restore ends the way back, and so both refuse while an older build answers. A cluster that has not begun its upgrade is recovered with its own build's command.

A forced replica raises its own log, whatever the command. The other groups of a striped shard matter too, since the ordering group judges a recovered stripe's claim.
My first plan was for the command to raise them all beforehand. That fails for `recover --shard STRIPE --from` while the ordering group is down, which the manual allows: that group could return by itself, and take the claim at version 10.
Telling its replicas that answer is not enough either, since a silent one may be elected. So the stripe reads the ordering group's version, and withholds its claim until that is no lower than its own.
It needed no new frame, as mirrors already make that read. The command raises the groups that work, before it forces a stripe and while it waits for one.

Another stripe that is down at the time keeps its version until `finalize`, which `status` asks for.

## What went wrong on the way

- Simulated shards had run by version 9 until revision 200, and without mileages. With those from the start, `TestAFailoverAfterAMissedMove` failed. It had [passed by its seed](bugs/no-leap-for-a-follower-that-gets-a-snapshot.md).
- `finalize` failed once after 10 s, when [a leader handed over just then](bugs/finalize-waited-for-a-former-leader.md).
- A supervisor no longer hears one of a release without a catalog. So a lone founder beside such machines waits, as it does beside silent ones, until one is upgraded.

## Tests

`TestEveryReleaseIsUpgradedByAStopOfEveryMachine`, `TestFilesOfAnEarlierBuildOpen` and `TestReplicasOfAnEarlierReleaseAreAlikeWhereverTheirSnapshotsEnd` take all six releases.
`TestEarlierReleasesDirectoriesBackupsAndArchivesOpenWhole` takes the two that had archives. The refusals and the withheld claim are in `recoveredversion_linux_test.go`.
