package wal

import "go.etcd.io/raft/v3/raftpb"

// maxCachedEntries keeps the cache of a log with tiny entries, an idle one above all, small.
const maxCachedEntries = 4096

// An entryCache holds the last entries of the log.
type entryCache struct {
	entries []*raftpb.Entry // consecutive
	bytes   int64
	limit   int64
}

// get returns an entry, or nil if it is not cached.
func (c *entryCache) get(index uint64) *raftpb.Entry {
	if len(c.entries) == 0 || index < c.entries[0].GetIndex() {
		return nil
	}
	return c.entries[index-c.entries[0].GetIndex()]
}

// update follows a write that left the log starting after base, and that
// dropped all earlier entries if emptied is set.
func (c *entryCache) update(base uint64, emptied bool, added []*raftpb.Entry) {
	for n := len(c.entries); n > 0 && (emptied || (len(added) > 0 && c.entries[n-1].GetIndex() >= added[0].GetIndex())); n-- {
		c.release(n - 1)
		c.entries = c.entries[:n-1]
	}
	c.entries = append(c.entries, added...)
	for _, e := range added {
		c.bytes += int64(len(e.Data))
	}
	for len(c.entries) > 0 && (c.bytes > c.limit || len(c.entries) > maxCachedEntries || c.entries[0].GetIndex() <= base) {
		c.release(0)
		c.entries = c.entries[1:]
	}
}

func (c *entryCache) release(i int) {
	c.bytes -= int64(len(c.entries[i].Data))
	c.entries[i] = nil
}
