package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// chosenLeases is a cluster whose client chooses its leases' IDs, and puts their keys in the lease shard.
type chosenLeases struct {
	*harness.Cluster
	t      *testing.T
	client *clientv3.Client
}

func startChosenLeases(t *testing.T, config string) chosenLeases {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}})
	return chosenLeases{c, t, c.Dial(nil, c.Endpoints("")[0])}
}

func (c chosenLeases) grant(ctx context.Context, id clientv3.LeaseID) error {
	_, err := clientv3.RetryLeaseClient(c.client).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(id), TTL: 3600})
	return err
}

func (c chosenLeases) put(ctx context.Context, age string, id clientv3.LeaseID) error {
	_, err := c.client.Put(ctx, fmt.Sprint(leaseKey, age, id), "v", clientv3.WithLease(id))
	return err
}

func (c chosenLeases) revoke(ctx context.Context, id clientv3.LeaseID) error {
	_, err := c.client.Revoke(ctx, id)
	return err
}

func (c chosenLeases) expectKeys(age string, id clientv3.LeaseID, want int) {
	c.t.Helper()
	if err := c.hasKeys(fmt.Sprint(leaseKey, age, id), want); err != nil {
		c.t.Error(err)
	}
}

func (c chosenLeases) hasKeys(prefix string, want int) error {
	if got := len(list(c.t, c.client, prefix).Kvs); got != want {
		return fmt.Errorf("%s has %d keys, and should have %d", prefix, got, want)
	}
	return nil
}

func (c chosenLeases) expectListed(id clientv3.LeaseID, want int) {
	c.t.Helper()
	if held, err := c.client.TimeToLive(patient(c.t), id, clientv3.WithAttachedKeys()); err != nil || held.TTL == -1 || len(held.Keys) != want {
		c.t.Errorf("a lease with %d keys is listed as %v: %v", want, held, err)
	}
}

// leaveBehind stops a shard's third replica, which has all that came before.
func (c chosenLeases) leaveBehind(shard string) {
	run(c.t, c.Cluster, "check", shard, "--dir", c.Dir)
	c.Kill(shard + "-3")
}

// recoverFromBehind restarts a shard from the log of its third replica.
func (c chosenLeases) recoverFromBehind(shard string) {
	c.Kill(shard+"-1", shard+"-2")
	check(c.t, os.RemoveAll(filepath.Join(c.Dir, "data", shard+"-2")))
	c.Restart(shard+"-2", shard+"-3")
	awaitOpenLogs(c.Cluster, shard+"-2", shard+"-3")
	run(c.t, c.Cluster, "recover", "--shard", shard, "--accept-data-loss", "--dir", c.Dir)
}

// awaitOpenLogs waits until replicas have read their logs, since recover refuses before that.
func awaitOpenLogs(c *harness.Cluster, ids ...string) {
	for _, id := range ids {
		c.WaitFor(id+" to read its log", func(s adminapi.Status) bool {
			return slices.ContainsFunc(s.Shards, func(shard adminapi.ShardStatus) bool {
				return slices.ContainsFunc(shard.AllReplicas(), func(r adminapi.ReplicaStatus) bool {
					return r.ID == id && r.Role != adminapi.RoleDown && r.Problem != "reading the log"
				})
			})
		})
	}
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// Some of the calls are between two of their reads when the lease's shard dies, and still wait when it has been recovered.
func TestAListingThatSpansARecoveryOmitsNoKey(t *testing.T) {
	c := startChosenLeases(t, "shards: [{name: leases, replicas: 1}, default]")
	check(t, c.grant(patient(t), 1))
	c.leaveBehind("default")
	check(t, c.put(patient(t), "old", 1))
	ctx, stop := context.WithCancel(t.Context())
	var listers sync.WaitGroup
	defer listers.Wait()
	defer stop()
	var listed atomic.Int64
	for range 16 {
		listers.Go(func() {
			for ctx.Err() == nil {
				switch held, err := c.client.TimeToLive(ctx, 1, clientv3.WithAttachedKeys()); {
				case err != nil:
					time.Sleep(10 * time.Millisecond)
				case len(held.Keys) != 1:
					t.Errorf("a lease with one key is listed as %v", held)
					return
				default:
					listed.Add(1)
				}
			}
		})
	}
	awaitListings := func() {
		before := listed.Load()
		c.WaitFor("the lease to be listed", func(adminapi.Status) bool { return listed.Load() > before+32 || t.Failed() })
	}
	awaitListings()
	c.recoverFromBehind("default")
	awaitListings()
}

func TestARecoveredHomeRevokesOnlyOnceItKnowsItsParts(t *testing.T) {
	const unrecorded, lost, revived, tried = 1, 2, 3, 4
	c := startChosenLeases(t, "shards: [{name: leases, replicas: 1}, {name: pods, replicas: 1}, default]") // pods has no part
	for _, id := range []clientv3.LeaseID{unrecorded, revived, tried} {
		check(t, c.grant(patient(t), id))
	}
	check(t, c.put(patient(t), "first", revived))
	c.leaveBehind("default")
	check(t, c.revoke(patient(t), revived))
	for _, id := range []clientv3.LeaseID{lost, revived} {
		check(t, c.grant(patient(t), id))
	}
	for id := range clientv3.LeaseID(4) {
		check(t, c.put(patient(t), "old", id+1))
	}
	c.Pause("leases-1")
	c.recoverFromBehind("default")

	if held, err := c.client.TimeToLive(briefly(t), unrecorded, clientv3.WithAttachedKeys()); err == nil {
		t.Errorf("a lease was listed with the keys %q while its key was out of reach", held.Keys)
	}
	if c.revoke(briefly(t), tried) == nil {
		t.Error("a Revoke succeeded while a key of its lease was out of reach")
	}
	_, err := c.client.Grant(patient(t), 3600)
	check(t, err)
	c.Resume("leases-1")
	list(t, c.client, leaseKey) // the router has found it again

	check(t, c.grant(patient(t), lost))
	c.expectListed(lost, 0)
	if held, err := c.client.TimeToLive(patient(t), unrecorded, clientv3.WithAttachedKeys()); err != nil || len(held.Keys) != 1 {
		t.Errorf("a lease with one key is listed as %v: %v", held, err)
	}
	check(t, c.put(patient(t), "new", lost))
	c.expectKeys("old", lost, 0)
	for _, id := range []clientv3.LeaseID{unrecorded, revived} {
		c.expectKeys("old", id, 1)
		check(t, c.revoke(patient(t), id))
		c.expectKeys("old", id, 0)
	}
	c.expectKeys("new", lost, 1)

	c.Kill("pods-1") // which a lease that was granted since does not need
	check(t, c.revoke(patient(t), lost))
	c.expectKeys("new", lost, 0)
}

func TestAPartThatARecoveryBringsBackTakesNoKeyOfALaterGrant(t *testing.T) {
	const id = 1
	c := startChosenLeases(t, "shards: [leases, {name: default, replicas: 1}]")
	check(t, c.grant(patient(t), id))
	check(t, c.put(patient(t), "old", id))
	c.leaveBehind("leases")
	check(t, c.revoke(patient(t), id))
	check(t, c.grant(patient(t), id))
	c.Pause("default-1")
	c.recoverFromBehind("leases")

	list(t, c.client, leaseKey) // the router has found the new leader
	if c.put(briefly(t), "early", id) == nil {
		t.Error("a key was put on a part that its home does not know")
	}
	c.Resume("default-1")
	list(t, c.client, "/in/default") // the router has found it again
	check(t, c.put(patient(t), "new", id))
	c.expectKeys("old", id, 0)
	check(t, c.revoke(patient(t), id))
	c.expectKeys("new", id, 0)
	c.expectKeys("old", id, 0)
}

// restored starts another cluster from a backup of c.
func (c chosenLeases) restored(config string) chosenLeases {
	dir := filepath.Join(c.t.TempDir(), "backup")
	run(c.t, c.Cluster, "backup", dir, "--dir", c.Dir)
	return restoreChosenLeases(c.t, config, dir)
}

func restoreChosenLeases(t *testing.T, config, dir string) chosenLeases {
	c := harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart", "--restore", dir}})
	return chosenLeases{c, t, c.Dial(nil, c.Endpoints("")[0])}
}

func TestARestoredLeaseHasItsKeysInStripes(t *testing.T) {
	const config = "shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]"
	const id, other, events = 1, 2, 8
	c := startChosenLeases(t, config)
	check(t, c.grant(patient(t), id))
	for i := range events {
		_, err := c.client.Put(patient(t), fmt.Sprint("/registry/events/n", i, "/a"), "v", clientv3.WithLease(id))
		check(t, err)
	}
	c = c.restored(config)
	check(t, c.grant(patient(t), other))
	left, err := c.client.TimeToLive(patient(t), id, clientv3.WithAttachedKeys())
	if check(t, err); len(left.Keys) != events {
		t.Errorf("the restored lease lists %q", left.Keys)
	}
	check(t, c.revoke(patient(t), id))
	if kvs := list(t, c.client, "/registry/events/").Kvs; len(kvs) > 0 {
		t.Errorf("%d keys have outlasted their lease", len(kvs))
	}
}

func TestARestoreGivesNoKeyOfARevokedLeaseToALaterGrant(t *testing.T) {
	const config = "shards: [{name: leases, replicas: 1}, {name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]"
	const kept, grantedAgain, usedAgain = 1, 2, 3
	c := startChosenLeases(t, config)
	use := func(id clientv3.LeaseID) {
		check(t, c.put(patient(t), "old", id))
		for i := range 4 {
			c.putKey(fmt.Sprint("/registry/events/", id, "-", i, "/a"), id)
		}
	}
	for _, id := range []clientv3.LeaseID{kept, grantedAgain, usedAgain} {
		check(t, c.grant(patient(t), id))
		use(id)
	}
	early, late := filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "late")
	run(t, c.Cluster, "backup", early, "--dir", c.Dir)
	for _, id := range []clientv3.LeaseID{grantedAgain, usedAgain} {
		check(t, c.revoke(patient(t), id))
		check(t, c.grant(patient(t), id))
	}
	use(usedAgain)
	run(t, c.Cluster, "backup", late, "--dir", c.Dir)
	takeLastShardFrom(t, late, early)

	c = restoreChosenLeases(t, config, early)
	for id, want := range map[clientv3.LeaseID]int{kept: 1, grantedAgain: 0, usedAgain: 0} {
		events := fmt.Sprint("/registry/events/", id, "-")
		c.expectListed(id, 5*want)
		check(t, c.put(patient(t), "new", id))
		c.putKey(events+"new/a", id)
		c.expectKeys("old", id, want)
		check(t, c.hasKeys(events, 4*want+1))
		check(t, c.revoke(patient(t), id))
		c.expectKeys("old", id, 0)
		c.expectKeys("new", id, 0)
		check(t, c.hasKeys(events, 0))
	}
}

func TestARestoreKeepsALiveLeasesKeyThatWasSavedBeforeARecovery(t *testing.T) {
	const config = "shards: [{name: leases, replicas: 1}, default]"
	const id = 1
	c := startChosenLeases(t, config)
	check(t, c.grant(patient(t), id))
	check(t, c.put(patient(t), "first", id))
	c.leaveBehind("default")
	check(t, c.revoke(patient(t), id))
	check(t, c.grant(patient(t), id))
	check(t, c.put(patient(t), "old", id))
	early, late := filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "late")
	run(t, c.Cluster, "backup", early, "--dir", c.Dir)
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default") // the router has found the new leader
	c.expectListed(id, 1)
	c.expectKeys("old", id, 1)
	run(t, c.Cluster, "backup", late, "--dir", c.Dir)
	takeLastShardFrom(t, late, early)

	c = restoreChosenLeases(t, config, early)
	c.expectListed(id, 1)
	c.expectKeys("old", id, 1)
	check(t, c.revoke(patient(t), id))
	c.expectKeys("old", id, 0)
}

// takeLastShardFrom makes early the backup that it would be if it had got to its last shard only when late did.
func takeLastShardFrom(t *testing.T, late, early string) {
	var from, to backup.Manifest
	check(t, json.Unmarshal([]byte(read(t, filepath.Join(late, "manifest.json"))), &from))
	check(t, json.Unmarshal([]byte(read(t, filepath.Join(early, "manifest.json"))), &to))
	last := from.Shards[len(from.Shards)-1]
	to.Shards[len(to.Shards)-1], to.Taken = last, from.Taken
	text, err := json.Marshal(to)
	check(t, err)
	write(t, filepath.Join(early, "manifest.json"), string(text))
	write(t, filepath.Join(early, last.Name+".state"), read(t, filepath.Join(late, last.Name+".state")))
}

// splitChosenLeases has the shard sales split off crds, and returns the cluster with a client of crds' own port too.
func splitChosenLeases(t *testing.T, defaults string) (unified, crds chosenLeases) {
	c := startChosenLeases(t, "shards: [{name: crds, prefixes: [/app/], replicas: 1}, "+defaults+"]")
	run(t, c.Cluster, "split", "/app/s/", "sales", "--no-kubernetes", "--replicas", "1", "--dir", c.Dir)
	return c, chosenLeases{c.Cluster, t, c.Client("crds")}
}

func (c chosenLeases) putKey(key string, id clientv3.LeaseID) {
	c.t.Helper()
	_, err := c.client.Put(patient(c.t), key, "v", clientv3.WithLease(id))
	check(c.t, err)
}

func TestARecoveryGivesAPartToNoOtherHomeWithItsID(t *testing.T) {
	const id = 7
	c, crds := splitChosenLeases(t, "default")
	check(t, c.grant(patient(t), id))
	check(t, crds.grant(patient(t), id))
	c.leaveBehind("default")
	c.putKey("/app/s/a", id)
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default") // the router has found the new leader
	check(t, crds.revoke(patient(t), id))
	expect(t, c.client, "/app/s/a", "v")
	c.putKey("/app/s/b", id)
	check(t, c.revoke(patient(t), id))
	if kvs := list(t, c.client, "/app/s/").Kvs; len(kvs) > 0 {
		t.Errorf("%d keys have outlasted their lease", len(kvs))
	}
}

func TestASecondRecoveryGivesAPartToNoOtherHomeWithItsID(t *testing.T) {
	loseARevivedLeasesRecord(t, "default")
}

func TestRecoveriesOfBothHomesGiveAPartToNoOtherWithItsID(t *testing.T) {
	loseARevivedLeasesRecord(t, "crds", "default")
}

// loseARevivedLeasesRecord has a recovery bring back a revoked lease, which gets a key again.
// Some shards are then recovered while the key's is down. Only its own lease's Revoke may delete that key.
func loseARevivedLeasesRecord(t *testing.T, shards ...string) {
	const id = 7
	c := startChosenLeases(t, "shards: [{name: crds, prefixes: [/app/]}, default]")
	run(t, c.Cluster, "split", "/app/s/", "sales", "--no-kubernetes", "--replicas", "1", "--dir", c.Dir)
	crds := chosenLeases{c.Cluster, t, c.Client("crds")}
	awaitLeaders := func(next clientv3.LeaseID) {
		c.WaitReady()
		for _, prefix := range []string{"/in/default", "/app/a", "/app/s/"} {
			list(t, c.client, prefix) // the router has found each leader
		}
		check(t, c.grant(patient(t), next))
	}
	check(t, c.grant(patient(t), id))
	check(t, crds.grant(patient(t), id))
	c.leaveBehind("default")
	c.putKey("/app/s/revoked", id)
	check(t, c.revoke(patient(t), id))
	c.recoverFromBehind("default")
	c.Restart("default-1")
	awaitLeaders(id + 1)
	for _, shard := range shards {
		c.leaveBehind(shard)
	}
	c.putKey("/app/s/a", id)
	c.Kill("sales-1")
	for _, shard := range shards {
		c.recoverFromBehind(shard)
		c.Restart(shard + "-1")
	}
	c.Restart("sales-1")
	awaitLeaders(id + 2)
	check(t, crds.revoke(patient(t), id))
	if len(list(t, c.client, "/app/s/").Kvs) == 0 {
		t.Fatal("the key has gone with the other port's lease")
	}
	check(t, c.revoke(patient(t), id))
	if kvs := list(t, c.client, "/app/s/").Kvs; len(kvs) > 0 {
		t.Errorf("%d keys have outlasted their lease", len(kvs))
	}
}

func TestKeepAlivesThatARecoveryLosesEndNoLeaseEarly(t *testing.T) {
	const ttl = 3600
	c := startChosenLeases(t, small)
	timeLeft := func(id clientv3.LeaseID) int64 {
		left, err := c.client.TimeToLive(patient(t), id)
		check(t, err)
		return left.TTL
	}
	lease, err := c.client.Grant(patient(t), ttl)
	check(t, err)
	c.WaitFor("the lease to age", func(adminapi.Status) bool { return timeLeft(lease.ID) < ttl-6 })
	c.leaveBehind("default")
	list(t, c.client, "/in/default") // the router knows the leader
	renewed := time.Now()
	_, err = c.client.KeepAliveOnce(patient(t), lease.ID)
	check(t, err)
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default")
	if left, owed := timeLeft(lease.ID), ttl-int64(time.Since(renewed).Seconds())-1; left < owed {
		t.Errorf("the lease has %d s left, and its keep-alive promised %d", left, owed)
	}
}

func TestARecoveredShardRevokesItsOwnLeasesWithoutTheDefaultShard(t *testing.T) {
	const id = 7
	c, crds := splitChosenLeases(t, "{name: default, replicas: 1}")
	others, err := c.client.Grant(patient(t), 3600)
	check(t, err)
	c.putKey("/app/s/others", others.ID)
	c.Kill("default-1", "crds-1")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "crds-1")))
	c.Restart("crds-1")
	run(t, c.Cluster, "recover", "--shard", "crds", "--accept-data-loss", "--dir", c.Dir)
	list(t, crds.client, "/app/a") // the router has found the new leader
	check(t, crds.grant(patient(t), id))
	crds.putKey("/app/s/own", id)
	check(t, crds.revoke(patient(t), id))
	if kvs := list(t, crds.client, "/app/s/").Kvs; len(kvs) != 1 || string(kvs[0].Key) != "/app/s/others" {
		t.Errorf("the keys are %v, and only that of the other lease should be left", kvs)
	}
}

func TestAShardThatIsDownAfterARestoreEndsNoLeaseWithoutAPartThere(t *testing.T) {
	const searched, other, config = 1, 2, "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"
	c := startChosenLeases(t, config)
	check(t, c.grant(patient(t), searched))
	check(t, c.grant(patient(t), other))
	c = c.restored(config)
	c.WaitFor("the leader to search for parts", func(adminapi.Status) bool { return !c.part("default", other).Unlisted })
	c.expectListed(searched, 0)
	c.Kill("pods-1")
	check(t, c.revoke(patient(t), searched))
	c.expectUnrenewable(other)
	c.expectListed(other, 0)
}

func TestTheKeysOfALostLeaseJoinNoOtherShardsLeaseWithItsID(t *testing.T) {
	const id = 7
	c, crds := splitChosenLeases(t, "default")
	check(t, crds.grant(patient(t), id))
	c.leaveBehind("default")
	check(t, c.grant(patient(t), id))
	c.putKey("/app/s/a", id)
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default") // the router has found the new leader
	check(t, c.grant(patient(t), id+1))
	crds.expectListed(id, 0)
	check(t, crds.revoke(patient(t), id))
	expect(t, c.client, "/app/s/a", "v")
}

// The home cannot know that the lease has no part in the shard that is down, so only a Revoke must wait for that.
func TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere(t *testing.T) {
	const id = 7
	c := startChosenLeases(t, "shards: [{name: pods, replicas: 1}, default]")
	check(t, c.grant(patient(t), id))
	c.putKey("/in/default", id)
	c.leaveBehind("default")
	c.Kill("pods-1")
	c.recoverFromBehind("default")
	put(t, c.client, "served", "again")
	c.expectUnrenewable(id)
	check(t, c.grant(patient(t), id+1))
	c.expectRenewable(id + 1)
	c.Restart("pods-1")
	list(t, c.client, "/registry/pods/") // the router has found it again
	c.expectListed(id, 1)
}

func TestALeaseThatStripesGiveBackIsNotEndedByAnEarlierGrantsPart(t *testing.T) {
	const seen, missed = 7, 8 // the survivor has the first grant of one, and neither grant of the other
	c := startChosenLeases(t, "shards: [{name: leases, replicas: 1}, {name: pods, replicas: 1}, {name: default, stripes: 2}]")
	useBriefly := func(id clientv3.LeaseID) {
		_, err := clientv3.RetryLeaseClient(c.client).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: int64(id), TTL: 6})
		check(t, err)
		check(t, c.put(patient(t), "old", id))
		c.WaitFor("the lease to expire", func(adminapi.Status) bool {
			return c.part("leases", id).Kind == shardapi.NoLease && c.part("default", id).Kind == shardapi.NoLease
		})
	}
	useBriefly(seen)
	c.leaveBehind("default")
	list(t, c.client, "/in/default") // the router knows the leaders
	useBriefly(missed)
	for _, id := range []clientv3.LeaseID{seen, missed} {
		check(t, c.grant(patient(t), id))
		c.putKey(fmt.Sprint("/in/default/", id), id)
		c.putKey(fmt.Sprint("/registry/pods/ns/", id), id)
	}
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default")
	for _, id := range []clientv3.LeaseID{seen, missed} {
		c.expectUnrenewable(id)
		check(t, c.put(patient(t), "new", id))
		c.expectListed(id, 3)
	}
}

// part returns what no client can see without waiting for it: the timer that a shard has for a lease's keys.
func (c chosenLeases) part(shard string, id clientv3.LeaseID) shardapi.LeaseFacts {
	dir, err := host.OpenDir(c.Dir)
	check(c.t, err)
	s := livecopy.Connect(dir.Cluster, dir.Cluster.Shard(shard), nil)
	defer s.Client.Close()
	reply, err := s.Read(patient(c.t), shardclient.Read{Op: shardapi.OpLeaseFacts, Body: shardapi.LeasePart{ID: int64(id)}.Append(nil)})
	check(c.t, err)
	facts, err := shardapi.ParseLeaseFacts(reply.Body)
	check(c.t, err)
	return facts
}
