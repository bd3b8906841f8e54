# Each shard times its own part of a TTL lease

**The problem.** A unified port's lease was timed only by the default shard, and other shards held copies with no timer. So copies needed sweeps to end them, audits after a restore,
seals before a Revoke, and leases revived in backups. Six open bugs came from those: wrong TTLs after a restore, a lease that came back without its keys, keys that joined
a later grant or another shard's lease, a barred ID in a split, and reads that failed with another shard. [We had rejected timers](the-unified-port.md) because a missed keep-alive
would end keys early. Withholding that keep-alive's acknowledgement answers it.

The protocol and its invariant are in the comment of `internal/router/leaseparts`. The options below were judged by argument, not built, unless they have a figure.

## The first sketch, and its five holes

The sketch was: list the shard at home, then make the part; a keep-alive makes any listed part that is missing; an ended part leaves a marker for ten minutes; a Revoke ends the parts and then the home; a restore needs no audit.

| Hole | What we built instead |
|---|---|
| A put that fails, since its shard is down or full, has already listed that shard. Every later keep-alive fails, for a key that was never stored | Make the part first, closed. Then list it, and then open it. That is a read and three commits for a first put, where a copy took two commits |
| A home's clock stands still while it is down. After ten minutes the marker of an expired part is gone, and a keep-alive makes the part again, empty, and succeeds | A holder numbers its parts, and keeps one span of numbers for each epoch. A missing part inside a span has ended, and one outside was lost. No markers are needed |
| Without that difference, a part that a backup or a recovery of the event shard lacks would end the lease, and its locks in other shards with it | A lost part is made again |
| A backup between the two steps of a Revoke has the lease alive without its keys | The home goes first, and keeps the list in a closed lease so that a repeated Revoke can finish. That also removes the retry for a list that has changed |
| A recovered home that has lost a record confirms keep-alives while the part expires | The first call on each lease in a new epoch searches the holders |

We missed one more until we read the keep-alive stream: an error or a slow answer for one lease holds up all of a client's leases. An answer that waits for parts is now set aside after 250 ms, and a failure gets no answer if the stream has other leases.

## Other choices

| Question | Chosen | Not chosen |
|---|---|---|
| A canceled Revoke whose home step has run | It stops, so a read of each shard still settles it there | Finishing it deletes a key that a read has found |
| TimeToLive | It asks the parts too | The home alone reports time on a lock that has expired |
| A search that meets a shard which is down | A keep-alive passes it over, and tries again next time | Failing would end every lease after a restore with the event shard down |
| Chosen IDs | Each put reads the home and the part, and names the part's number | Refusing them outside their own shard breaks programs. Barring an ID until its parts have ended needs the sweeps again |
| Denied keys in a Revoke, which seals guarded | A restricted client revokes no other identity's lease. That was not enough, and it now [seals its own](sealing-a-restricted-revoke.md) | A condition in each shard's step comes too late, since the home has ended the lease by then |
| Earlier releases' copies | The holder's leader finds each one's home, and takes the three steps. A keep-alive or put that comes first does the same | Waiting for a client misses kube-apiserver's leases, which are never named again |
| An export, since etcd knows a lease by its ID alone | Before its copy it ends each part whose ID has been granted again, and each lease that has outlasted a part. It looks again in the freeze: see below | At first it took up to two reads for each lease, which was too slow for the freeze |
| What stripes are told of a part | A TTL of 0, as of a copy. A recovered ordering group gets it back untimed, and the same search serves | A home's name in every directive and claim |

## What it costs

A Revoke is not atomic across shards. Keys in other shards expire while the home is down. A part stays listed when its last key has gone, so its shard is needed until the lease ends.
If a recovery loses a part's record and the part expires before the next keep-alive, the lease went on without those keys, until [holders remembered their newest expired parts](bugs/a-lease-outlives-an-unlisted-part.md).

| Calls a second | 5fccd61 | With parts |
|---|---|---|
| Keep-alives, with no key elsewhere | 51,400, 61,200, 83,600 | 62,100, 85,400, 86,600 |
| Keep-alives, with a key in another shard | 71,100, 83,800, 95,100 | 20,800, 28,500, 29,200 |
| First puts in another shard | 5,500, 7,100, 9,400 | 4,500, 6,000, 6,000 |
| Revokes of those leases | 2,800, 2,900, 3,600 | 8,200, 10,900, 11,100 |

These are three runs of each in turn, of 10,000 leases on one stream or 128 callers, with two shards of three replicas. All ran on four cores of a very busy machine, so they are only indicative.

We guessed that [a far client's first Revoke](bugs/a-far-clients-first-revoke.md) would now fit in 7 s. It did not, until two wasted pings were found.

## Keep-alives with a part

A profile showed the router using 0.8 of a core, at about 30 µs a call. Half was in the goroutine that renews the parts, and 13% of all in growing that goroutine's stack for one large frame.
A stream had 256 calls under way, each of which now takes two commits in turn.

| Thousands a second, in three rounds | With a part | With none |
|---|---|---|
| Before | 25.8, 28.5, 27.4 | 81, 77, 102 |
| The smaller frame alone | 24.5, 26.8, 21.8 | 71, 72, 69 |
| 1,024 under way alone | 37.3, 36.5, 30.6 | 111, 113, 103 |
| Both, which we kept | 43.9, 44.6, 33.3 | 114, 129, 83 |

The method and the busy machine were as above, with runs of 1 and 2 s. The frame gained nothing by itself, against our guess.
The old rate is out of reach while each call is two entries. One entry for many parts' renewals would come nearer. We did not build it, since kube-apiserver renews no TTL lease.

## An export's second look

An export ended half-expired leases only before its copy, so one that expired in one shard during the copy came alive in etcd without some keys.
Now one read of each shard lists its leases with parts and its open parts, and only those that the two sides disagree on are asked about singly. That is cheap enough to repeat in the freeze, where nothing expires. We did not time it.
A lease whose part has ended is revoked in etcd. Calling the cutover off for that would fail too often, since the shards are fenced a moment apart while Events' leases expire.
A part whose ID has been granted again does call it off, which takes a chosen ID, and the next run ends that part. `TestAnExportMissesNoExpiryThatComesDuringIt` has both cases.

## How it was checked

`TestPartsKeepThePromisesOfALease` runs the real protocol on four real states, with two homes that reuse two IDs. A seed orders the calls, refuses some, runs some after they have timed out, stops shards with their clocks, and rolls holders back.
It does not roll homes back, and has no stripes: tests on running clusters cover those. 1,000 seeds passed, with 58,693 puts, 71,639 keep-alives, 11,670 Revokes, 8,993 recoveries, and 752 leases that an expired part ended.
We broke six of the state's rules in turn, and its usual 60 seeds caught five. `TestALatePartDoesNotHideTheEndOfTheListedOne` was written for the sixth.

`TestLogsThatLentLeasesReplayAsTheyRan` replays 3,600 random entries that 5fccd61 ran, and compares each outcome and twelve snapshots.
