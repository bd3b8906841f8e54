package consensus

import (
	"errors"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/wal"
)

// A stuckReplica applies nothing, and counts the entries read from its log and its requests for votes.
type stuckReplica struct {
	*wal.Log
	read, asked int
}

func (r *stuckReplica) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := r.Log.Entries(lo, hi, maxSize)
	r.read += len(entries)
	return entries, err
}

func (r *stuckReplica) Send(_ uint64, m Message) {
	if m.Raft.GetType() == raftpb.MsgPreVote {
		r.asked++
	}
}

func (*stuckReplica) SendSnapshot(uint64, Message) {}
func (*stuckReplica) Persist(DiskJob)              {}
func (*stuckReplica) Apply(ApplyJob)               {}

func TestACampaignReadsNoEntriesButHeedsAChangeOfMembers(t *testing.T) {
	const last, entryBytes = 50, 1 << 20
	for _, lastKind := range []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChange} {
		log := newProvenLog(t)
		m := &raftpb.Message{Term: new(uint64(1)), Commit: new(uint64(last))}
		for index := uint64(2); index < last; index++ {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: m.Term, Index: new(index), Data: make([]byte, entryBytes*min(1, 20/index))})
		}
		m.Entries = append(m.Entries, &raftpb.Entry{Term: m.Term, Index: m.Commit, Type: lastKind.Enum()})
		must(t, log.Append([]*raftpb.Message{m}))

		r := &stuckReplica{Log: log}
		n := newNode(t, r, r)
		for range 10 * electionTicks {
			n.Tick()
		}
		if r.read >= last || (r.asked > 0) != (lastKind == raftpb.EntryNormal) {
			t.Errorf("with a last entry of %v it read %d entries, and asked for %d votes", lastKind, r.read, r.asked)
		}
	}
}

// An unreadableReplica cannot read its entries, and keeps the jobs that it is given.
type unreadableReplica struct {
	stuckReplica
	jobs []DiskJob
}

func (*unreadableReplica) Entries(_, _, _ uint64) ([]*raftpb.Entry, error) { return nil, syscall.EIO }
func (r *unreadableReplica) Persist(job DiskJob)                           { r.jobs = append(r.jobs, job) }

func TestANodeThatCannotReadWhatItMustApplyAsksToBeClosed(t *testing.T) {
	log, term, index := newProvenLog(t), new(uint64(1)), new(uint64(2))
	must(t, log.Append([]*raftpb.Message{{Term: term, Commit: index, Entries: []*raftpb.Entry{{Term: term, Index: index}}}}))
	r := &unreadableReplica{stuckReplica: stuckReplica{Log: log}}
	n := newNode(t, r, r)
	for range 10 * electionTicks {
		n.Tick()
	}
	if err := Write(log, r.jobs); !errors.Is(err, syscall.EIO) || r.asked > 0 {
		t.Errorf("its jobs ended with %v, and it asked for %d votes", err, r.asked)
	}
}
