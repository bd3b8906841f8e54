package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// outlineEntries are asked of Log.Outline at a time.
const outlineEntries = 4096

// storage is the log as the Raft library sees it.
//
// Before each campaign the library looks through all that is committed and not yet
// applied for a change of members. After a restart that is gigabytes, and the Node would
// do nothing else while they were read. It needs only the entries' types, so it gets only those.
type storage struct {
	Log
	campaigning bool
	applied     *Position // the Node's
	failed      error     // a read of entries that the Node has yet to apply
}

// InitialState has the members at the entry from which the library goes on, if that ends a gap.
func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard, conf, err := s.Log.InitialState()
	if g := s.Gap(); g.Roster != "" {
		conf = raftpb.EnsureConfState(Metadata(Position{}, mustParse([]byte(g.Roster))).GetConfState())
	}
	return hard, conf, err
}

func (s *storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.campaigning {
		return s.Outline(lo, min(hi, lo+outlineEntries))
	}
	entries, err := s.Log.Entries(lo, hi, maxSize)
	switch {
	case err == nil || errors.Is(err, raft.ErrCompacted):
		return entries, err
	case lo <= s.applied.Index:
		return nil, raft.ErrCompacted // only a follower needs these, and a snapshot serves it as well
	}
	s.failed = err // the library would panic on it; flush ends the Node instead
	return nil, nil
}

// stepLibrary gives Raft a message. One that starts a campaign makes it send and apply no
// entries within the step: even an only voter leads no sooner than its own vote is synced.
func (n *Node) stepLibrary(m *raftpb.Message) {
	n.storage.campaigning = m.GetType() == raftpb.MsgHup || m.GetType() == raftpb.MsgTimeoutNow
	_ = n.raft.Step(m) // fails only for a message that Raft should ignore
	n.storage.campaigning = false
}
