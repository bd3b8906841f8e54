# A recovery beside a silent machine takes two commands

**The problem.** At 22ef8551, `recover --shard` worked with one machine of three dead and one wiped. It [now refuses](bugs/recover-guesses-the-layout.md) until `recover --catalog` has run, and two tests gained that step. We looked for a safe way back.

**What the command cannot know.** Call the survivor b, the silent machine c and the wiped one a. Together a and c were a majority of the catalog. While b was off or cut off, they may have committed anything: another layout, or a denial.
Nothing on b differs from a history in which they did not. Neither does the caller's file, since healing edits none and another operator has their own. So the command must act alike in both, and has two choices.

| One command that | What happened when it was built |
|---|---|
| Leaves the catalog alone, as 22ef8551 did | c returns with the later layout, and the recovered logs are set aside: [10 of 10 new writes lost](bugs/recover-goes-by-a-stale-catalog.md) |
| Also restarts the catalog | c is overruled in everything, though the operator named one shard. [Another shard had 0 of 20 keys](bugs/a-shards-recovery-rolls-the-catalog-back.md). Its logs would now be kept, but it would be down, and a denial that only c has would be lifted for good |

**The choice.** We keep the step. The second harm is just what `recover --catalog --accept-data-loss` asks consent for, and the refusal names that command. The changelog has it among the steps of an upgrade.

| Not built | Why |
|---|---|
| Trust b if it has run ever since it last heard a leader | A cut looks to b just like the death of a and c |
| Leave the catalog alone, and have b overrule c only if c returns with another layout of that shard | Machines would restart the catalog by themselves. One that was off while the catalog regained its majority would later overrule a live one, unless revisions recorded each such order. That is a new protocol, to save one command |
