package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
)

// A churn rewrites a few large keys on a stage. Its shard is then mostly history, which the recorder
// compacts every 2 s, so that snapshots come often and leave that history out.
type churn struct {
	*stage
	client    *clientv3.Client
	stop      func()
	lookBack  atomic.Bool // writes also read a past revision
	pastReads atomic.Int64
}

func newChurn(t *testing.T, l layout) *churn {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	c := &churn{stage: newStage(t, l)}
	c.stopFlood()
	c.client = c.Client(c.shard)
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	c.stop = func() { cancel(); writing.Wait() }
	t.Cleanup(c.stop)
	for i := range 4 {
		writing.Go(func() { c.rewrite(ctx, fmt.Sprintf("/registry/%s/churn/%d", c.shard, i)) })
	}
	return c
}

// rewrite also reads the key as it was some writes before, which must give what was written then or the compaction error.
func (c *churn) rewrite(ctx context.Context, key string) {
	type write struct {
		revision int64
		value    []byte
	}
	var past []write
	for n, due := 0, time.Tick(150*time.Millisecond); ctx.Err() == nil; n++ {
		<-due
		value := make([]byte, 512<<10)
		_, _ = rand.Read(value) // it never fails
		put := clientv3.OpPut(key, string(value))
		if reply, err := c.client.Do(ctx, put); err == nil {
			past = append(past[max(0, len(past)-20):], write{reply.Put().Header.Revision, value})
		}
		if len(past) == 0 {
			continue
		}
		then := past[n%len(past)]
		ops := []clientv3.Op{clientv3.OpGet(key, clientv3.WithRev(then.revision))}
		if c.lookBack.Load() {
			ops = append(ops, clientv3.OpPut(key+"/read", ""))
		}
		if reply, err := c.client.Txn(ctx).Then(ops...).Commit(); err == nil {
			c.pastReads.Add(1)
			if kvs := reply.Responses[0].GetResponseRange().Kvs; len(kvs) != 1 || kvs[0].ModRevision != then.revision || !bytes.Equal(kvs[0].Value, then.value) {
				c.t.Errorf("BROKEN: at revision %d, %s is not what was written then", then.revision, key)
			}
		}
	}
}

// leanSnapshots counts those that a replica has kept, which it does only after waiting for a compaction.
func (c *churn) leanSnapshots(id string) int {
	return len(regexp.MustCompile(`saved a snapshot.*then_waited\W+[1-9][0-9.]*s`).FindAllString(c.Log(id), -1))
}

func (c *churn) awaitLean(ids ...string) {
	before := map[string]int{}
	for _, id := range ids {
		before[id] = c.leanSnapshots(id)
	}
	for _, id := range ids {
		c.eventually(id+" keeps a lean snapshot", func() bool { return c.leanSnapshots(id) > before[id] })
	}
}

// awaitTruncation returns once an empty replica could not be filled from the log alone.
func (c *churn) awaitTruncation() {
	first := filepath.Base(slices.Min(c.files(c.members[0], "*.log")))
	for _, id := range c.members {
		c.eventually(id+" drops its first log file", func() bool { return len(c.files(id, first)) == 0 })
	}
}

// lead has a replica serve, so that the record shows what it holds.
func (c *churn) lead(id string) {
	c.WaitReady()
	c.eventually(id+" leads", func() bool {
		_, err := c.Run("move-leader", id, "--dir", c.Dir)
		return err == nil
	})
	c.servesEverywhere()
	if out, err := c.Run("check", "--dir", c.Dir, c.shard); err != nil {
		c.t.Errorf("the replicas are not alike: %v\n%s", err, out)
	}
}

func (c *churn) finish() {
	c.WaitReady()
	c.stop()
	c.check()
	if c.t.Log(c.pastReads.Load(), "reads of the past were answered"); c.pastReads.Load() == 0 {
		c.t.Error("none was")
	}
}

func TestSnapshotsWithoutHistoryMeetFaults(t *testing.T) {
	t.Parallel()
	scripts := map[string]func(*churn){
		"restarts": func(c *churn) {
			for _, machines := range [][]string{nil, c.members} {
				c.awaitLean(c.members[0])
				c.kill(c.everyone()...)
				c.reboot(machines...)
				c.start(c.everyone()...)
				c.lead(c.members[0])
			}
		},
		"disks": func(c *churn) {
			c.awaitTruncation()
			for _, bad := range spoilers {
				cast := c.cast()
				spoil := bad.prepare(c.stage, cast[1])
				c.awaitLean(cast[0])
				c.kill(cast[1])
				spoil()
				c.start(cast[1])
				// The routers have nobody else to read from while it catches up.
				c.separate(c.routers, without(c.members, cast[1]))
				time.Sleep(time.Second)
				c.heal()
				c.lead(cast[1])
			}
		},
		"writes that read history": func(c *churn) {
			for _, id := range c.members[:2] {
				c.awaitLean(id)
				c.lookBack.Store(true)
				given := strings.Count(c.Log(id), "has read history")
				c.eventually(id+" gives up a lean snapshot", func() bool { return strings.Count(c.Log(id), "has read history") > given })
				c.kill(id)
				c.start(id)
				c.lead(id)
				c.lookBack.Store(false)
			}
		},
		"random": func(c *churn) {
			c.awaitTruncation()
			for range 3 {
				c.storm(16)
				c.lead(c.members[c.dice.IntN(len(c.members))])
			}
		},
	}
	for name, script := range scripts {
		for _, shard := range []string{"leases", "events"} {
			t.Run(name+"/"+shard, func(t *testing.T) {
				c := newChurn(t, layout{proxied: true, shard: shard, rate: 100, mix: workload.Bulky})
				for range *rounds {
					script(c)
				}
				c.finish()
			})
		}
	}
}

// A follower is cut off just after it is sent a lean snapshot, and is the only one that routers reach. It may decline
// serializable reads of the past, but not answer them from history that it lacks.
func TestIncompleteReplicaIsAskedForThePast(t *testing.T) {
	const key = "/registry/leases/past"
	c := newChurn(t, layout{proxied: true, rate: 100})
	cast := c.cast()
	held := cast[1]
	c.separate([]string{held}, c.members)
	var revisions []int64
	write := func() {
		put, err := c.client.Put(t.Context(), key, "")
		c.must(err)
		revisions = append(revisions, put.Header.Revision)
		time.Sleep(200 * time.Millisecond)
	}
	needed := slices.Max(c.files(cast[0], "*.log"))
	c.eventually("the leader drops the log that "+held+" needs", func() bool { write(); return !slices.Contains(c.files(cast[0], "*.log"), needed) })
	restored := strings.Count(c.Log(held), "restored a snapshot")
	c.delay(10 * time.Millisecond)
	c.heal()
	c.eventually(held+" is sent a snapshot", func() bool { return strings.Count(c.Log(held), "restored a snapshot") > restored })
	c.separate([]string{held}, c.members)
	c.separate(c.routers, without(c.members, held))
	c.delay(0)
	var asking sync.WaitGroup
	for range 16 {
		time.Sleep(500 * time.Millisecond)
		for _, revision := range revisions {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				got, err := c.client.Get(ctx, key, clientv3.WithRev(revision), clientv3.WithSerializable())
				if err == nil && (len(got.Kvs) != 1 || got.Kvs[0].ModRevision != revision) {
					t.Errorf("BROKEN: at revision %d, when it was written, the key is %v", revision, got.Kvs)
				}
			})
		}
	}
	asking.Wait()
	c.heal()
	c.lead(held)
	c.finish()
}

// The override chooses a replica that has just been sent a lean snapshot, and lacks the log that would complete it.
func TestOverrideChoosesAnIncompleteReplica(t *testing.T) {
	c := newChurn(t, layout{proxied: true, shard: "events", rate: 100})
	c.awaitTruncation()
	cast := c.cast()
	c.awaitLean(cast[0])
	c.kill(cast[1])
	emptyDisk.prepare(c.stage, cast[1])()
	c.delay(10 * time.Millisecond)
	c.start(cast[1])
	c.eventually("it has a snapshot", func() bool { return len(c.files(cast[1], "*.snap")) > 0 })
	c.separate(cast[1:2], c.everyone())
	c.delay(0)
	c.stop()
	h, err := c.load.Finish()
	c.must(err)
	c.kill(c.members...)
	c.heal()
	emptyDisk.prepare(c.stage, cast[2])()
	c.start(cast[1:]...)
	c.eventually("the override is accepted", func() bool {
		out, err := c.Run("recover", "--dir", c.Dir, "--shard", c.shard, "--accept-data-loss")
		t.Log(out)
		return err == nil
	})
	c.start(cast[0])
	c.WaitReady()
	checkRestored(t, c.client, c.shard, h, 0)
	if out, err := c.Run("check", "--dir", c.Dir, c.shard); err != nil {
		t.Errorf("the replicas are not alike: %v\n%s", err, out)
	}
}

// Backups are asked for while a follower is rebuilt from a lean snapshot.
func TestBackupBesideARebuild(t *testing.T) {
	c := newChurn(t, layout{rate: 300})
	c.awaitTruncation()
	began := map[string]time.Duration{}
	for i := range 3 {
		cast, dir := c.cast(), filepath.Join(t.TempDir(), "backup")
		c.awaitLean(cast[0])
		c.kill(cast[1:]...)
		emptyDisk.prepare(c.stage, cast[1])()
		c.start(cast[1:]...)
		time.Sleep(time.Duration(i) * 300 * time.Millisecond)
		c.eventually("a backup succeeds", func() bool {
			began[dir] = c.load.Now()
			_, err := c.Run("backup", dir, "--dir", c.Dir)
			return err == nil
		})
		c.WaitReady()
	}
	c.stop()
	c.restoreEach(began, c.check())
}

// What an earlier build stored, and its backup, must open with their history.
func TestFilesOfAnEarlierBuildOpen(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release, func(t *testing.T) { openFilesOf(t, harness.Release(t, release)) })
	}
}

func openFilesOf(t *testing.T, earlier string) {
	const shards = "shards: [leases, events, {name: default, replicas: 1}]"
	cluster := harness.New(t, harness.Options{Config: shards})
	present := cluster.Executable
	cluster.Executable = earlier
	cluster.Up()
	s := &stage{Cluster: cluster, t: t, layout: layout{shard: "leases"}, stopFlood: func() {}}
	var err error
	s.load, err = workload.Start(workload.Options{Endpoints: s.Endpoints(s.shard), Prefix: "/registry/leases/", Renewals: 300, Mix: workload.Bulky, Seed: *seed})
	s.must(err)
	t.Cleanup(s.load.Abandon)
	began := map[string]time.Duration{}
	for _, end := range []func(){s.KillAll, s.Stop} {
		s.eventually("a snapshot is saved", func() bool { return len(s.files("leases-1", "*.snap")) > 0 })
		dir := filepath.Join(t.TempDir(), "backup")
		began[dir] = s.load.Now()
		_, err = s.Run("backup", dir, "--dir", s.Dir)
		s.must(err)
		end()
		s.Executable = present
		s.Up()
		s.servesEverywhere()
	}
	s.restoreEach(began, s.check())
}
