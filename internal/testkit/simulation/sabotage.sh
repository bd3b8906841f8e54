#!/bin/sh
# Shows that the simulation's checks can fail. Each line at the end removes one
# safeguard from a scratch copy of one file, and the simulation must object.
#
# Usage: internal/testkit/simulation/sabotage.sh [SEEDS]   (the most to try for each)
set -eu
cd "$(dirname "$0")/../../.."
seeds=${1:-20000} test=Seeds
. scripts/sabotage-common.sh

# without WHAT FILE SUBSTITUTION...
without() {
	remove "$@"
	[ -z "$fit" ] || return 0
	go test -vet=off -overlay "$overlay" -c -o "$scratch/simulation" ./internal/testkit/simulation
	"$scratch/simulation" -test.run "$test" -test.timeout 0 -seeds "$seeds" -failures 1 >"$scratch/output" 2>&1 || true
	judge "$1" 'seed [0-9]* at '
}

without "the log's sync" internal/replica/wal/append.go 's/t\.file\.Sync()/error(nil)/'
without "the recovery rule" internal/replica/consensus/recovery.go 's/if s\.Proven && s\.Seal\.Keepers == 0 {/if true {/'
without "the read barrier" internal/replica/consensus/reads.go 's/ Read(done func(ok bool)) {/& if true { done(n.Serving()); return };/'
without "the duplicate check" internal/replica/state/sessions.go 's/s\.outcomes = slices\.Insert(.*//'
without "an attempt's time limit" internal/replica/proposer/batch.go 's/now > w\.appendBy ||//'
without "the check that no read has overtaken a write" internal/replica/proposer/recall.go 's/w\.stamp < k\.passed/false/'
without "the mark of a key that is read" internal/replica/proposer/keyreads.go 's/append(hashes, hashOf(key))/append(hashes, hashOf(key)+1)/'
without "the marks' check of a write with ranges" internal/replica/proposer/readmarks.go 's/return len(s\.ranges) > 0/return false/'
without "the stamp for marks that are forgotten" internal/replica/proposer/readmarks.go 's/generationKeys = .*/generationKeys = time.Millisecond, 1/' 's/m\.forgotten = max(.*//'
without "the marks of the generation before" internal/replica/proposer/readmarks.go 's/generationKeys = .*/generationKeys = time.Second, 1/' 's/ || since < m\.old\.latest .* {/ {/'
without "a get's wait for the queue" internal/replica/proposer/keyreads.go 's/p\.readAfterQueue(n, done)/n.Read(done)/'
without "a get's wait for an open write of its key" internal/replica/proposer/openkeys.go 's/o\.byBucket\[key%keyBuckets\] = o\.taken/_ = key/'
without "a get's wait for an open write of a range" internal/replica/proposer/openkeys.go 's/o\.ofRange = o\.taken//'
without "a get's wait for what is committed" internal/replica/consensus/reads.go 's/n\.readThrough(n\.commit,/n.readThrough(0,/'
without "a failed swap's mark" internal/replica/proposer/failedswaps.go 's/mark(hashOf(key), /mark(hashOf(key)+1, /'
without "a failed swap's wait for the writes behind it" internal/replica/proposer/failedswaps.go 's/ && k\.open\.ran >= s\.awaits//'
without "the probe after a stamp" internal/wire/session/stamps.go 's/ms\[i\]\.heardAt > t/false/'
without "the probe after a reservation" internal/wire/session/stamps.go 's/ && w\.covers(asked, p\.reservation\.mark)//'
without "the probe after a recall" internal/wire/session/stamps.go 's/w\.covers(asked, w\.mark) && //'
without "the doubt after an attempt" internal/wire/session/writer.go 's/if reply\.Code\.DidNotRun() && (/if false \&\& (/'

without "the quorum round of a read" internal/replica/consensus/reads.go 's/r\.raft\.ReadIndex(r\.question())/r.readRoundConfirmed()/'
without "the followers' vouching for a read" internal/wire/shardapi/frames.go 's/return r\.Voters \/ 2/return 0/'
without "the directory's sync" internal/replica/wal/files.go 's/return d\.fs\.SyncDir(d\.path)/return nil/'
without "the rewrite after a failed sync" internal/replica/wal/open.go 's/WriteAt(sectors, /ReadAt(sectors, /'
without "the witness's comparison" internal/replica/wal/open.go 's/return behind/return current/'
without "the new term before a welcome" internal/replica/consensus/recovery.go 's/p\.term < r\.term/true/'
without "the new term in a proof" internal/replica/consensus/recovery.go 's/r\.last\.Term >= r\.proofTerm/true/'
without "the wait for absent replicas" internal/replica/consensus/recovery.go 's/case len(t\.absent) > 0 /case len(t.absent) >= t.quorum /'
without "the refusal when most are lost" internal/replica/consensus/recovery.go 's/case t\.lost >= t\.quorum:/case false:/'
without "the floor of an election" internal/replica/consensus/recovery.go 's/r\.floor = floor//'
without "the wait for a roster to settle" internal/replica/consensus/changes.go 's/Settled: n\.commit >= n\.changes\.settlesAt/Settled: true/'
without "the commit that a leaver knows of" internal/replica/consensus/node.go 's/n\.learnCommit(.*//'
without "the stalled leader's handover" internal/replica/consensus/node.go 's/n\.policy\.tickPolicy()//'
without "all of a seal's keepers" internal/replica/consensus/seal.go 's/if confirmed == r\.seal {/if confirmed.Keepers != 0 {/'
without "the lease clock's restart" internal/replica/consensus/clock.go 's/ShardClock{stamp, now, stamp}/ShardClock{stamp, c.at, stamp}/'
without "the wait before a lean snapshot is kept" internal/replica/state/lean.go 's/return now\.kept >= p\.heldFrom, nil/return true, nil/'

test=APowerCut
without "the wait for the next voters" internal/replica/consensus/tally.go 's/needed = append(needed, next\.voters\.\.\.)//'
without "the wait for a leaver" internal/replica/consensus/tally.go 's/roster\.Voter, roster\.Leaver/roster.Voter/'
without "the excuse of a removed member" internal/replica/consensus/tally.go 's/ || newest\.Removed(id)//'

test=Images
without "the peers' mileages" internal/replica/consensus/behind.go 's/r\.odometer\.knownFurther(m)/false/'

test=Gaps
without "the holders of a gap" internal/replica/consensus/holder.go 's/min(n\.quorumHeld, n\.held())/n.held()/'
without "the wait for a gap to fill" internal/replica/consensus/gap.go 's/through == g\.end\.Index {/true {/'

test=Striped
without "a lease's end in a stripe that is away" internal/replica/state/order.go 's/o\.version < endsLeasesEverywhere && //'
without "the end of renewals at a stripe's recovery" internal/replica/state/rejoin.go 's/o\.leases\.stopRenewals()//'
without "the skipping of entries below the floor" internal/replica/state/floor.go 's/return e\.Permit\.VoidAt(o\.floors.*/return false/'
without "the floor above a silent router's permits" internal/replica/proposer/permits.go 's/k\.void = max(k\.void, r\.holding\.given)//'
without "the floor above abandoned permits" internal/wire/session/openwrites.go 's/ws\.abandoned = a\.permit//'
without "a new ordering leader's floor" internal/replica/proposer/permits.go 's/p\.raiseFloor(p\.recalls\.issue(now), now)/p.permits.void = -1/'
without "a read's wait for the holders of permits" internal/replica/proposer/permits.go 's/case h\.released > read\.after:/case true:/'
without "a router's account of canceled writes" internal/wire/session/openwrites.go 's/heard && !e\.caller\.Canceled()/heard/'
without "a client's count of canceled calls" internal/wire/session/openwrites.go 's/ && givenUp == o\.givenUp//'
without "the stripes' memory of floors" internal/replica/state/rejoin.go 's/ Floors: p\.floors,//'
without "the wait until a stripe has logged the floor" internal/replica/state/order.go 's/floorLogged := .*/floorLogged := true/'
without "the stamp on a write to a stripe" internal/wire/session/writer.go 's/ || w\.marksKeys//'
without "the ordering group's mark for a get" internal/replica/proposer/keyreads.go 's/k\.marks\.markAll(stamp\.Stamp)//'
without "the wait for a reservation of ranges" internal/replica/proposer/reservations.go 's/if shardapi\.RangesHold(.* {/if i < 0 {/'
without "the bar to a late holder's writes" internal/replica/proposer/latereads.go 's/p\.barred = bar//'
exit $missed
