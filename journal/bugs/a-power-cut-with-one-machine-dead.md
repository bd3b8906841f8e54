# With one machine of three dead, a power cut of a second stops its shards

**Found by** the project's own reasoning about [restarted disks](../distrusting-restarted-disks.md). It is not fixed, and cannot be.

**How it shows.** Machine C is dead. B loses power, or A and B reboot together. The shards wait until C returns, or an operator runs `keyspace vouch`.

**Why no fix is possible.** Take two runs. In the first, B comes back with its true disk. In the second, B and C had acknowledged a write while A was cut off, C died,
and B comes back with an older copy of its disk. A and B hold the same bytes in both, and nothing in B's memory has survived. A rule that serves in the first run serves in the second, and loses that write.
One old disk and one dead machine are within what the store promises to survive without a wrong answer, so both runs must wait.

| Option | Verdict |
|---|---|
| Trust a sound log after a power cut, as etcd does | Loses the write of the second run |
| Have A say that B's log is as long as it last knew | A was cut off, so it does not know |
| Have A and B commit that C is out | C can return while A is cut off. Either B then takes writes with it, which is the second run again, or a shard with two sound replicas of three stays down |
| Go by the [mileage](../the-group-keeps-each-logs-mileage.md) that A has stored for B | It can show that B's disk is old, but never that it is current, since A was cut off |
| A counter that no copy of the disk includes, as in a TPM | Would tell the runs apart, but takes a write to it for each sync, and hardware that we cannot count on |

**What helps.** A clean stop [seals](../sealing-a-disk.md) the disk, so one reboot at a time needs nobody. Five replicas outlast one dead machine and one power cut.
One command now covers a whole site, and an operator can [give the word in advance](../vouching-for-a-whole-site.md).

**Tests.** `TestAPowerCutWithOneMachineDead` shows it as a known bug. `TestAnUnplannedRebootWaitsUntilTheOperatorVouches` and `TestRebootsWithOneMachineDead` show the wait, and the way on.

**An independent review.** The proof is sound for three machines, and wherever C dies in the power cut itself. It leaves out witnesses on other machines.
If C died earlier, a catalog with a majority that outlasts both faults could record that C is out, and C would need its commit to count again. That would help only larger clusters, and only until healing has replaced C, so it is not built.
