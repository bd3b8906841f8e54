# Snapshots met a disk's limit at full speed, and stalled renewals

**Found by** `TestPromise/NoQuorum`, now and then, and shown every time by an independent tester: 2,000 Events a second, on a tight disk that Linux limits to 40 MB/s. The renewals' p99 was 158 to 291 ms.

**Cause.** Finding a disk's limit cost too much, for three reasons.

- The pace began at 2 GiB/s, and a rate that nobody used never fell. So the first snapshots went out in steps of up to 2 MiB, and three of those are 150 ms of that disk.
- Writers saved up tokens during a stall, and spent them as it ended. That used up the next tenth of a second's allowance, so a renewal's get and its swap each met a stall.
- A trial of a known limit ended only when critical syncs were late for 60% of a window, which takes two and a half times the limit.

**Fix.** The pace starts at 48 MiB/s, grows by half in each window while it is used, and sinks back when it is not. A late critical sync cancels saved tokens.
A trial ends at 20%, if the disk delivered about its known capacity.

`TestFindingADisksLimitKeepsCriticalSyncsQuick` models Linux's throttle. This is its critical p99 over 20 s, in ms, for the eight cases that limit only bytes:

| Change | Range |
|---|---|
| None | 73 to 231 |
| A low start | 62 to 73 |
| And no saved tokens | 47 to 58 |
| And shorter trials, with the final steps | 28 to 55 |

Its three cases that limit operations give 52 to 58 ms, and gave 58 to 75.

**What failed.** A low rate makes small steps, and those starved a flood on a disk of 400 declared operations a second: its p99 went from 0.4 to 50 s. A least step of 256 KiB did not cure that, and gave a plain slow disk 12 ms where its test allows 10.
The least step is now 128 KiB, half that on a disk found to be slow, and 512 KiB where operations are declared. Cancelling tokens alone also failed `TestPace` on a cap with long stops, by under 1 ms, until trials were shortened.

We did not stagger the snapshots of a tight disk, as the tester proposed. They share one pace, and a tight disk cannot wait.

**Cost.** By the pace's arithmetic, a flood of 200 MB/s that begins from rest is held back for about 0.4 s.
