package replica

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
)

// A readAheadLog holds the next entries for each follower that is catching up. Raft
// fetches them under the core's lock, where a read of the disk would hold up every write.
type readAheadLog struct {
	consensus.Log

	mu   sync.Mutex
	runs map[uint64][]*raftpb.Entry // by follower; consecutive, and committed, so they never go stale
}

// Entries implements raft.Storage, which may return fewer than fit.
func (l *readAheadLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if entries := l.held(lo, hi, maxSize); len(entries) > 0 {
		return entries, nil
	}
	return l.Log.Entries(lo, hi, maxSize)
}

func (l *readAheadLog) held(lo, hi, maxSize uint64) []*raftpb.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range l.runs {
		if run = runFrom(run, lo); len(run) == 0 {
			continue
		}
		n, size := 1, wal.EntryBytes(run[0])
		for ; n < len(run) && run[n].GetIndex() < hi && size+wal.EntryBytes(run[n]) <= maxSize; n++ {
			size += wal.EntryBytes(run[n])
		}
		return slices.Clone(run[:n])
	}
	return nil
}

// runFrom returns the part of a run that starts at index, or nil.
func runFrom(run []*raftpb.Entry, index uint64) []*raftpb.Entry {
	if len(run) == 0 || index-run[0].GetIndex() >= uint64(len(run)) {
		return nil
	}
	return run[index-run[0].GetIndex():]
}

// readAhead holds about so many bytes of the committed entries [lo, hi) for a follower,
// in place of what it held. It reads the disk, so call it without the core's lock.
func (l *readAheadLog) readAhead(follower, lo, hi, bytes uint64) {
	l.mu.Lock()
	run := slices.Clone(runFrom(l.runs[follower], lo))
	l.mu.Unlock()

	var held uint64
	for _, e := range run {
		held += wal.EntryBytes(e)
	}
	if next := lo + uint64(len(run)); next < hi && held < bytes-bytes/16 {
		more, _ := l.Log.Entries(next, hi, bytes-held) // Raft will meet any error itself
		run = append(run, more...)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runs[follower] = run; len(run) == 0 {
		delete(l.runs, follower)
	}
}
