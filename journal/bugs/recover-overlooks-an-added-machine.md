# `recover` overlooked a silent machine that had been added

**Fixed wherever a machine that answers has a trace of it. Found by** the author of [an earlier fix](recover-guesses-the-layout.md), who marked it.

**How it showed.** Machine c was off while d was added, and got a replica and a new key. Then a and b lost their disks, with d off. `recover --shard` restarted the catalog and the shard from c, and never named d. The key was lost.

**Cause.** The command asked only the machines of the catalog's copy, and those of the caller's file if that had a later generation.

**Fix.** It looks for three more traces. While the catalog has no majority, each makes `recover --shard` refuse. After `recover --catalog`, it names what it goes on without.

- The file that any supervisor was started with. A machine with a new disk is usually given the latest.
- The caller's file, even at the copy's own generation. That is how a file looks that was copied before its `apply`.
- A voter in any replica's log that is later than the copy's. A replica goes on while its supervisor hangs.

A machine that only a supervisor's file lists is also asked for its copy and its idle logs.

**Proof that no rule covers the rest.** Take two histories that are the same until c stops. In one, d is added and takes over c's replica. In the other, nothing is added.
In both, a and b then lose their disks, and all three start from the first file, which the caller has too. Every byte that the command can reach is the same, and none holds d's address.
It must recover the second, so it recovers the first.

| Not built | Why |
|---|---|
| Give a machine a vote only once every store knows of it | A dead machine could never be replaced. A majority knows already, and that is what was lost |
| Always ask for `recover --catalog` first | That command knows no more |
| Refuse while a machine with only routers is silent | Its copy may be later, but so may that of any machine that is off. One that answers is heard already |

So the command now says, before and as it restarts the catalog, that a machine which was added later is not asked. That machine keeps its log when it returns.

**Tests.** `TestRecoverNoticesAnAddedMachineThatHasTheBestLog` and `TestRecoverNoticesAVoterThatOnlyALogHas` both failed without the fix. `TestRecoverNoticesAnAddedMachineThatLeftNoTrace` plays the first history, and is marked.

**Cost.** One more request to each supervisor. A machine that was planned and never started makes the operator run `recover --catalog` first. No time was measured.
