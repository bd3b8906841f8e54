package replica_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func startOrderingGroup(t *testing.T, stripes int) *testShard {
	t.Helper()
	cluster, err := topology.Parse(fmt.Appendf(nil, "id: %q\nshards: [{name: default, stripes: %d}]", topology.Default(2379).ID, stripes))
	if err != nil {
		t.Fatal(err)
	}
	return startShardIn(t, 8<<20, cluster)
}

// The test speaks for the stripes, which have logged nothing. So the snapshot is all range deletes, and has no key.
func TestAnIdleOrderingGroupSavesNoSnapshots(t *testing.T) {
	const stripes = 4
	s := startOrderingGroup(t, stripes)
	do := func(op shardapi.Op, body []byte) shardapi.Code {
		return s.client.Do(t.Context(), op, body, admission.Ticket{Level: admission.System, Cost: admission.Cost(len(body))}).Code
	}
	key, random := make([]byte, shardapi.PageBytes/2), rand.NewChaCha8([32]byte{})
	for range 6 {
		_, _ = random.Read(key)
		deletion, _ := proto.Marshal(&etcdserverpb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}})
		s.await("a range delete", func() bool {
			var reports sync.WaitGroup
			for stripe := range stripes {
				reports.Go(func() { do(shardapi.OpReport, shardapi.Report{Stripe: stripe}.Append(nil)) })
			}
			reports.Wait()
			code := do(shardapi.OpDeleteAcross, deletion)
			return code == shardapi.OK || code == shardapi.Unknown
		})
	}
	saved := func() string {
		names, _ := filepath.Glob(filepath.Join(s.dataDir(s.replicas()[0]), "*.snap"))
		return strings.Join(names, " ")
	}
	founding := saved()
	s.await("a snapshot", func() bool {
		s.put("refused", key) // only to lengthen the log
		time.Sleep(50 * time.Millisecond)
		return saved() != founding
	})
	last, since := saved(), time.Now()
	s.await("an end of the snapshots", func() bool {
		if name := saved(); name != last {
			last, since = name, time.Now()
		}
		return time.Since(since) > 4*time.Second
	})
}

// holdReads is a router whose far client always has a write on its way.
func (s *testShard) holdReads(length time.Duration) {
	leader := s.leader()
	conn, err := link.Dial(s.t.Context(), leader.Address, nil, link.Hello{Cluster: s.cluster.ID, Shard: leader.Shard.Name, To: leader.RaftID, Purpose: link.Writes})
	s.must(err)
	s.t.Cleanup(conn.Close)
	go func() {
		release := shardapi.Release{Keeps: true}
		conn.Send(shardapi.FrameRelease, release.Append)
		for {
			kind, payload, err := conn.Receive()
			if err != nil {
				return
			}
			if permit, _ := shardapi.ParsePermit(payload); kind == shardapi.FramePermit {
				release.Heard = permit.Stamp
			}
			if release.Released == release.Heard || conn.More() {
				continue
			}
			for began := time.Now(); time.Since(began) < length; time.Sleep(10 * time.Millisecond) {
				conn.Send(shardapi.FrameRelease, release.Append)
			}
			release.Released = release.Heard
			conn.Send(shardapi.FrameRelease, release.Append)
		}
	}()
}

// startStripe runs the first stripe beside its ordering group.
func (s *testShard) startStripe() (*topology.Shard, *shardclient.Client) {
	stripe := s.cluster.Default().Stripes[0]
	for _, r := range stripe.Replicas {
		r.Address, r.AdminAddress = freeAddress(s.t), freeAddress(s.t)
		s.must(replica.Found(s.cluster, r.ID, s.dataDir(r)))
	}
	for _, r := range stripe.Replicas {
		s.start(r)
		s.t.Cleanup(func() {
			s.stop(r)
			s.must(wal.RemoveMachineWitness(wal.Identity{Cluster: s.cluster.ID, Shard: stripe.Name, Replica: r.RaftID}, s.dataDir(r)))
		})
	}
	client := shardclient.New(shardclient.Options{Cluster: s.cluster, Shard: stripe, Log: s.logger("stripe's client")})
	s.t.Cleanup(client.Close)
	return stripe, client
}

func TestAStripeAnswersReadsThatItsOrderingGroupHolds(t *testing.T) {
	s := startOrderingGroup(t, 2)
	_, client := s.startStripe()
	read := func() bool {
		return client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRevision, Linearizable: true}).Code == shardapi.OK
	}
	s.await("a read", read)
	s.holdReads(1500 * time.Millisecond)
	time.Sleep(200 * time.Millisecond) // for the leader to hear of it
	s.await("a read that is held", read)
}

// A replica on a full disk saves a snapshot without the history that has just been compacted.
func TestAStripeLogsAFloorThoughItsSnapshotsLackHistory(t *testing.T) {
	t.Parallel()
	s := startOrderingGroup(t, 2)
	stripe, client := s.startStripe()
	do := func(c *shardclient.Client, op shardapi.Op, body []byte, want shardapi.Code) (reply shardapi.Reply) {
		s.await(fmt.Sprint("operation ", op), func() bool {
			reply = c.Do(t.Context(), op, body, admission.Ticket{Level: admission.System, Cost: admission.Cost(len(body))})
			return reply.Code == want
		})
		return reply
	}
	each := func(step func(*topology.Replica)) {
		for _, r := range stripe.Replicas {
			step(r)
		}
	}
	key := []byte("k")
	for topology.StripeOf(key, 2) != 0 {
		key = append(key, 'k')
	}
	put, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: key})
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	churn, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: key, Value: value, Lease: 1})

	each(func(r *topology.Replica) { s.disk(r).noSnapshots.Store(true) })
	for range 16 {
		do(client, shardapi.OpPut, churn, shardapi.LeaseNotFound)
	}
	compact, _ := proto.Marshal(&etcdserverpb.CompactionRequest{Revision: do(client, shardapi.OpPut, put, shardapi.OK).Revision})
	do(s.client, shardapi.OpCompact, compact, shardapi.Compacted)
	for range 4 { // to bring the compaction into every log, as committed
		do(client, shardapi.OpPut, put, shardapi.OK)
	}
	each(s.stop)
	each(func(r *topology.Replica) {
		s.disk(r).noSnapshots.Store(false)
		s.disk(r).full.Store(true)
		s.start(r)
		s.await("a snapshot", func() bool { _, saved := s.said.Load(r.ID + ": saved a snapshot"); return saved })
		s.stop(r)
		s.disk(r).full.Store(false)
	})
	deposed := s.leader() // its successor raises the floor
	s.stop(deposed)
	s.start(deposed)

	each(s.start)
	do(client, shardapi.OpPut, put, shardapi.OK)
	s.await("a read", func() bool {
		return client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRevision, Linearizable: true}).Code == shardapi.OK
	})
}
