package operate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The TTLs of a lease in replicas that differ. No digest covers leases, so they go on differing until a test compares them.
const (
	leaseID                      = 7
	rightTTL, wrongTTL, worseTTL = 3600, 7200, 9000
)

// foundDiffering restarts a cluster's default shard with one lease, which has wrongTTL in some replicas.
func foundDiffering(t *testing.T, c *harness.Cluster, odd ...string) {
	byReplica := map[string]int64{}
	for _, id := range odd {
		byReplica[id] = wrongTTL
	}
	foundWithTTLs(t, c, byReplica)
}

func foundWithTTLs(t *testing.T, c *harness.Cluster, odd map[string]int64) {
	foundEach(t, c, func(id string, store *state.Store) {
		applyTo(t, store, shardapi.OpLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: cmp.Or(odd[id], rightTTL)})
	})
}

// renewedTTL asks the leader, since a renewal is a write.
func renewedTTL(t *testing.T, client *clientv3.Client) int64 {
	reply, err := client.KeepAliveOnce(patient(t), leaseID)
	check(t, err)
	return reply.TTL
}

func applyTo(t *testing.T, store *state.Store, op shardapi.Op, request proto.Message) {
	body, err := proto.Marshal(request)
	check(t, err)
	check(t, store.Apply(state.EncodeEntry(0, shardapi.Command{Op: op, Body: body}.Append(nil)), func(int, shardapi.Reply) {}))
}

// foundEach restarts a cluster's default shard with the state that fill gives each replica.
func foundEach(t *testing.T, c *harness.Cluster, fill func(id string, store *state.Store)) {
	replicas := harness.Shard(c.Status(), "default").AllReplicas()
	c.Stop()
	layout, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	for _, r := range replicas {
		store := replica.EmptyState(layout.Replica(r.ID).Shard)
		fill(r.ID, store)
		snapshot := store.Snapshot()
		check(t, os.RemoveAll(r.DataDir))
		check(t, replica.FoundFrom(layout, r.ID, r.DataDir, 0, func(w io.Writer) error {
			_, err := snapshot.WriteTo(w)
			return err
		}))
		snapshot.Close()
		store.Close()
	}
	c.Up()
}

// valueAt asks the leader, since its Txn writes.
func valueAt(t *testing.T, client *clientv3.Client, revision int64) string {
	reply, err := client.Txn(patient(t)).Then(clientv3.OpPut("other", ""), clientv3.OpGet("key", clientv3.WithRev(revision))).Commit()
	check(t, err)
	return string(reply.Responses[1].GetResponseRange().Kvs[0].Value)
}

func TestAReplicaWhoseKeysDifferIsRebuiltUnasked(t *testing.T) {
	t.Parallel()
	expectRebuiltUnasked(t, 3)
}

func TestAReplicaWhoseHistoryDiffersIsRebuiltUnasked(t *testing.T) {
	t.Parallel()
	expectRebuiltUnasked(t, 2)
}

// expectRebuiltUnasked writes a key at revisions 2 and 3, one of them wrongly in one replica.
func expectRebuiltUnasked(t *testing.T, wrongAt int64) {
	for _, odd := range []string{"default-1", "default-2"} { // the first is the best leader
		t.Run(odd, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: small})
			foundEach(t, c, func(id string, store *state.Store) {
				for _, revision := range []int64{2, 3} {
					value := "right"
					if id == odd && revision == wrongAt {
						value = "wrong"
					}
					applyTo(t, store, shardapi.OpPut, &pb.PutRequest{Key: []byte("key"), Value: []byte(value)})
				}
			})
			client := c.Client("")
			finish := counters(t, client)
			c.WaitFor("it to be rebuilt", func(s adminapi.Status) bool {
				_, after, _ := strings.Cut(c.Log(odd), "not like those of a majority")
				return strings.Contains(after, "voting again") && s.Ready()
			})
			run(t, c, "move-leader", odd, "--dir", c.Dir)
			if got := valueAt(t, client, wrongAt); got != "right" {
				t.Errorf("the key is %q", got)
			}
			finish()
		})
	}
}

func TestAReplicaThatDiffersIsRebuiltUnderLoad(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	const odd = "default-2"
	for role, leader := range map[string]string{"follower": "default-1", "leader": odd} {
		t.Run(role, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: small})
			foundDiffering(t, c, odd)
			client := c.Client("")
			finish := counters(t, client)
			run(t, c, "move-leader", leader, "--dir", c.Dir)
			refused(t, c, odd+" has set its files aside", "check", "default", "--dir", c.Dir)
			awaitAgreement(c)
			run(t, c, "move-leader", odd, "--dir", c.Dir)
			if got := renewedTTL(t, client); got != rightTTL {
				t.Errorf("the TTL is %d", got)
			}
			finish()
		})
	}
}

func TestAReplicaThatDiffersServesUntilItIsCompared(t *testing.T) {
	t.Parallel()
	const odd = "default-2"
	c := harness.Start(t, harness.Options{Config: small})
	foundDiffering(t, c, odd)
	var wrong error
	if ttl := ttlFrom(t, c, odd); ttl == wrongTTL {
		wrong = fmt.Errorf("%s answered %d", odd, ttl)
	} else if ttl != rightTTL {
		t.Errorf("%s answered %d, which no replica has", odd, ttl)
	}
	knownbug.Shows(t, "a replica of which only the TTL leases differ serves until it is compared", wrong)
}

// ttlFrom is renewedTTL under one leader, though a busy machine may cost that the lead.
func ttlFrom(t *testing.T, c *harness.Cluster, leader string) (ttl int64) {
	client := c.Client("")
	reign := func() uint64 {
		for _, r := range harness.Shard(c.Status(), "default").Replicas {
			if r.ID == leader && r.Role == replica.RoleLeader {
				return r.Term
			}
		}
		return 0
	}
	c.WaitFor(leader+" to lead throughout a call", func(adminapi.Status) bool {
		run(t, c, "move-leader", leader, "--dir", c.Dir)
		term := reign()
		ttl = renewedTTL(t, client)
		return term != 0 && reign() == term
	})
	return ttl
}

// expectNoAnswer requires that the default shard answers no kind of request.
func expectNoAnswer(t *testing.T, client *clientv3.Client, keys ...string) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, key := range keys {
		for kind, op := range map[string]clientv3.Op{
			"a put": clientv3.OpPut(key, "late"), "a get": clientv3.OpGet(key), "a serializable get": clientv3.OpGet(key, clientv3.WithSerializable()),
		} {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if _, err := client.Do(ctx, op); err == nil {
					t.Errorf("%s of %s was answered", kind, key)
				}
			})
		}
	}
}

func awaitAgreement(c *harness.Cluster) {
	c.WaitFor("the replicas to agree", func(adminapi.Status) bool {
		_, err := c.Run("check", "default", "--dir", c.Dir)
		return err == nil
	})
	c.WaitReady()
}

// Each replica has another TTL.
func TestAShardWithNoMajorityAnswersNobodyUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	const odd, sound = "default-1", "default-2" // the first is the best leader
	c := harness.Start(t, harness.Options{Config: small})
	foundWithTTLs(t, c, map[string]int64{odd: wrongTTL, "default-3": worseTTL})
	client := c.Client("")
	refused(t, c, "serves nothing", "check", "default", "--dir", c.Dir)
	c.Kill(odd)
	c.WaitFor("every replica to serve nothing, also after a restart", func(s adminapi.Status) bool { return suspended(s) == 3 })
	expectNoAnswer(t, client, "key")

	run(t, c, "check", "--trust", sound, "--dir", c.Dir)
	if got := renewedTTL(t, client); got != rightTTL {
		t.Errorf("the TTL is %d", got)
	}
	awaitAgreement(c)
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	if got := renewedTTL(t, client); got != rightTTL {
		t.Errorf("after its rebuilding, %s says that the TTL is %d", odd, got)
	}
}

func suspended(s adminapi.Status) (n int) {
	for _, r := range harness.Shard(s, "default").AllReplicas() {
		if strings.Contains(r.Problem, "no majority backs") {
			n++
		}
	}
	return n
}

func TestOneReplicaAgainstOneAnswersNobodyUntilTheThirdIsBack(t *testing.T) {
	t.Parallel()
	const odd, away = "default-1", "default-3"
	c := harness.Start(t, harness.Options{Config: small, Args: []string{"--no-restart"}})
	foundDiffering(t, c, odd)
	client, argv := c.Client(""), harness.Find(c.WaitReady(), away).Argv
	c.Kill(away)
	refused(t, c, "serves nothing", "check", "default", "--dir", c.Dir)
	c.WaitFor("both to serve nothing", func(s adminapi.Status) bool { return suspended(s) == 2 })
	expectNoAnswer(t, client, "key")

	c.Spawn(argv...)
	c.WaitFor("the shard to serve unasked", func(s adminapi.Status) bool { return harness.Shard(s, "default").Committing })
	if got := renewedTTL(t, client); got != rightTTL {
		t.Errorf("the TTL is %d", got)
	}
}

func TestAnOutvotedReplicaServesNothingWhileItCannotBeRebuilt(t *testing.T) {
	t.Parallel()
	const odd, away = "default-1", "default-5"
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 5}]\n", Args: []string{"--no-restart"}})
	foundDiffering(t, c, odd)
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	c.Kill(away)
	refused(t, c, "differing from the rest of default: "+odd, "check", "default", "--dir", c.Dir)
	for range 3 {
		refused(t, c, odd+" cannot lead", "move-leader", odd, "--dir", c.Dir)
		if got := renewedTTL(t, c.Client("")); got != rightTTL {
			t.Fatalf("the TTL is %d", got)
		}
	}
}

func TestAReplicaThatNobodyBacksSendsNoSnapshot(t *testing.T) {
	t.Parallel()
	const odd, sound, emptied = "default-1", "default-2", "default-3"
	c := harness.Start(t, harness.Options{Config: small})
	foundWithTTLs(t, c, map[string]int64{odd: wrongTTL, emptied: worseTTL})
	dir := harness.Shard(c.WaitReady(), "default").Replicas[2].DataDir
	refused(t, c, "serves nothing", "check", "default", "--dir", c.Dir)
	c.Pause(emptied)
	check(t, os.RemoveAll(dir))
	c.Kill(emptied)
	logs := func() string { return c.Log(odd) + c.Log(sound) }
	c.WaitFor("a snapshot to be withheld", func(adminapi.Status) bool { return strings.Contains(logs(), "no majority backs") })
	if strings.Contains(logs(), "sent a snapshot") {
		t.Fatal("a snapshot was sent")
	}
	run(t, c, "check", "--trust", sound, "--dir", c.Dir)
	awaitAgreement(c)
	if got := renewedTTL(t, c.Client("")); got != rightTTL {
		t.Errorf("the TTL is %d", got)
	}
}

func TestCheckComparesMoreThanKeys(t *testing.T) {
	t.Parallel()
	const striped = "shards: [{name: default, stripes: 2}]\n"
	grant := func(t *testing.T, s *state.Store) {
		applyTo(t, s, shardapi.OpLeaseGrant, &pb.LeaseGrantRequest{ID: 7, TTL: 3600})
	}
	for name, test := range map[string]struct {
		config string
		odd    int // of the shard's AllReplicas
		spoil  func(*testing.T, *state.Store)
	}{
		"a lease":                      {small, 1, grant},
		"a lease of a stripe":          {striped, 1, grant},
		"a lease of an ordering group": {striped, 7, grant},
		"a follower that is ahead": {small, 2, func(t *testing.T, s *state.Store) {
			applyTo(t, s, shardapi.OpPut, &pb.PutRequest{Key: []byte("key")})
			applyTo(t, s, shardapi.OpDeleteRange, &pb.DeleteRangeRequest{Key: []byte("key")})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: test.config})
			odd := harness.Shard(c.Status(), "default").AllReplicas()[test.odd].ID
			foundEach(t, c, func(id string, store *state.Store) {
				if id == odd {
					test.spoil(t, store)
				}
			})
			refused(t, c, odd+" has set its files aside", "check", "default", "--dir", c.Dir)
			awaitAgreement(c)
		})
	}
}

// A stripe runs no entry without its ordering group.
func TestAStripeThatServesNothingStillTakesAVerdict(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, stripes: 2}]\n"})
	stripe := harness.Shard(c.Status(), "default").Replicas[:3]
	foundEach(t, c, func(id string, store *state.Store) {
		if i := slices.IndexFunc(stripe, func(r adminapi.ReplicaStatus) bool { return r.ID == id }); i > 0 {
			applyTo(t, store, shardapi.OpLeaseGrant, &pb.LeaseGrantRequest{ID: int64(i), TTL: 3600})
		}
	})
	refused(t, c, "serves nothing", "check", "default", "--dir", c.Dir)
	client, keys := c.Client(""), strings.Split("abcdefgh", "")
	var answered atomic.Int64
	var asking sync.WaitGroup
	for _, key := range keys {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if _, err := client.Get(ctx, key); err == nil {
				answered.Add(1)
			}
		})
	}
	if asking.Wait(); int(answered.Load()) == len(keys) {
		t.Error("both stripes answer")
	}
	run(t, c, "check", "--trust", stripe[0].ID, "--dir", c.Dir)
	awaitAgreement(c)
	for _, key := range keys {
		put(t, client, key, "saved")
	}
}

// A leader that differs passes that on with a snapshot. A follower that rebuilt before it would only copy it again.
func TestALeaderThatDiffersIsRebuiltBeforeAFollower(t *testing.T) {
	t.Parallel()
	const follower, leader = "default-2", "default-4"
	for range 3 {
		c := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 5}]\n"})
		foundDiffering(t, c, follower, leader)
		run(t, c, "move-leader", leader, "--dir", c.Dir)
		out, err := c.Run("check", "default", "--dir", c.Dir)
		if !strings.Contains(c.Log(leader), `msg="replicas differ"`) && err != nil && strings.Contains(out, follower+" has set its files aside") {
			c.Stop() // a busy machine has cost it the lead, so both were followers
			continue
		}
		if err == nil || !strings.Contains(out, leader+" has set its files aside") {
			t.Errorf("check gave %v:\n%s", err, out)
		}
		return
	}
	t.Fatal(leader, "never kept the lead until the check")
}

func TestACopyOfAReplicaThatDiffersOutvotesNobody(t *testing.T) {
	t.Parallel()
	const odd, sound, emptied = "default-1", "default-2", "default-3"
	c := harness.Start(t, harness.Options{Config: small})
	foundDiffering(t, c, odd)
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	dir := harness.Shard(c.WaitReady(), "default").Replicas[2].DataDir
	c.Pause(emptied)
	check(t, os.RemoveAll(dir))
	c.Kill(emptied)
	c.WaitFor("it to be rebuilt", func(adminapi.Status) bool { return strings.Contains(c.Log(odd)+c.Log(sound), "sent a snapshot") })
	c.WaitReady()
	// It has copied the odd one, unless that has lost the lead. Then the odd one is left alone against a copy and its source.
	refused(t, c, "nothing is rebuilt", "check", "default", "--dir", c.Dir)
	if out, _ := c.Run("status", "--dir", c.Dir); !strings.Contains(out, "no majority backs") {
		t.Errorf("status says:\n%s", out)
	}
	if strings.Contains(c.Log(sound), "not like those of a majority") {
		t.Errorf("%s has set its files aside", sound)
	}
}

// An earlier release's snapshot may lack what this one works out from that release's log. Replicas that then differed would stop serving.
func TestReplicasOfAnEarlierReleaseAreAlikeWhereverTheirSnapshotsEnd(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release, func(t *testing.T) {
			layout := "shards: [{name: events, stripes: 2}]"
			if release == harness.FirstRelease {
				layout = "shards: [events]"
			}
			c := harness.New(t, harness.Options{Config: layout, Args: []string{"--no-restart"}})
			this := c.Executable
			c.Executable = harness.Release(t, release)
			c.Up()
			client, noise, value := c.Client(""), rand.NewChaCha8([32]byte{}), make([]byte, 256<<10)
			var saving []string
			for _, p := range harness.Processes(c.Status()) {
				if strings.HasSuffix(p.ID, "-3") {
					c.Kill(p.ID) // it will have only the log
				} else if p.ID == "default-1" || p.ID == "events-1" || p.ID == "events-s0-1" {
					saving = append(saving, p.ID)
				}
			}
			unsaved := func(id string) bool { return !strings.Contains(c.Log(id), "saved a snapshot") }
			for ctx, n := patient(t), 0; slices.ContainsFunc(saving, unsaved); n++ {
				_, err := client.Delete(ctx, "/registry/events/none/"+string(value[:100<<10]), clientv3.WithPrefix()) // for an ordering group's log
				check(t, err)
				for _, prefix := range []string{"/other/", "/registry/events/ns/"} {
					lease, err := client.Grant(ctx, 3600)
					check(t, err)
					_, _ = noise.Read(value) // it never fails
					key := fmt.Sprint(prefix, n)
					// The branch that is not taken lengthens only the log, so a snapshot falls due.
					_, err = client.Txn(ctx).Then(clientv3.OpPut(key, "", clientv3.WithLease(lease.ID))).Else(clientv3.OpPut(key, string(value))).Commit()
					check(t, err)
				}
				time.Sleep(20 * time.Millisecond)
			}
			c.KillAll()
			c.Executable = this
			c.Up()
			run(t, c, "check", "--dir", c.Dir)
		})
	}
}
