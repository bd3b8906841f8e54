package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
)

// A countingLog has entries of 1,000 bytes at every index.
type countingLog struct {
	consensus.Log
	read int
}

func (l *countingLog) Entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	for index := lo; index < hi; index++ {
		e := &raftpb.Entry{Index: new(index), Data: make([]byte, 1000)}
		if index > lo && (index-lo+1)*wal.EntryBytes(e) > maxSize {
			break
		}
		entries, l.read = append(entries, e), l.read+1
	}
	return entries, nil
}

func TestFollowersCatchUpWithNoReadUnderTheLock(t *testing.T) {
	const end, messageBytes, aheadBytes = 1000, 10_000, 40_000
	disk := &countingLog{}
	log := &readAheadLog{Log: disk, runs: map[uint64][]*raftpb.Entry{}}
	next := map[uint64]uint64{2: 1, 3: 500}
	for next[2] < end {
		for follower, lo := range next {
			if log.readAhead(follower, lo, end, aheadBytes); lo == end {
				continue
			}
			before, hi := disk.read, min(lo+1+lo%20, end)
			entries, _ := log.Entries(lo, hi, messageBytes)
			if disk.read > before || len(entries) == 0 || len(entries) > 9 || lo+uint64(len(entries)) > hi {
				t.Fatalf("[%d, %d) gave %d entries, %d from the disk", lo, hi, len(entries), disk.read-before)
			}
			for _, e := range entries {
				if e.GetIndex() != next[follower] {
					t.Fatalf("got entry %d for %d", e.GetIndex(), next[follower])
				}
				next[follower]++
			}
		}
	}
	if log.readAhead(2, 0, 0, aheadBytes); len(log.runs) > 0 || disk.read != 1499 {
		t.Errorf("%d runs are left, after %d reads", len(log.runs), disk.read)
	}
}
