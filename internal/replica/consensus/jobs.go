package consensus

import (
	"errors"
	"iter"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/wal"
)

// ErrSuperseded is returned by Write once the shard has begun another
// history without this replica. The log has been set aside; open it again.
var ErrSuperseded = errors.New("consensus: the shard was restored or recovered without this replica, so its data was set aside")

// A Log is the durable half of a replica. *wal.Log is one.
type Log interface {
	raft.Storage
	Outline(lo, hi uint64) ([]*raftpb.Entry, error)
	Append([]*raftpb.Message) error
	Sizes() wal.Sizes
	BytesThrough(index uint64) int64
	Gap() wal.Gap
	Leap(after, index, term uint64, roster string) error
	Fill([]*raftpb.Entry) error
	FillBySnapshot(*raftpb.SnapshotMetadata) error
	DropAfterGap() error
	Standing() wal.Standing
	MarkProven() error
	MarkLost() error
	SetMileages(string) error
	SetLineage(wal.Lineage) error
	SetSeal(wal.Seal) error
	Discard(wal.History) error
}

// A DiskJob is work for Write. It either appends or changes the log's standing.
type DiskJob struct {
	append *raftpb.Message
	change func(Log) error
	then   func() // runs in Persisted
}

// Write carries out jobs in order, with one sync for each run of appends. It
// does not touch the Node, so it can run beside it. After an error, drop the Node.
func Write(log Log, jobs []DiskJob) error {
	for len(jobs) > 0 {
		var run []*raftpb.Message
		for len(jobs) > 0 && jobs[0].append != nil {
			run, jobs = append(run, jobs[0].append), jobs[1:]
		}
		var err error
		if run != nil {
			err = log.Append(run)
		} else {
			err = jobs[0].change(log)
			jobs = jobs[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Groups cuts jobs into runs that append at most the given bytes, or that are one job.
func Groups(jobs []DiskJob, mostBytes int) iter.Seq[[]DiskJob] {
	return func(yield func([]DiskJob) bool) {
		start, bytes := 0, 0
		for i, job := range jobs {
			size := dataBytes(job.append.GetEntries())
			if bytes += size; bytes > mostBytes && i > start {
				if !yield(jobs[start:i]) {
					return
				}
				start, bytes = i, size
			}
		}
		yield(jobs[start:])
	}
}

func (n *Node) persist(job DiskJob) {
	n.health.disk.push(n.now)
	n.out.Persist(job)
}

// CommittedWithout reports whether a quorum has committed an entry that this replica has yet to sync. Call it before Persisted.
func (v *view) CommittedWithout() bool { return v.commit > v.syncedIndex() }

// Persisted tells the Node that Write has carried out jobs.
func (n *Node) Persisted(jobs ...DiskJob) {
	if n.retired {
		return
	}
	for _, job := range jobs {
		n.health.disk.pop()
		if job.then != nil {
			job.then()
		}
		if entries := job.append.GetEntries(); len(entries) > 0 {
			n.unsynced.synced(entries[len(entries)-1])
		}
		if !raft.IsEmptySnap(job.append.GetSnapshot()) {
			n.unsynced.released = job.append.GetSnapshot().GetMetadata().GetIndex()
			n.apply(ApplyJob{Restore: true})
		}
		for _, m := range job.append.GetResponses() {
			if m.GetTo() == n.id {
				_ = n.raft.Step(m) // Raft's own message
			} else {
				n.send(m.GetTo(), Message{Raft: m})
			}
		}
	}
	n.flush()
}

// An ApplyJob is work for the state.
type ApplyJob struct {
	// Restore asks for the state to be replaced by the log's newest snapshot. That
	// may be ahead of later jobs, whose entries up to its index are to be skipped.
	Restore bool
	// Entries are committed, and on a leader may not be on its own disk yet. One without data changes nothing.
	Entries []*raftpb.Entry

	changes   []*raftpb.Entry // to the membership; blank in Entries
	responses []*raftpb.Message
}

func (n *Node) apply(job ApplyJob) {
	n.health.apply.push(n.now)
	n.out.Apply(job)
}

// Applied tells the Node that job is done and that the state now stands at the given position.
func (n *Node) Applied(job ApplyJob, at Position) {
	if n.retired {
		if len(job.changes) > 0 {
			n.members.active.index, n.members.passed = math.MaxUint64, nil // so that Roster names no members that the state has left behind
		}
		return
	}
	n.health.apply.pop()
	n.applied, n.health.appliedAt = at, n.now
	for _, change := range job.changes {
		n.applyChange(change)
		n.reads.askQuorum()
	}
	for _, m := range job.responses {
		_ = n.raft.Step(m) // Raft's own message
	}
	n.reads.releaseReads()
	n.flush()
}
