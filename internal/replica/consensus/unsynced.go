package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// An entry is committed once any quorum has synced it, which need not include the leader. But the
// Raft library hands an entry out to be applied only when this replica's own disk has it too. So a
// leader hands such entries out itself, and leaves them out when the library gets to them.

// maxUnsyncedBytes is the most that a leader lets wait for its disk, in memory, and still applies ahead of it.
const maxUnsyncedBytes = 32 << 20

type unsynced struct {
	entries   []*raftpb.Entry // the end of the log
	bytes     int
	handedOut uint64 // the last index that the state has been given
	released  uint64 // the last that the library has handed out
}

// before returns how many of the entries come before an index.
func (u *unsynced) before(index uint64) int {
	if len(u.entries) == 0 || index < u.entries[0].GetIndex() {
		return 0
	}
	return min(int(index-u.entries[0].GetIndex()), len(u.entries))
}

func dataBytes(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.GetData())
	}
	return bytes
}

// add takes entries that replace any at or above the first.
func (u *unsynced) add(entries []*raftpb.Entry) {
	kept := u.before(entries[0].GetIndex())
	u.bytes += dataBytes(entries) - dataBytes(u.entries[kept:])
	u.entries = append(u.entries[:kept], entries...)
}

// synced drops the entries up to last, unless that has been replaced since.
func (u *unsynced) synced(last *raftpb.Entry) {
	if i := u.before(last.GetIndex()); i < len(u.entries) && positionOf(u.entries[i]) == positionOf(last) {
		u.bytes -= dataBytes(u.entries[:i+1])
		clear(u.entries[:i+1])
		u.entries = u.entries[i+1:]
	}
}

// syncedIndex returns where the log on disk ends.
func (v *view) syncedIndex() uint64 { return v.last.Index - uint64(len(v.unsynced.entries)) }

// Unsynced returns those of the entries [lo, hi) that are not on disk yet. It reports false if the log ends before hi.
func (v *view) Unsynced(lo, hi uint64) ([]*raftpb.Entry, bool) {
	u := &v.unsynced
	return slices.Clone(u.entries[u.before(lo):u.before(hi)]), hi <= v.last.Index+1
}

// applyUnsynced hands out the committed entries that wait only for this leader's disk. A change of members waits for the library.
func (n *Node) applyUnsynced() {
	u := &n.unsynced
	if n.role != raft.StateLeader || u.handedOut >= n.commit || u.handedOut < n.syncedIndex() || u.bytes > maxUnsyncedBytes {
		return
	}
	entries := u.entries[u.before(u.handedOut+1):u.before(n.commit+1)]
	if i := slices.IndexFunc(entries, isChange); i >= 0 {
		entries = entries[:i]
	}
	if len(entries) > 0 {
		u.handedOut += uint64(len(entries))
		n.apply(ApplyJob{Entries: slices.Clone(entries)})
	}
}

// notHandedOut takes entries that the library hands out, and returns those that are new.
func (u *unsynced) notHandedOut(entries []*raftpb.Entry) []*raftpb.Entry {
	u.released = entries[len(entries)-1].GetIndex()
	for len(entries) > 0 && entries[0].GetIndex() <= u.handedOut {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		u.handedOut = entries[len(entries)-1].GetIndex()
	}
	return entries
}

// MaySnapshot reports whether a snapshot at an applied index may replace the log up to there.
// The library reads every entry that it does not know to be applied before each campaign, and panics if one is gone.
// On a leader that was ahead of its disk, it learns that only from a later job, which may wait behind others.
func (v *view) MaySnapshot(index uint64) bool { return index <= v.raft.BasicStatus().Applied }
