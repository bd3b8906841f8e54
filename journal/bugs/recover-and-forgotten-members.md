# After `recover --catalog`, revisions were reused, logs were ignored, and a machine stayed shut out

**Found by** an independent tester of [the last fix](recover-guesses-the-layout.md), which had caused the first and the third.

| How it showed | Cause | Fix |
|---|---|---|
| Revisions went from 21 back to 12, and a resumed watch skipped writes | A lone replica's log got its seat back and led by itself, though it was an old copy | The supervisor marks such a log as lost before it puts the folder back. Alone, it then serves only once it is forced into a new epoch, even if the command dies |
| A shard was recovered with 10 or 0 of 20 keys, while a majority's logs lay on running machines | Only a lone replica's later logs were sought | Every seat's are. `recover --shard` names them, and refuses until the file places the replicas there. It then lists those members again, and chooses among all the logs |
| `apply` added a removed machine and exited 0, but its certificate stayed shut out | The recovered catalog still listed the machine, so nothing was added | With TLS, `apply` refuses and says to drop the machine first. Such a file could as well be an old one |

A member that has a log stays beside its successor, which may never have caught up.
My first refusal advised an `apply` that was itself refused, since a shard that is down cannot grow. It now can, if a new replica's machine has a log of that seat.

**Not chosen.** The command could have forced the log after it had begun to lead, but it would have served old revisions meanwhile.

**Left.** A machine that does not answer is still not asked for logs. The README has that.

**Tests.** `TestRecoverUsesTheLogOfAMachineThatTheCatalogForgot`, `TestRecoverUsesTheLogsOfAGrowthThatTheCatalogForgot`, `TestARemovedMachineIsDroppedBeforeItIsAddedAgain`.
Only the tester's script, with the advised `apply` added, checks two replicas that had moved. Nothing checks a stripe's forgotten members.

**Cost.** Recovering a group with no leader asks every supervisor once more, and waits for silent ones. No time was measured.
