# A cluster version

**Problem.** A connection refused any other protocol, so each of the four releases restarted the whole cluster. In the one run under load, lease writes paused for 2 s and 0.6% of renewals failed, against a promise of 0.1%.
The first new entry also closed the way back. The catalog, slots and cuts would each have needed another such restart.

**Decision.** One number covers frames, rules and formats. A build speaks two. The one in force is part of each group's state, and an entry with a stamp raises it. `internal/wire/version` states the invariant.

| Choice | Taken | Not taken |
|---|---|---|
| How a log raises it | A stamp in front of an ordinary entry. An older build stops at the first byte, having changed nothing | An operation. An older build answers an unknown one with Malformed and goes on. A stripe would also hold it, and follow later directives, before it ran it |
| Where a snapshot keeps it | In its format byte, which older builds already refuse | A record, beside a format that would have to be kept in step |
| How the log shuts older builds out | The applier raises the header once the stamp has run | The log looks into entries and snapshots. That closes a gap of one sync, in which the older build stops at the stamp anyway |
| Where a leader keeps the order to raise | In that same header. It stamps entries while its log requires more than its state has | In memory. A new cluster needs the order before it has a leader |
| A new cluster's version | Founders write the oldest state, and their logs require the newest | Founders write the newest state. One that is founded again after losing its disk would differ from its peers |
| Who finalizes | The operator | The leader, once all peers can. Then a bad build could not be taken back an hour later |
| A machine that is down | Does not hold finalizing up, and is refused if it returns with the old build | Waiting for all. Among 1,000 machines one is always down |

`POST /version?to=N` is the whole order. It can be repeated, a late one does nothing, and a leader refuses it while an older build is connected. So a controller can send it in place of `keyspace finalize`.
Groups change at different moments. Stripes go before their ordering group, and a later feature that spans shards must ask each.
Beacons do not carry the version, since no router needs it yet. The next version can add that for connections of its own.

**Deleted.** `restart --together` now serves only protocol 8. Gone are the trial on each machine for builds that could not inspect a program, and `POST /kill` in every process and supervisor.
Earlier releases upgrade by a stop of every machine, which ends the known issue of a keeper that hangs. `together.go` and `trial.go` can go with the release after this one.

**A wrong guess.** We expected to delete the flags `Undated`, `Unclaimed` and `Unwitnessed`. They are not for older peers but for older logs, which must still replay as they ran, so they stay.
For the same reason nothing forces a snapshot after finalizing: no replay rule may be deleted yet.

**Testing.** This build has no version before its own, so `harness.Next` builds the next release with an overlay. It changes two rules: one that clients see, and one that only makes replicas differ if they change versions at different writes.
The simulation runs under the same overlay, so its faults meet the stamp. With the version left out of snapshots, it fails at seed 3. It has one build, so only the tests with real processes mix two.

**Measured.** Three supervisors on loopback without TLS, with the drill, on four cores of a very busy machine, so the times are only indicative. One run of `keyspace drill --scale 0.1 --event-rate 5000 --duration 75s`, in which
`restart` took 26 s for 21 processes, each supervisor was restarted, and `finalize` took 0.3 s. All 49,800 renewals were stored and delivered, with a p99 of 11 ms, and no answer was wrong.
That keeps the promise and misses the gate of 10 ms, as did two of the six intervals before the upgrade began. The full flood was not run.

The rolling test first seemed to show a gap of 2.1 s between writes, and we blamed clients' redialing. Pauses between the machines changed nothing. No write took over 1.3 s, so it is most likely the load's own ending, which the measure included.
