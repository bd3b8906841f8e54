# A lease leader that alone was short of CPU kept leading

**Found by** an independent test of floods and sick machines.

**How it showed.** The leader's process was held to 5% of a core, beside two sound followers. It still led 30 s later, and `status` said healthy.
8.8% of renewals failed, and the p99 was 4.6 s.

**Cause.** A leader blamed itself only for its disk or its applying, and only if a follower was ahead of it. Nobody gets ahead of a leader that is slow to propose.
Its clock hid the rest: ticks that a starved process misses are dropped, so no job looked old.

**Fix.** Every replica averages how late its ticks are, and says so in its messages. A leader that is late, and four times as late as a quorum of its peers, is sick, and the existing policy moves it.
A tick counts as on time if the process has used over half a core since the last, because a leader's own load would follow it anywhere.

| Try, at 3,000 renewals a second | Handover after | p99 from 8 s on |
|---|---|---|
| Count whole ticks that were missed | 10 to 12 s (one run) | 204 ms |
| Average the lateness itself, from 6 ms on a critical shard | Under 4 s (three runs) | Under 100 ms |

The first try missed because the limit's period was 20 ms, so most stalls were shorter than a tick. Other classes keep a whole tick as their threshold, since they yield cores by design.

**Cost.** One more number in each message, and a system call for each tick. A starved follower that looks well gets leadership back after the cooldown, which doubles each time.

**Not done.** A leader with a slow link, which the same test suspected.

**Test.** `TestALeaderThatAloneIsShortOfCPUHandsOver`. Without the fix it gave up after 60 s.
