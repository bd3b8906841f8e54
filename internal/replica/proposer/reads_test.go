package proposer

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A loneLeader is the only replica of its shard. Its disk and its state work only when told to.
type loneLeader struct {
	t         *testing.T
	log       *wal.Log
	node      *consensus.Node
	diskJobs  []consensus.DiskJob
	applyJobs []consensus.ApplyJob
	applied   consensus.Position
}

func (*loneLeader) Send(uint64, consensus.Message)         {}
func (*loneLeader) SendSnapshot(uint64, consensus.Message) {}
func (l *loneLeader) Persist(job consensus.DiskJob)        { l.diskJobs = append(l.diskJobs, job) }
func (l *loneLeader) Apply(job consensus.ApplyJob)         { l.applyJobs = append(l.applyJobs, job) }

func (l *loneLeader) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func newLoneLeader(t *testing.T) *loneLeader {
	l, files, id := &loneLeader{t: t}, disk.NewMem(1), wal.Identity{Cluster: "test", Shard: "default", Replica: 1}
	err := wal.Found(files, "/data", id, []uint64{1}, func(io.Writer) error { return nil })
	l.must(err)
	l.log, err = wal.Open(wal.Options{FS: files, Dir: "/data", Identity: id})
	l.must(err)
	l.must(l.log.MarkProven())
	l.node, err = consensus.New(consensus.Config{
		ID: 1, Members: roster.Of([]uint64{1}, nil).Members, Name: func(id uint64) string { return fmt.Sprint(id) }, Log: l.log, Outputs: l,
		Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), InflightBytes: 1 << 20,
	})
	l.must(err)
	for ticks := 0; !l.node.Serving(); ticks++ {
		if ticks == 1000 {
			t.Fatal("it does not lead")
		}
		l.node.Tick()
		l.work()
	}
	return l
}

func (l *loneLeader) work() {
	for len(l.diskJobs)+len(l.applyJobs) > 0 {
		diskJobs, applyJobs := l.diskJobs, l.applyJobs
		l.diskJobs, l.applyJobs = nil, nil
		l.must(consensus.Write(l.log, diskJobs))
		l.node.Persisted(diskJobs...)
		for _, job := range applyJobs {
			for _, e := range job.Entries {
				l.applied = consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}
			}
			l.node.Applied(job, l.applied)
		}
	}
}

// The write may have timed out at its client, which then reads to learn what became of it.
func TestAReadWaitsForAWriteThatIsNotYetInTheLog(t *testing.T) {
	for _, stage := range []string{"queued", "being encoded"} {
		t.Run(stage, func(t *testing.T) {
			l, p := newLoneLeader(t), New(topology.Normal.Policy())
			n := l.node
			p.SetRole(n.Term(), true, 0)
			from, received := &Router{Conn: deafConn{}}, &Batch{}
			received.Add(from, &shardapi.WriteRequest{Term: n.Term(), AppendBy: time.Hour, Command: shardapi.Command{Op: shardapi.OpPut}})
			p.Enqueue(from, received, 0)

			var answers []bool
			read := func(at string) {
				if at == stage {
					p.ReadAfterWrites(n, 1, 0, func(ok bool) { answers = append(answers, ok) })
				}
				if l.work(); len(answers) > 0 || p.Vouches(n, shardapi.Reign{Leader: 1, Term: n.Term(), History: n.Name(), Roster: n.Status().Roster, Voters: 1}, 0) {
					t.Fatalf("a read passed a write that was %s", at)
				}
			}
			read("queued")
			p.Take(n, 0)
			read("being encoded")
			if p.Propose(n, []byte("write"), 0); len(answers) > 0 {
				t.Fatal("a read passed a write that was not applied")
			}
			if l.work(); len(answers) != 1 || !answers[0] {
				t.Errorf("once the write was applied, the read was answered with %v", answers)
			}
		})
	}
}
