package wal

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A log may have one gap, of entries that are committed: see consensus/gap.go. While it has, the methods of raft.Storage
// show a log that begins after the gap. Entries and Outline also serve the head, which runs from the snapshot to the gap.

// A Gap is the entries that a log lacks. The zero Gap is none.
type Gap struct {
	After, AfterTerm     uint64 // where the head ends
	Through, ThroughTerm uint64
	Roster               string // as Leap was given it
}

// Gap never waits for the disk.
func (l *Log) Gap() Gap {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	if v.headEnd == 0 {
		return Gap{}
	}
	g := Gap{After: v.headEnd, AfterTerm: v.manifest.snapshot.term, Through: v.base.index, ThroughTerm: v.base.term, Roster: v.gapRoster}
	if len(v.head) > 0 {
		g.AfterTerm = v.head[len(v.head)-1].term
	}
	return g
}

// Leap drops the entries after a committed one, and has the log end at a later entry that it does not hold. A log with a gap can only leap from its head, and further.
// It keeps roster until the gap closes. Builds before cluster version 10 ignore that, so Require it first, or give none.
func (l *Log) Leap(after, index, term uint64, roster string) error {
	return l.edit(func(c *change) error {
		widens := c.headEnd != 0
		if widens && (after != c.headEnd || index <= c.base.index) || after < max(c.snapshot.index, 1) || after > l.lastIndexLocked() || index <= after {
			return fmt.Errorf("cannot leap from entry %d to %d", after, index)
		}
		c.headEnd, c.base, c.commit, c.empties = after, entryID{index, term}, index, true
		if !widens || roster != "" {
			c.gapRoster = roster
		}
		return nil
	})
}

// Fill stores the first entries of the gap.
func (l *Log) Fill(entries []*raftpb.Entry) error {
	return l.edit(func(c *change) error {
		first, last := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
		if c.headEnd == 0 || first != c.headEnd+1 || last > c.base.index {
			return fmt.Errorf("entries %d to %d do not begin a gap", first, last)
		}
		c.headEnd, c.entries, c.fills = last, entries, true
		return nil
	})
}

// FillBySnapshot puts a snapshot that came through ReceiveSnapshot in place of the head. It must be of an entry in the gap or after it.
func (l *Log) FillBySnapshot(meta *raftpb.SnapshotMetadata) error {
	return l.edit(func(c *change) error {
		id := idOf(meta)
		if c.file = l.findStaged(id); c.file == nil || c.headEnd == 0 || id.index <= c.headEnd || !l.passesThroughLocked(id) {
			return fmt.Errorf("snapshot %d of term %d has not been received, or fills no gap", id.index, id.term)
		}
		c.snapshot, c.copied = id, id.index
		return nil
	})
}

// DropAfterGap leaves only the head, in a log that is Lost.
func (l *Log) DropAfterGap() error {
	return l.amend(func(c *change) {
		if c.headEnd != 0 {
			c.base, c.commit, c.last = c.snapshot, c.headEnd, c.headEnd
			c.headEnd, c.lost, c.empties = 0, true, true
		}
	})
}

// passesThroughLocked reports whether a committed entry is one of the log's, its head and its gap included.
func (l *Log) passesThroughLocked(id entryID) bool {
	term, err := l.termLocked(id.index)
	return err == nil && term == id.term || l.view.headEnd != 0 && id.index < l.view.base.index
}

// settleGap closes a gap that the head or the snapshot has crossed.
func (m *manifest) settleGap() {
	if m.headEnd == 0 {
		return
	}
	if m.headEnd = max(m.headEnd, m.snapshot.index); m.headEnd < m.base.index {
		return
	}
	if m.headEnd = 0; m.snapshot.index < m.base.index {
		m.base = m.snapshot
	}
}

// showHeadLocked moves slots to and from the head, for a change to a log that has a gap or gets one.
func (l *Log) showHeadLocked(c change, filled []slot) {
	v := &l.view
	if v.headEnd == 0 {
		v.head = slices.Clone(v.slots[c.snapshot.index-v.base.index : c.headEnd-v.base.index])
	}
	v.head = append(v.head[min(c.snapshot.index-v.manifest.snapshot.index, uint64(len(v.head))):], filled...)
	if c.empties {
		v.slots = nil
	}
	if c.headEnd == 0 {
		v.head, v.slots = nil, append(v.head, v.slots...)
	}
}
