package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
)

type tightDisk struct {
	disk.FS
	free int64
}

func (d tightDisk) Free(string) (int64, error) { return d.free, nil }

// gateOnATightDisk returns the gate of one of so many stripes, whose disk takes so many more bytes of log.
func gateOnATightDisk(stripes, takes int64) *catchUpGate {
	const reserved = 188 << 20
	reserve := diskReserve{floor: reserved, saved: reserved / 2, least: reserved / 4, mates: stripes}
	return newCatchUpGate(&opening{process: &process{files: tightDisk{free: reserve.least + takes}, diskReserve: reserve}})
}

func mebibyteAt(index uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Data: make([]byte, 1<<20)}}
}

func TestStripesFetchNoMoreOfTheirGapsThanTheirDiskTakes(t *testing.T) {
	const takes = 23 << 20
	for stripes := int64(1); stripes <= 4; stripes++ {
		gate, fetched := gateOnATightDisk(stripes, takes), int64(0)
		for fetched <= takes && gate.admits(&consensus.Message{Fill: mebibyteAt(2)}) {
			fetched += 1 << 20
		}
		if fetched == 0 || fetched > takes/stripes {
			t.Errorf("%d fetch %d MiB each, and their disk takes %d", stripes, fetched>>20, takes>>20)
		}
		if len(gate.wake) == 0 {
			t.Errorf("%d never ask how much is to come", stripes)
		}
		if rest := (backlog{Bytes: takes/stripes + 1, KeyBytes: 1 << 20, CanSave: true}); !gate.measure().needsNewSnapshot(rest, true) {
			t.Errorf("%d go on to fetch %d bytes each", stripes, rest.Bytes)
		}
	}
}

func TestAFollowerThatAwaitsASnapshotStillTakesWhatTheQuorumNeeds(t *testing.T) {
	const committed = 7
	gate := gateOnATightDisk(1, 0)
	gate.waits.Store(true)
	admits := func(entries []*raftpb.Entry) bool {
		return gate.admits(&consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Commit: new(uint64(committed)), Entries: entries}})
	}
	if admits(mebibyteAt(committed)) {
		t.Error("it takes an old entry")
	}
	if !admits(mebibyteAt(committed+1)) || !admits(nil) {
		t.Error("it holds back a new entry, or an empty append")
	}
	gate.needed.Store(true)
	if !admits(mebibyteAt(committed)) || gate.admits(&consensus.Message{Fill: mebibyteAt(2)}) {
		t.Error("while it is needed it holds back an entry after its gap, or fetches the gap")
	}
}

func TestAFollowerWaitsOnlyForASnapshotThatCanHelp(t *testing.T) {
	const mib = 1 << 20
	room := catchUpRoom{log: 4 * mib, snapshot: 50 * mib}
	for name, c := range map[string]struct {
		backlog
		hasGap, waits bool
	}{
		"too much log":                  {backlog{Bytes: 200 * mib, KeyBytes: 14 * mib, CanSave: true, Commits: true}, false, true},
		"too large a snapshot":          {backlog{Bytes: 60 * mib, IsSnapshot: true, KeyBytes: 14 * mib, CanSave: true, Commits: true}, false, true},
		"a snapshot that fits":          {backlog{Bytes: 40 * mib, IsSnapshot: true, KeyBytes: 14 * mib, CanSave: true, Commits: true}, false, false},
		"a log that fits":               {backlog{Bytes: 3 * mib, KeyBytes: mib, CanSave: true}, true, false},
		"keys that do not fit":          {backlog{Bytes: 200 * mib, KeyBytes: 60 * mib, CanSave: true, Commits: true}, false, false},
		"keys as large as the log":      {backlog{Bytes: 40 * mib, KeyBytes: 40 * mib, CanSave: true, Commits: true}, false, false},
		"a peer that cannot save":       {backlog{Bytes: 200 * mib, KeyBytes: 14 * mib, Commits: true}, false, false},
		"a leader that needs it":        {backlog{Bytes: 200 * mib, KeyBytes: 14 * mib, CanSave: true}, false, false},
		"a leader that has had it leap": {backlog{Bytes: 200 * mib, KeyBytes: 14 * mib, CanSave: true}, true, true},
		"too little log to leap over":   {backlog{Bytes: leapBytes, KeyBytes: mib, CanSave: true, Commits: true}, false, false},
	} {
		if waits := room.needsNewSnapshot(c.backlog, c.hasGap); waits != c.waits {
			t.Errorf("%s: it waits: %v", name, waits)
		}
	}
}
