package state

import (
	"bytes"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/version"
)

// The last release's continuous backup saves a moment's records as they come, and not the version that wrote them.
func TestAMomentAmidARevokeRestoresAtAVersionThatCanSettleIt(t *testing.T) {
	for revoking, want := range map[bool]version.Number{false: version.First, true: wholeRevokes} {
		live, copied := New(), New()
		defer live.Close()
		defer copied.Close()
		live.leases.set(lease{id: 7, ttl: 60, deadline: time.Minute})
		if revoking {
			live.leases.intents[7] = newIntent(100, time.Second)
		}
		moment := live.Moment()
		same(t, "error", NewReplay([]*Store{copied}).Finish(moment.Revision, moment, moment, nil), nil)
		var saved bytes.Buffer
		snapshot := copied.Snapshot()
		_, err := snapshot.WriteTo(&saved)
		snapshot.Close()
		same(t, "error", err, nil)
		restored, err := Restore(&saved)
		same(t, "error", err, nil)
		defer restored.Close()
		same(t, "version", restored.Stats().Version, want)
	}
}
