#!/bin/sh
# Shows that the black-box checks can fail. Each line at the end builds the
# program without one safeguard, and the test that it names must object.
set -eu
cd "$(dirname "$0")/../.."
. scripts/sabotage-common.sh

# without WHAT TEST OBJECTION FILE SUBSTITUTION...
without() {
	what=$1 test=$2 objection=$3
	shift 3
	remove "$what" "$@"
	[ -z "$fit" ] || return 0
	go build -tags faults -overlay "$overlay" -o "$scratch/keyspace" ./cmd/keyspace
	KEYSPACE_BINARY=$scratch/keyspace go -C conformance test ./faults -count 1 -long -run "$test" -rate 2000 >"$scratch/output" 2>&1 || true
	judge "$what" "$objection"
}

without "the duplicate check" 'NoWriteDoes/three' 'a write runs at most once' \
	internal/replica/state/sessions.go 's/s\.outcomes = slices\.Insert(.*//'
without "the read barrier" 'SplitBrain|NoWriteDoes/three' 'BROKEN' \
	internal/replica/consensus/reads.go 's/ Read(done func(ok bool)) {/& if true { done(n.Serving()); return };/'
without "a lone read's second vouch" 'LoneCalls/five' 'BROKEN' \
	internal/wire/shardapi/frames.go 's/return r\.Voters \/ 2/return 1/'
without "a vouching follower's look at the term" 'LoneCalls/three' 'BROKEN' \
	internal/replica/consensus/reads.go 's/r\.Leader != n\.leader || r\.Term != n\.term || //'
without "the recovery rule" 'OnlyCopy/old$' 'a write was acknowledged' \
	internal/replica/consensus/recovery.go 's/if s\.Proven && s\.Seal\.Keepers == 0 {/if true {/'
without "the log's sync" 'FailingDisk' 'a write was acknowledged' \
	internal/replica/wal/append.go 's/t\.file\.Sync()/error(nil)/'
without "a write's deadline and its tie to its client" 'MajorityIsLost' 'a read settles' \
	internal/wire/session/writer.go 's/now+wait, now+wait-margin/now+wait, now+wait+time.Minute-margin/' 's/tie: write\.Caller\.Tie(), //' 's/write\.Caller\.Canceled()/false/'
without "the doubt after an attempt" 'MajorityIsLost' 'a refused write' \
	internal/wire/session/writer.go 's/if reply\.Code\.DidNotRun() && (/if false \&\& (/'
without "a lease's last tenth of a second" 'Constantly' 'never ends early' \
	internal/replica/state/leases.go 's/l\.deadline = now + /l.deadline = now - time.Second\/10 + /'
without "a lease's timely end" 'Constantly' 'a TTL lease ends' \
	internal/replica/state/leases.go 's/l\.deadline = now + /l.deadline = now + time.Second + /'
without "one revision of a watch feed" 'NoWriteDoes/three' 'a watch has no gap' \
	internal/router/fanout/feed.go 's/&& !in\.deserted {/\&\& !in.deserted \&\& c.page.marks[i].revision%512 != 511 {/'
without "a quiet watcher's place past a late feed" 'PassALateFeed' 'BROKEN' \
	internal/router/fanout/overtake.go 's/l\.holds(w\.next) && l\.lend(w) {/l.holds(w.next) \&\& len(l.runs) == 0 { w.next = l.through + 9 } else if &/'
without "a lean snapshot's word that it lacks history" 'AskedForThePast' 'BROKEN' \
	internal/replica/state/restore.go 's/rs\.versions = mvcc\.NewRestorer(.*/&; s.heldFrom = s.kept/'
without "a follower's leap" 'MissedAFlood' 'to serve again' \
	internal/replica/consensus/node.go 's/n\.offerLeaps()//'
without "a follower's wait for a get's revision" 'FollowersThatAnswerGets' 'BROKEN' \
	internal/router/stripes/settle.go 's/max(q\.MinRevision, s\.Last\[number\])/q.MinRevision/'
exit $missed
