#!/bin/sh
# Shows that the black-box checks can fail. Each line at the end builds the
# program without one safeguard, and the test that it names must object.
set -eu
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
missed=0

# without WHAT TEST OBJECTION FILE SED-SCRIPT
without() {
	sed "$5" "$4" >"$scratch/patched.go"
	if cmp -s "$4" "$scratch/patched.go"; then
		echo "the patch that removes $1 no longer fits $4" >&2
		exit 2
	fi
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$4" "$scratch/patched.go" >"$scratch/overlay.json"
	go build -tags faults -overlay "$scratch/overlay.json" -o "$scratch/keyspace" ./cmd/keyspace
	KEYSPACE_BINARY=$scratch/keyspace go -C conformance test ./faults -count 1 -long -run "$2" -rate 2000 >"$scratch/output" 2>&1 || true
	if caught=$(grep -m 1 -o "$3.*" "$scratch/output"); then
		printf 'without %s: %.170s\n' "$1" "$caught"
	else
		echo "without $1: NOT CAUGHT"
		missed=1
	fi
}

without "the duplicate check" 'NoWriteDoes/three' 'a write runs at most once' \
	internal/state/sessions.go 's/s\.outcomes = slices\.Insert(.*//'
without "the read barrier" 'SplitBrain|NoWriteDoes/three' 'BROKEN' \
	internal/consensus/reads.go 's/if !n\.Serving() {/if true {/; s/^\(		\)done(false)/\1done(n.Serving())/'
without "the recovery rule" 'OnlyCopy/old$' 'a write was acknowledged' \
	internal/consensus/recovery.go 's/if s\.Proven {/if true {/'
without "the log's sync" 'FailingDisk' 'a write was acknowledged' \
	internal/wal/append.go 's/t\.file\.Sync()/error(nil)/'
without "a write's deadline" 'MajorityIsLost' 'a read settles' \
	internal/shardclient/submit.go 's/sendBy: now + wait - /sendBy: now + wait + time.Minute - /'
without "the doubt after an attempt" 'MajorityIsLost' 'a refused write' \
	internal/shardclient/writer.go 's/if reply\.Code\.DidNotRun() && (/if false \&\& (/'
without "a lease's last tenth of a second" 'Constantly' 'never ends early' \
	internal/state/leases.go 's/l\.deadline = now + /l.deadline = now - time.Second\/10 + /'
without "a lease's timely end" 'Constantly' 'a TTL lease ends' \
	internal/state/leases.go 's/l\.deadline = now + /l.deadline = now + time.Second + /'
without "one revision of a watch feed" 'NoWriteDoes/three' 'a watch has no gap' \
	internal/fanout/feed.go 's/ChangesRequest{From: h\.head + 1,/ChangesRequest{From: h.head + 1 + h.head%512\/511,/'
exit $missed
