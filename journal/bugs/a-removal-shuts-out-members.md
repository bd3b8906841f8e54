# Shutting a removed machine out hit members, and ended at a restore

**Found by** an independent test of [that fix](a-removed-machine-stays-a-peer.md).

## Members were shut out

Three machines shared the first one's certificate. After `replace-machine` of that one, its successor refused the other two, and every shard had two voters.
A machine that was renamed to a removed name was refused too, even with a new certificate, until each of the others had been restarted with the new file.

**Cause.** The list only grew. A process excepted the name in its own certificate and those in its own file, but knew nothing of what other members present.

**Fix.** Each name has a count that only rises: odd is shut out, and even is let in again. So machines still merge what they know in any order.
Supervisors tell the name in their certificate. A command never shuts out one that a machine of the next file presents, and says so.
A member that finds its own on the list raises the count itself, which covers a rename and a machine that was down. The others ask only machines in their file, so a removed one cannot do that.

| Other way | Why not |
|---|---|
| Refuse the command | It cannot know what a silent machine presents, and a rename takes no command |
| Shut out only certificates from before the removal | It rests on clocks, and does not help machines that share one |

**Cost.** The removed machine's key stays good once a member has presented its name. A member that raises the count waits for the others to ask, every 2 s, and then to reload, within 1 s.
It needs an `apply` if nobody asks it, which takes over 33 machines, or if its directory is new.

**Tests.** `TestAReplaceShutsOutNoCertificateThatAMemberShares`, `TestTheLatestWordOnARemovalHolds`, and the end of the test below.

## A restore let a removed certificate back in

**Cause.** The list was only in `host.json`, and a restore needs new directories.

**Fix.** The backup's manifest has the list. If a machine's own file is a later generation than the backup's, the machines that it has lost since are added.
**Left.** A backup that is taken while no supervisor answers has no list.

**Test.** `TestARemovedNameStaysOutThroughARestoreUntilAMemberTakesIt`.

That missed [a machine that came and went after the backup](a-machine-that-came-and-went.md).
