package state

import (
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// keys is the part of a store that every other part changes: the versions of its keys, and the revisions that number them.
// Whoever writes a version gives it the next revision and then calls advance, so the digest and the timeline never miss one.
type keys struct {
	position
	db       *mvcc.DB
	timeline timeline
	// compactedTimeline has the periods that compactions have taken from timeline, while their history is in memory. It is in no snapshot.
	compactedTimeline timeline
	digests           digests
	unsure            Unsure // is in no snapshot
	// unsureCreates are of every recovery that its keys have been through, here or in a store that they came from.
	unsureCreates shardapi.UnsureCreates
	ofStripe      bool // its revisions come from an ordering group
}

// A position is how far a store has come.
type position struct {
	version  version.Number // by which entries run
	epoch    uint64
	standing standing
	clock    time.Duration
	revision int64
	// Reads below compacted fail. History is kept from an earlier revision for a
	// few seconds more, for lists, watches and duplicates that were under way. Both are -1 at first.
	compacted, kept int64

	// These differ between replicas: see lean.go and unsaved.go.
	heldFrom  int64 // the store was restored without the history before this revision
	pastReads uint64
	unsaved   unsavedSpan
}

// advance takes the next revision, whose changes have been written.
func (k *keys) advance() {
	k.revision++
	k.digests.record(k.revision)
	k.timeline.record(k.clock, k.revision, k.db.RetiredBytes)
}

// restartAt jumps to a revision, and lets go of all history.
func (k *keys) restartAt(revision int64) {
	k.revision, k.compacted, k.kept = revision, revision, revision
	k.timeline, k.compactedTimeline = timeline{retired: k.db.RetiredBytes}, timeline{}
	k.dropUnsavedBefore(max(revision, k.unsaved.end))
}
