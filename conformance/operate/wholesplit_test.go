package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/commands/split"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestASplitKeepsLeasesWithOneIDApart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: crds, prefixes: [/app/]}, default]"})
	own, unified := c.Client("crds"), c.Client("")
	grant := func(client *clientv3.Client, id int64) {
		_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: id, TTL: 600})
		check(t, err)
	}
	putWith := func(client *clientv3.Client, key string, lease clientv3.LeaseID, want error) {
		t.Helper()
		if _, err := client.Put(patient(t), key, "v", clientv3.WithLease(lease)); !errors.Is(err, want) {
			t.Fatalf("the put of %s gave %v, want %v", key, err, want)
		}
	}
	grant(own, 7)
	grant(unified, 8)
	putWith(own, "/app/a/b/own", 7, nil)
	run(t, c, "split", "/app/a/", "a", "--no-kubernetes", "--dir", c.Dir)
	putWith(unified, "/app/a/b/unified", 8, nil)
	grant(own, 8)
	grant(unified, 7)
	run(t, c, "split", "/app/a/b/", "b", "--no-kubernetes", "--dir", c.Dir)
	putWith(unified, "/app/a/b/wrong", 7, rpctypes.ErrLeaseExist)
	putWith(own, "/app/a/b/wrong", 8, rpctypes.ErrLeaseExist)
	putWith(own, "/app/a/b/own", 7, nil)
	putWith(unified, "/app/a/b/unified", 8, nil)

	_, err := own.Revoke(patient(t), 8)
	check(t, err)
	_, err = unified.Revoke(patient(t), 7)
	check(t, err)
	expect(t, unified, "/app/a/b/own", "v")
	expect(t, unified, "/app/a/b/unified", "v")
}

func TestAnUnfinishedSplitAnswersRightlyAndEndsWithoutAMachine(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	lease, err := client.Grant(patient(t), 600)
	check(t, err)
	for _, key := range []string{sales + "kept", sales + "deleted"} {
		_, err := client.Put(patient(t), key, "v", clientv3.WithLease(lease.ID))
		check(t, err)
	}
	split := []string{"split", sales, "sales", "--dir", filepath.Join(f.Dir, "a")}
	holdCommand(t, f.Cluster, "has the keys", split...).kill()
	_, err = client.Delete(patient(t), sales+"deleted")
	check(t, err)
	left, err := client.TimeToLive(patient(t), lease.ID, clientv3.WithAttachedKeys())
	if check(t, err); len(left.Keys) != 1 || string(left.Keys[0]) != sales+"kept" {
		t.Errorf("the lease lists %q", left.Keys)
	}
	f.stop("c")
	run(t, f.Cluster, split...)
	expect(t, client, sales+"kept", "v")
}

// Behind the fence, routers that have heard of the cutover may already write to the new shard.
func TestTheOldShardReportsNoProgressForKeysBehindASplitsFence(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	stopSplitByAlarm(t, c, "split", sales, "sales", "--dir", c.Dir)
	watch := func(key string) (progress func() error) {
		stream, err := pb.NewWatchClient(c.Client("").ActiveConnection()).Watch(patient(t))
		check(t, err)
		check(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		_, err = stream.Recv()
		check(t, err)
		return func() error {
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) // Recv has any error
			_, err := stream.Recv()
			return err
		}
	}
	moving, staying := watch(sales+"a"), watch("stays")
	check(t, moving())

	admin, err := host.OpenDir(c.Dir)
	check(t, err)
	defer admin.Close()
	hold, err := admin.Catalog().Hold(patient(t), "split") // or the cluster may lift the fence
	check(t, err)
	defer hold.Close()
	cluster, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	shard := livecopy.Connect(cluster, cluster.Default(), nil)
	defer shard.Client.Close()
	_, err = livecopy.TakeOver(patient(t), shard)
	check(t, err)
	fence := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte(sales), End: []byte(clientv3.GetPrefixRangeEnd(sales))}, Level: shardapi.Leaving}
	check(t, shard.Step(patient(t), shardapi.Step{Op: shardapi.OpFence, Body: fence.Append(nil)}))
	if err := moving(); err == nil || !strings.Contains(err.Error(), "have moved") {
		t.Error("a watch of a fenced key that asked for progress got", err)
	}
	check(t, staying())
}

func setNoSpace(t *testing.T, c *harness.Cluster, action pb.AlarmRequest_AlarmAction) {
	t.Helper()
	_, err := pb.NewMaintenanceClient(c.Client("").ActiveConnection()).Alarm(patient(t), &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	check(t, err)
}

// stopSplitByAlarm leaves a split unfinished just before its fence.
func stopSplitByAlarm(t *testing.T, c *harness.Cluster, split ...string) {
	t.Helper()
	held := holdCommand(t, c, "restarting", split...)
	c.WaitFor("the routers", func(s adminapi.Status) bool { return s.Routers[1].Up })
	setNoSpace(t, c, pb.AlarmRequest_ACTIVATE)
	if out, err := held.finish(); err == nil || !strings.Contains(out, "has an alarm") {
		t.Fatalf("a split that met an alarm gave %v:\n%s", err, out)
	}
	setNoSpace(t, c, pb.AlarmRequest_DEACTIVATE)
}

func TestASplitIsRefusedUnderAnAlarm(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	split := []string{"split", sales, "sales", "--dir", c.Dir}
	setNoSpace(t, c, pb.AlarmRequest_ACTIVATE)
	refused(t, c, "has an alarm", split...)
	setNoSpace(t, c, pb.AlarmRequest_DEACTIVATE)
	stopSplitByAlarm(t, c, split...)
	run(t, c, split...)
	put(t, c.Client(""), sales+"a", "v")
}

func TestASplitIsRefusedInAClosedCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	cluster, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	shard := livecopy.Connect(cluster, cluster.Default(), nil)
	defer shard.Client.Close()
	// As an export does, and then an import.
	for _, step := range []shardapi.Step{
		{Op: shardapi.OpFence, Body: shardapi.Fence{Level: shardapi.NoAccess}.Append(nil)},
		{Op: shardapi.OpBeginLoad, Body: []byte("import")},
	} {
		check(t, shard.Step(patient(t), step))
		refused(t, c, "has closed default", "split", sales, "sales", "--dir", c.Dir)
		check(t, shard.Step(patient(t), shardapi.Step{Op: shardapi.OpFence, Body: shardapi.Fence{}.Append(nil)}))
	}
}

// fill adds values that are never packed, until the default shard holds so many bytes.
func fill(t *testing.T, c *harness.Cluster, prefix string, bytes int64) {
	const each = 128 << 10
	client := c.Client("")
	for i := range bytes / each {
		put(t, client, fmt.Sprint(prefix, "ns", i, "/a"), strings.Repeat("x", each))
	}
}

func TestASplitLeavesNoShardFull(t *testing.T) {
	t.Parallel()
	const secrets, machine = "/registry/secrets/", "machines: [{name: m, memory: 2GiB}]\n"
	t.Run("old", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t, harness.Options{Config: machine + "shards: [default]"})
		fill(t, c, secrets, harness.Shard(c.Status(), "default").Replicas[0].BudgetBytes*3/4)
		refused(t, c, "it would refuse writes", "split", sales, "sales", "--dir", c.Dir)
	})
	t.Run("new", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t, harness.Options{Config: machine + "shards: [{name: default, budget: 150MiB}]"})
		fill(t, c, secrets, 64<<20)
		split := []string{"split", secrets, "secrets", "--dir", c.Dir}
		refused(t, c, "a larger `budget`", split...)
		put(t, c.Client(""), secrets+"ns/during", "v")
		c.Stop()
		write(t, c.ConfigFile, strings.NewReplacer(fmt.Sprint(150<<20), "78MiB", "split: copying", "split: copying\n    budget: 78MiB").Replace(read(t, filepath.Join(c.Dir, "cluster.yaml"))))
		c.Up()
		run(t, c, split...)
		put(t, c.Client(""), secrets+"ns/after", "v")
	})
}

func TestAnInterruptedRestoreCanBeRepeated(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{Config: "shards: [default]"}), filepath.Join(t.TempDir(), "backup")
	put(t, c.Client(""), "key", "value")
	run(t, c, "backup", dir, "--dir", c.Dir)
	c.Stop()

	// A pipe in place of the shard's file holds the restore until it has been interrupted.
	name := filepath.Join(dir, "default.state")
	state := read(t, name)
	check(t, errors.Join(os.Remove(name), syscall.Mkfifo(name, 0o600)))
	restored := harness.New(t, harness.Options{Config: "shards: [default]", Args: []string{"--restore", dir}})
	up := restored.Launch()
	pipe, err := os.OpenFile(name, os.O_WRONLY, 0)
	check(t, errors.Join(err, os.Remove(name)))
	write(t, name, state)
	up.Signal(syscall.SIGINT)
	time.Sleep(200 * time.Millisecond) // nothing shows that it has taken the signal
	_, err = pipe.WriteString(state)
	check(t, errors.Join(err, pipe.Close()))
	if up.Wait() == nil {
		t.Fatal("the restore was not interrupted")
	}
	restored.Up()
	expect(t, restored.Client(""), "key", "value")
}

func TestTwoPortsRaceToUseOneLeaseIDAfterASplit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: crds, prefixes: [/app/]}, default]"})
	run(t, c, "split", "/app/a/", "a", "--no-kubernetes", "--dir", c.Dir)
	clients := []*clientv3.Client{c.Client("crds"), c.Client("")}
	for id := range int64(30) {
		var errs [2]error
		var putting sync.WaitGroup
		for _, client := range clients {
			_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: 1 + id, TTL: 600})
			check(t, err)
		}
		for i, client := range clients {
			putting.Go(func() {
				_, errs[i] = client.Put(patient(t), fmt.Sprint("/app/a/", id, "/", i), "v", clientv3.WithLease(clientv3.LeaseID(1+id)))
			})
		}
		putting.Wait()
		if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), rpctypes.ErrLeaseExist) {
			t.Fatalf("two leases with the ID %d gave %v, and only one can have keys in a shard", 1+id, errs)
		}
		for i, client := range clients {
			lease, err := client.TimeToLive(patient(t), clientv3.LeaseID(1+id), clientv3.WithAttachedKeys())
			if check(t, err); (len(lease.Keys) == 1) != (errs[i] == nil) {
				t.Fatalf("a put gave %v, and its lease has the keys %q", errs[i], lease.Keys)
			}
		}
	}
}

func TestTheIDOfALeaseRevokedInASplitIsGrantedWithoutItsKeys(t *testing.T) {
	const id, moved, stays = 7, sales + "a", "/stays"
	c := startChosenLeases(t, "shards: [{name: default, replicas: 1}]")
	putLeased := func(key string) {
		_, err := c.client.Put(patient(t), key, "v", clientv3.WithLease(id))
		check(t, err)
	}
	check(t, c.grant(patient(t), id))
	putLeased(moved)
	holdCommand(t, c.Cluster, "has the keys", "split", sales, "sales", "--no-kubernetes", "--dir", c.Dir).kill()
	check(t, c.revoke(patient(t), id))
	check(t, c.grant(patient(t), id))
	if len(list(t, c.client, moved).Kvs) > 0 {
		t.Error("the revoked lease's key is served")
	}
	run(t, c.Cluster, "split", sales, "sales", "--no-kubernetes", "--dir", c.Dir)
	putLeased(stays)
	left, err := c.client.TimeToLive(patient(t), id, clientv3.WithAttachedKeys())
	if check(t, err); len(left.Keys) != 1 || string(left.Keys[0]) != stays || len(list(t, c.client, moved).Kvs) > 0 {
		t.Errorf("the revoked lease's key is back, and the new one lists %q", left.Keys)
	}
}

func TestKeepAlivesFollowKeysThroughASplit(t *testing.T) {
	const id = 7
	c := startChosenLeases(t, "shards: [{name: crds, prefixes: [/app/], replicas: 1}, {name: default, replicas: 1}]")
	var stops []func()
	for i, client := range []*clientv3.Client{c.Client(""), c.Client("crds")} {
		by, id := chosenLeases{c.Cluster, t, client}, clientv3.LeaseID(id+i)
		check(t, by.grantFor(int64(id), shortTTL))
		stops = append(stops, keepAlive(t, client, id))
		by.putKey(fmt.Sprint("/app/s/", i), id)
	}
	run(t, c.Cluster, "split", "/app/s/", "sales", "--no-kubernetes", "--replicas", "1", "--dir", c.Dir)
	time.Sleep((shortTTL + 1) * time.Second)
	check(t, c.hasKeys("/app/s/", 2))
	for _, stop := range stops {
		stop()
	}
	awaitCount(t, c.client, "/app/s/", 0)
}

func TestASplitKeepsTheKeyOfAnIDThatIsGrantedAgainDuringItsCopy(t *testing.T) {
	const id = 7
	c := startChosenLeases(t, "shards: [{name: default, replicas: 1}]")
	check(t, c.grant(patient(t), id))
	c.putKey(sales+"first", id)
	held := holdCommand(t, c.Cluster, "copied", "split", sales, "sales", "--no-kubernetes", "--dir", c.Dir)
	check(t, c.revoke(patient(t), id))
	check(t, c.grant(patient(t), id))
	var putting errgroup.Group
	putting.Go(func() error {
		_, err := c.client.Put(patient(t), sales+"second", "v", clientv3.WithLease(id))
		return err
	})
	time.Sleep(300 * time.Millisecond) // no longer, since the command may have been stopped with its fence up
	_, err := held.finish()
	check(t, errors.Join(err, putting.Wait()))
	check(t, c.hasKeys(sales+"first", 0))
	check(t, c.hasKeys(sales+"second", 1))
	c.expectListed(id, 1)
}

func TestTheClusterSettlesASplitThatDiesInItsCutover(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	put(t, client, sales+"a", "before")
	command := []string{"split", sales, "sales", "--dir", filepath.Join(f.Dir, "a")}
	holdCommand(t, f.Cluster, "restarting", command...).kill()
	f.waitUntil("its hold to lapse", func() bool { return f.catalog().Operation.Failure != "" })
	run(t, f.Cluster, "restart", "--dir", filepath.Join(f.Dir, "a"))
	file, admin := f.fileOn("a"), f.admin()
	expectWrites := func(value string) {
		f.waitUntil("the keys to take writes", func() bool {
			_, err := client.Put(patient(t), sales+"b", value)
			return err == nil
		})
		expect(t, client, sales+"a", "before")
	}
	dieAndExpect := func(value string) {
		hold := adminapi.NewOperation(catalog.Hold, "split")
		_, err := admin.Catalog().Request(patient(t), catalog.Request{Operation: hold})
		check(t, err)
		leader, err := admin.Catalog().Leader(patient(t))
		check(t, err)
		if signs, err := admin.Do(patient(t), http.MethodPost, leader.Address, "/catalog/hold?id="+hold.ID, nil); err == nil { // or it lapses later
			check(t, signs.Close())
		}
		expectWrites(value)
	}
	died := errors.New("it dies here")
	pass, die := func(context.Context) error { return nil }, func(context.Context) error { return died }
	mover := split.NewMover(file, file.Shard("sales"), nil, t.Logf)
	defer mover.Close()
	move := func(vet, announce func(context.Context) error) {
		if err := mover.Move(patient(t), patient(t), vet, announce); !errors.Is(err, died) {
			t.Fatal(err)
		}
	}

	move(die, pass)
	source := livecopy.Connect(file, file.Default(), nil)
	defer source.Client.Close()
	_, err := livecopy.TakeOver(patient(t), source)
	check(t, err)
	fence := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte(sales), End: []byte(clientv3.GetPrefixRangeEnd(sales))}, Level: shardapi.Leaving}
	check(t, source.Step(patient(t), shardapi.Step{Op: shardapi.OpFence, Body: fence.Append(nil)}))
	dieAndExpect("in the old shard")

	// A command whose shard is down gives up in its cutover, and ends its hold in good order.
	hold, err := admin.Catalog().Hold(patient(t), "split")
	check(t, err)
	_, err = livecopy.TakeOver(patient(t), source)
	check(t, err)
	check(t, source.Step(patient(t), shardapi.Step{Op: shardapi.OpFence, Body: fence.Append(nil)}))
	hold.Close()
	expectWrites("in the old shard again")

	move(pass, die)
	dieAndExpect("in the new shard")
	run(t, f.Cluster, command...)
	expect(t, client, sales+"b", "in the new shard")
}
