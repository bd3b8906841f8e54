# `move-leader` gave up after one election

**Found by** running the tests on a machine with a load of 700, and once before at about 300.

**How it showed.** `move-leader leases-3` exited 1 with `leases-2 leads instead of leases-3`. All three replicas were sound.

**Cause.** A handover is an election that one replica is told to begin. That one stalled, and another won 0.5 s later.

**Fix.** The command asks whoever then leads, three times in all.

**Test.** `TestMoveLeaderAsksAgainIfAnotherWinsTheElection`.

## The rest of that run

The suite ran on 17 cores that others were using too, and took nearly four times as long as on 32 idle ones. Twenty-two tests of etcd's API failed in the same stretch, most with `no leader` or a lease that had run out.
We read their messages and changed none of them. `TestClientsKeepTheirLastEndpoint` closed a client and at once expected the router to know, so it now waits for that.
