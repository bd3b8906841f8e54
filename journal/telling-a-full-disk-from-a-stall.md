# Telling a full disk from a stall

This replaces the second rule of [pacing-bulk-writes.md](pacing-bulk-writes.md). The steps are unchanged.

## The problem

A 60 s flood had a p99 of 200 ms or more, one run in three came back from an outage at a sixth of its rate, and a pod log once stayed slow for 8 s. We had
three guesses and no trace. A line for each tenth of a second, from the governor and the leader's window, settled it in one run:

| Second | Lease syncs late by, ms | Bulk limit, MiB/s | The flood needs 190 |
|---|---|---|---|
| 33.5 | 0, 9, 1, 2 | 3,690 | |
| 34.0 | **50, 47**, 2, 0, 0 | 79 | A trial starts |
| 35.0 | 0, 0, 6, 3, 1 | 104 | The lateness has gone, so the disk "was full" at 132 |
| 39.0 | 2, 3, 2, 0, **74** | 74 | Another stall "confirms" it, and halves the creep |
| 54.0 | | 188 | Back, after 20 s and 1.4 million refusals |

The trial asked whether lateness goes when bulk slows down. **A stall that is over always passes that test.** It also took its ceiling from windows that the stall had emptied.
The model had only noise that goes on for ever, which a trial does recognise.

## What a full disk does that a stall does not

A flood that is over a cap empties the bucket, and its backlog empties the refill at once. So stalls come back to back. They also come back when bulk is
let go, and at the same rate as before. The governor now asks for all three: three late windows close together, a trial that cures them, and two more near the same rate. Only then does it
hold bulk at 85%, for 6 s and then for 51. A sync is late at 8 ms over twice the usual, not 3: windows of 1 to 4 ms are normal on a busy machine, and had started two of that run's four trials.

## Options

`BenchmarkSharedDisk`, 15 s on a loop device capped at 125 MiB/s, in turn with the old rule. All gave 86 to 115 MiB/s.

| Rule | Critical p99, ms | Old rule beside it |
|---|---|---|
| No limit until a strike, and none after a hold (25e764f) | 63, 70, 63 | 17, 74, 19 |
| The limit rises by 8% from the ceiling after a trial or hold | 55, 46, 40 | 17, 22, 13 |
| Always a limit, rising by steps and not while syncs are late (c2d8f40). **Kept** | 40, 27, 42 | 58, 18, 20 |

**The new rule is worse in that benchmark.** It takes seven stalls of about 45 ms to learn a disk, all in the first ten seconds, and then two a minute. Over the drill's minute
on the same device (`events-housekeeping`, one run each) it was better: a lease p99 of 23 ms against 40, for 38,700 events/s against 41,500. The old rule forgot its ceiling between snapshots, and this one does not.
On the uncapped disk, the model's "stall now and then" held the flood back for 15.7 s under the old rule, and for 30 ms under this one.

Considered on paper: a lateness budget of 1% of the time, which a stall every five seconds still spends; and a curve like TCP CUBIC's, whose long stay above the ceiling would let noise keep a false one alive.

## Slight lateness

Deleting gigabytes of log made windows late by 14, 2 and 2 ms, which started a trial. Its ceiling then stayed for the rest of the flood, unproved, since the flood never reached it, and kept the steps small and the trigger light.
A window that is under 8 ms late now counts for a third, and a ceiling with no strike goes after two seconds. The capped drill then gave 21 ms and 37,900 events/s.
On another machine, holds of 10 to 25 s were still suspected in three runs of six before that change, from slow log writes. We have no trace of those.

## Mistakes

- With bulk writers ending the windows, each episode cost one stall more: a stall's report arrived just after the window that should have had it. Critical syncs now end them.
  That also made it easy to count one stall once, where three lease replicas had reported it in two windows.
- The shared file outlives a build. The first new build read an old field as its limit, and wrote 434 KB a second. The layout's number is now in the file's name, and the floor applies on reading.
- The test of stalls was written for the rule with no limit. With one, a flood's backlog clears at three times its rate, and a cold disk takes some tenths of a second to reach it.
  The test now leaves out the first second, and allows 2.0 s for a 1.5 s stall, not 1.8.
