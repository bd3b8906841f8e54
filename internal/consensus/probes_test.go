package consensus

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/disk"
	"keyspace/internal/wal"
)

// A recorder keeps a Node's messages and disk jobs.
type recorder struct {
	sent []*raftpb.Message
	jobs []DiskJob
}

func (r *recorder) Send(_ uint64, m Message)   { r.sent = append(r.sent, m.Raft) }
func (r *recorder) Persist(job DiskJob)        { r.jobs = append(r.jobs, job) }
func (*recorder) SendSnapshot(uint64, Message) {}
func (*recorder) Apply(ApplyJob)               {}

// newLeader returns replica 1 of three, elected by replica 2.
func newLeader(t *testing.T, r *recorder) *Node {
	files, id, members := disk.NewMem(1), wal.Identity{Cluster: "test", Shard: "default", Replica: 1}, []uint64{1, 2, 3}
	founded := wal.Found(files, "/data", id, members, func(io.Writer) error { return nil })
	log, err := wal.Open(wal.Options{FS: files, Dir: "/data", Identity: id})
	if err = errors.Join(founded, err); err != nil {
		t.Fatal(err)
	}
	proven := log.MarkProven()
	n, err := New(Config{
		ID: 1, Members: members, Name: func(id uint64) string { return fmt.Sprint(id) }, Log: log, Outputs: r,
		Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), InflightBytes: 1 << 20,
	})
	if err = errors.Join(proven, err); err != nil {
		t.Fatal(err)
	}
	grants := map[raftpb.MessageType]raftpb.MessageType{raftpb.MsgPreVote: raftpb.MsgPreVoteResp, raftpb.MsgVote: raftpb.MsgVoteResp}
	for n.Status().Leader != 1 {
		if n.Tick(); n.now > 10*electionTicks {
			t.Fatal("it is not elected")
		}
		sent, jobs := r.sent, r.jobs
		*r = recorder{}
		if err := Write(log, jobs); err != nil {
			t.Fatal(err)
		}
		n.Persisted(jobs...)
		for _, m := range sent {
			if grant, ok := grants[m.GetType()]; ok && m.GetTo() == 2 {
				n.Step(Message{From: 2, Proven: true, Raft: &raftpb.Message{Type: &grant, From: m.To, To: m.From, Term: m.Term}})
			}
		}
	}
	return n
}

func TestABacklogOfHeartbeatsGetsOneProbe(t *testing.T) {
	r := &recorder{}
	n := newLeader(t, r)
	answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(n.Term())}
	for beat := range 3 {
		r.sent = nil
		for range 500 {
			n.Step(Message{From: 3, Proven: true, Raft: answer})
		}
		if len(r.sent) != 1 || r.sent[0].GetType() != raftpb.MsgApp {
			t.Errorf("in beat %d it sent %d messages, want one append", beat, len(r.sent))
		}
		for range heartbeatTicks {
			n.Tick()
		}
	}
}
