package state

import (
	"bytes"
	"testing"
)

func TestASnapshotWithoutCompactedHistoryGrowsIntoTheSameState(t *testing.T) {
	whole, small := newShard(t), newShard(t)
	whole.put("k", []byte("compacted"), 0)
	whole.put("k", []byte("between"), 0)
	whole.compact(whole.put("k", []byte("history"), 0))
	whole.put("k", []byte("current"), 0)
	snapshot := whole.CompactedSnapshot()
	usable, err := snapshot.Usable()
	saved := whole.save(snapshot)
	same(t, "usable, error and old value saved", []any{usable, err, bytes.Contains(saved, []byte("compacted"))}, []any{true, nil, false})

	small.restore(saved)
	small.now = whole.now
	whole.pass(compactionGrace)
	small.pass(compactionGrace)
	same(t, "incomplete", small.Stats().Incomplete, false)
	same(t, "snapshot", small.save(small.Snapshot()), whole.save(whole.Snapshot()))
}
