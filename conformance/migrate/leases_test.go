package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// leased puts objects with a new lease of a chosen ID.
func leased(t *testing.T, client *clientv3.Client, id clientv3.LeaseID, ttl int64, keys ...string) {
	t.Helper()
	must(clientv3.RetryLeaseClient(client).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: int64(id), TTL: ttl}))(t)
	for _, key := range keys {
		must(client.Put(t.Context(), key, object, clientv3.WithLease(id)))(t)
	}
}

// appKeys returns the keys under /registry/app/, with their values and leases.
func appKeys(t *testing.T, client *clientv3.Client) (keys []string) {
	for _, kv := range must(client.Get(t.Context(), "/registry/app/", clientv3.WithPrefix()))(t).Kvs {
		keys = append(keys, fmt.Sprintf("%s=%s on %x", kv.Key, kv.Value, kv.Lease))
	}
	return keys
}

func expectLease(t *testing.T, client *clientv3.Client, id clientv3.LeaseID, ttl int64) {
	t.Helper()
	if left := must(client.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys()))(t); left.GrantedTTL != ttl || len(left.Keys) != 1 {
		t.Errorf("lease %d has a TTL of %d and the keys %q, want %d and one key", id, left.GrantedTTL, left.Keys, ttl)
	}
}

func expectEnded(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) {
	t.Helper()
	if _, err := client.KeepAliveOnce(t.Context(), id); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("a keep-alive of lease %d, which was revoked, gives %v", id, err)
	}
}

func TestAnExportRefusesTwoLeasesWithOneID(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, home, leases := cluster.StartEtcd(bump), cluster.Client("default"), cluster.Client("leases")
	leased(t, home, 1, 600, "/registry/a")
	leased(t, leases, 1, 600, "/registry/leases/ns/b")
	if output, err := (command{args: []string{"export", "--to", endpoint, "--cut-over"}}).run(t, cluster); err == nil ||
		!strings.Contains(output, "each have a lease 1") || strings.Contains(output, "Fencing") {
		t.Fatalf("got %v\n%s", err, output)
	}
	must(home.Revoke(t.Context(), 1))(t)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	expectLease(t, cluster.Dial(nil, endpoint), 1, 600)
}

func TestAnExportBringsLeasesAsTheyAreAtTheCutover(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, 1, 600, "/registry/ends")
	leased(t, ours, 2, 300, "/registry/grows")
	leased(t, ours, 3, 600, "/registry/stays")
	succeed(t, cluster, "export", "--to", endpoint)
	must(ours.Revoke(t.Context(), 1))(t)
	must(ours.Revoke(t.Context(), 2))(t)
	leased(t, ours, 2, 3600, "/registry/grows")
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectEnded(t, fresh, 1)
	expectLease(t, fresh, 2, 3600)
	expectLease(t, fresh, 3, 600)
}

func TestAnExportRefusesAnEtcdThatMayStillRunARevoke(t *testing.T) {
	t.Parallel()
	for _, regranted := range []bool{false, true} { // the revoke is in the freeze, or in the copy
		t.Run(fmt.Sprint(regranted), func(t *testing.T) {
			t.Parallel()
			cluster := start(t, small)
			endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
			holding := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
				if c.is("LeaseRevoke") {
					return nil, rpctypes.ErrGRPCTimeout
				}
				return c.send(ctx)
			})
			leased(t, ours, 1, 300, "/registry/a")
			leased(t, ours, 2, 600, "/registry/b")
			succeed(t, cluster, "export", "--to", endpoint)
			if must(ours.Revoke(t.Context(), 1))(t); regranted {
				leased(t, ours, 1, 600, "/registry/a")
			}
			refuse(t, cluster, "timed out", "export", "--to", holding, "--cut-over")
			refuse(t, cluster, "export to a new, empty etcd", "export", "--to", endpoint)
			refuse(t, cluster, "export to a new, empty etcd", "export", "--to", endpoint, "--cut-over")
			if !single(cluster.Client("")).writable(t) {
				t.Error("the refusal left the cluster fenced")
			}
			endpoint = cluster.StartEtcd(bump)
			succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
			expectLease(t, cluster.Dial(nil, endpoint), 2, 600)
		})
	}
}

func TestAnExportThatIsInterruptedInItsRevokesCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, 1, 600, "/registry/a")
	succeed(t, cluster, "export", "--to", endpoint)
	must(ours.Revoke(t.Context(), 1))(t)
	running := make(chan func(), 1)
	var revoked atomic.Bool
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		reply, err := c.send(ctx)
		if c.is("LeaseRevoke") && !revoked.Swap(true) {
			(<-running)()
			time.Sleep(50 * time.Millisecond)
		}
		return reply, err
	})
	run := cluster.Spawn(cluster.Executable, "export", "--to", link, "--cut-over", "--dir", cluster.Dir)
	running <- func() { run.Signal(syscall.SIGINT) }
	if err := run.Wait(); !revoked.Load() {
		t.Fatalf("the export revoked nothing, and gave %v", err)
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectEnded(t, fresh, 1)
	if left := must(fresh.Get(t.Context(), "keyspace_export", clientv3.WithPrefix()))(t); left.Count > 0 {
		t.Errorf("the export left %v", left.Kvs)
	}
}

func TestAnImportRevivesNoLease(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	leased(t, old, 1, 600, "/registry/leases/ns/ends")
	leased(t, old, 2, 600, "/registry/leases/ns/stays")
	failing, _ := failInFreeze(t, cluster, endpoint)
	refuse(t, cluster, "called off", "import", noResources, "--from", failing, "--cut-over")
	must(old.Revoke(t.Context(), 1))(t)
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	expectEnded(t, cluster.Client(""), 1)
	expectLease(t, cluster.Client(""), 2, 600)
}

func TestAnImportRefusesTwoLeasesWithOneID(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	main, second := cluster.StartEtcd(0), cluster.StartEtcd(0)
	leased(t, cluster.Dial(nil, main), 1, 3600, "/a")
	leased(t, cluster.Dial(nil, second), 1, 300, events+"ns/b")
	refuse(t, cluster, "both have a lease 1", "import", noResources, "--from", main, "--override", events+"="+second, "--cut-over")
	alias := relay(t, cluster, main, func(ctx context.Context, c etcdCall) (proto.Message, error) { return c.send(ctx) })
	refuse(t, cluster, "if they are one etcd", "import", noResources, "--from", main, "--override", "/registry/leases/="+alias, "--cut-over")
	must(cluster.Dial(nil, second).Revoke(t.Context(), 1))(t)
	succeed(t, cluster, "import", noResources, "--from", main, "--override", events+"="+second, "--cut-over")
	expectLease(t, cluster.Client("default"), 1, 3600)
}

func TestAKeyWhoseLeaseEtcdLacksStopsTheImport(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	leased(t, old, 1, 600, "/registry/leases/ns/a")
	forgetful := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		reply, err := c.send(ctx)
		if c.is("LeaseLeases") {
			reply = &pb.LeaseLeasesResponse{Header: as(reply, new(pb.LeaseLeasesResponse)).Header}
		}
		return reply, err
	})
	refuse(t, cluster, `"/registry/leases/ns/a" has the lease 1`, "import", noResources, "--from", forgetful, "--cut-over")
	must(old.Put(t.Context(), "/registry/leases/ns/a", "x"))(t)
	succeed(t, cluster, "import", noResources, "--from", forgetful, "--cut-over")
}

// A run that is killed in a revoke bars that etcd from later runs.
func TestAnExportRevokesNoLeaseThatLapsesAsItBegins(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	target := cluster.Dial(nil, endpoint)
	leased(t, cluster.Client("default"), 1, 600, "/registry/a")
	succeed(t, cluster, "export", "--to", endpoint)
	var lapsed atomic.Bool
	member := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseRevoke") {
			t.Error("the export revoked a lease that lives in the cluster")
		}
		reply, err := c.send(ctx)
		if c.is("LeaseGrant") && err != nil {
			_, failure := target.Revoke(ctx, 1)
			lapsed.Store(failure == nil)
		}
		return reply, err
	})
	if succeed(t, cluster, "export", "--to", member, "--cut-over"); !lapsed.Load() {
		t.Fatal("the export did not meet the earlier run's lease")
	}
	expectLease(t, target, 1, 600)
	if kvs := must(target.Get(t.Context(), "/registry/a"))(t).Kvs; len(kvs) != 1 || kvs[0].Lease != 1 {
		t.Errorf("the lease's key is %v", kvs)
	}
}

func TestAnExportRevokesEndedLeasesAheadOfItsFreeze(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, 1, 300, "/registry/comes-back")
	leased(t, ours, 2, 300, "/registry/ends")
	leased(t, ours, 3, 300, "/registry/stays")
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		switch {
		case c.is("LeaseGrant"):
			if asked := as(c.request, new(pb.LeaseGrantRequest)); asked.ID < 3 && asked.TTL == 300 {
				must(ours.Revoke(ctx, clientv3.LeaseID(asked.ID)))(t)
			}
		case c.is("LeaseRevoke") && !single(cluster.Client("")).writable(t):
			t.Error("a lease that ended during the copy was revoked in the freeze")
		case c.is("LeaseRevoke") && as(c.request, new(pb.LeaseRevokeRequest)).ID == 1:
			leased(t, ours, 1, 600, "/registry/comes-back")
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectLease(t, fresh, 1, 600)
	expectEnded(t, fresh, 2)
	expectLease(t, fresh, 3, 300)
}

func TestAnExportKeepsMoreLeasesAliveThanOneStreamCould(t *testing.T) {
	t.Parallel()
	const leases, ttl, perRenewal = 100, 5, 100 * time.Millisecond
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	for id := range clientv3.LeaseID(leases) {
		leased(t, ours, id+1, ttl, fmt.Sprint("/registry/sessions/", id))
		must(ours.KeepAlive(t.Context(), id+1))(t)
	}
	var granted, stalled atomic.Bool
	link := slowRelay(t, cluster, endpoint, perRenewal, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			granted.Store(true)
		} else if writesKeys(c) && granted.Load() && !stalled.Swap(true) {
			time.Sleep((ttl + 2) * time.Second)
		}
		return c.send(ctx)
	})
	if succeed(t, cluster, "export", "--to", link); !stalled.Load() {
		t.Error("the export did not outlast the leases' TTL")
	}
}

func TestAnExportRevokesWhatEndsAfterItsLastCopyAheadOfItsFreeze(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, 1, 300, "/registry/app/changes-lease")
	leased(t, ours, 2, 300, "/registry/app/ends")
	leased(t, ours, 3, 300, "/registry/app/stays")
	leased(t, ours, 4, 300)
	var want atomic.Value
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		switch {
		case c.is("LeaseGrant") && as(c.request, new(pb.LeaseGrantRequest)).ID == 4: // with no key, it is granted once the copy is verified
			must(ours.Put(ctx, "/registry/app/changes-lease", object, clientv3.WithLease(3)))(t)
			must(ours.Revoke(ctx, 1))(t)
			must(ours.Revoke(ctx, 2))(t)
			want.Store(appKeys(t, ours))
		case c.is("LeaseRevoke") && !single(cluster.Client("")).writable(t):
			t.Error("a lease that ended before the last round was revoked in the freeze")
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectEnded(t, fresh, 1)
	expectEnded(t, fresh, 2)
	if got := appKeys(t, fresh); !slices.Equal(got, want.Load().([]string)) {
		t.Errorf("the export gave %q, want %q", got, want.Load())
	}
}

func TestAnExportTakesLeaseIDsThatEndAsTheyAreCopiedAndComeBack(t *testing.T) {
	t.Parallel()
	const leases, ttl = livecopy.ParallelCalls + 8, 300 // so that the export asks about some only after its first grant
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	grantAll := func() {
		for id := range clientv3.LeaseID(leases) {
			leased(t, ours, id+1, ttl, fmt.Sprint("/registry/app/session-", id))
		}
	}
	grantAll()
	for id := range clientv3.LeaseID(leases) {
		must(ours.Put(t.Context(), fmt.Sprint("/registry/app/outlives-", id), object, clientv3.WithLease(id+1)))(t)
	}
	var ended atomic.Bool
	var want atomic.Value
	end := func() {
		for id := range clientv3.LeaseID(leases) {
			must(ours.Put(t.Context(), fmt.Sprint("/registry/app/outlives-", id), object))(t)
			must(ours.Revoke(t.Context(), id+1))(t)
		}
		ended.Store(true)
	}
	var ending, comingBack sync.Once
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			ending.Do(end)
		} else if writesKeys(c) && ended.Load() {
			comingBack.Do(func() { grantAll(); want.Store(appKeys(t, ours)) })
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	for id := range clientv3.LeaseID(leases) {
		expectLease(t, fresh, id+1, ttl)
	}
	if listed := must(fresh.Leases(t.Context()))(t).Leases; len(listed) != leases {
		t.Errorf("etcd has %d leases, want %d", len(listed), leases)
	}
	if got := appKeys(t, fresh); !slices.Equal(got, want.Load().([]string)) {
		t.Errorf("the export gave %q, want %q", got, want.Load())
	}
}

// etcd can change a TTL only by a revoke, which deletes keys. The next run does that before it compares them.
func TestAnExportIsRepeatedIfALeaseIDComesBackWithAnotherTTL(t *testing.T) {
	t.Parallel()
	for name, granting := range map[string]int64{"in the copy": 1, "before the fence": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, small)
			endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
			leased(t, ours, 1, 300, "/registry/app/outlives", "/registry/app/session", "/registry/app/ends")
			leased(t, ours, 2, 300) // with no key, it is granted after the copy
			var comingBack sync.Once
			link := relay(t, cluster, endpoint, func(ctx context.Context, call etcdCall) (proto.Message, error) {
				if call.is("LeaseGrant") && as(call.request, new(pb.LeaseGrantRequest)).ID == granting {
					comingBack.Do(func() {
						must(ours.Put(t.Context(), "/registry/app/outlives", object))(t)
						must(ours.Revoke(t.Context(), 1))(t)
						leased(t, ours, 1, 600, "/registry/app/session")
					})
				}
				return call.send(ctx)
			})
			refuse(t, cluster, "lease 1 has another TTL", "export", "--to", link, "--cut-over")
			want := appKeys(t, ours)
			succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
			fresh := cluster.Dial(nil, endpoint)
			expectLease(t, fresh, 1, 600)
			if listed := must(fresh.Leases(t.Context()))(t).Leases; len(listed) != 2 {
				t.Errorf("etcd has the leases %v, want 1 and 2", listed)
			}
			if got := appKeys(t, fresh); !slices.Equal(got, want) {
				t.Errorf("the export gave %q, want %q", got, want)
			}
		})
	}
}

func TestAnExportKeepsLeasesAliveThoughAMemberDoesNotAnswer(t *testing.T) {
	t.Parallel()
	const leases, ttl = 20, 5
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	for id := range clientv3.LeaseID(leases) {
		leased(t, ours, id+1, ttl, fmt.Sprint("/registry/sessions/", id))
		must(ours.KeepAlive(t.Context(), id+1))(t)
	}
	var granted, stalled atomic.Bool
	answer := func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			granted.Store(true)
		} else if writesKeys(c) && granted.Load() && !stalled.Swap(true) {
			time.Sleep((ttl + 2) * time.Second)
		}
		return c.send(ctx)
	}
	members := relay(t, cluster, endpoint, answer) + "," + slowRelay(t, cluster, endpoint, time.Hour, answer)
	if succeed(t, cluster, "export", "--to", members); !stalled.Load() {
		t.Error("the export did not outlast the leases' TTL")
	}
}

func TestALeaseOutlastsAFirstKeepAliveThatFollowsTheImport(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	leased(t, old, 1, 600, "/lock")
	must(old.Put(t.Context(), "/registry/leases/ns/no-object", "x", clientv3.WithLease(1)))(t)
	leased(t, old, 2, 600)
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	time.Sleep(2 * time.Second)
	for _, id := range []clientv3.LeaseID{1, 2} {
		promised := must(old.KeepAliveOnce(t.Context(), id))(t).TTL
		if left := must(cluster.Client("").TimeToLive(t.Context(), id))(t).TTL; left < promised {
			t.Errorf("the fenced etcd has promised lease %d %d s, and it has %d", id, promised, left)
		}
	}
}

func TestAnExportRevivesNoLeaseThatHasEndedInOnlyOneShard(t *testing.T) {
	t.Parallel()
	expectNoLeaseRevived(t, func(cluster *harness.Cluster) string {
		endpoint := cluster.StartEtcd(bump)
		succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
		return endpoint
	})
}

func TestASnapshotRevivesNoLeaseThatHasEndedInOnlyOneShard(t *testing.T) {
	t.Parallel()
	expectNoLeaseRevived(t, func(cluster *harness.Cluster) string { return cluster.RestoreEtcd(exportSnapshot(t, cluster)) })
}

// expectNoLeaseRevived is given a way to export, which returns the etcd's endpoint.
func expectNoLeaseRevived(t *testing.T, export func(*harness.Cluster) string) {
	const outlasted, grantedAgain, prefix = 1, 2, "/registry/leases/ns/"
	cluster := start(t, small)
	ours := cluster.Client("")
	leased(t, ours, outlasted, 600, "/registry/lock", prefix+"lock")
	leased(t, ours, grantedAgain, 600, prefix+"old")

	// These steps leave what expiry does while the other shard is down, and its clock stands still.
	layout := must(host.OpenDir(cluster.Dir))(t).Cluster
	home, holder := livecopy.Connect(layout, layout.Default(), nil), livecopy.Connect(layout, layout.Shard("leases"), nil)
	defer home.Client.Close()
	defer holder.Client.Close()
	must(holder.Do(t.Context(), shardapi.OpPartEnd, shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: outlasted, Number: shardapi.FirstPartNumber}}.Append(nil)))(t)
	must(home.Do(t.Context(), shardapi.OpLeaseRevoke, must(proto.Marshal(&pb.LeaseRevokeRequest{ID: grantedAgain}))(t)))(t)
	must(home.Do(t.Context(), shardapi.OpLeaseForget, shardapi.LeasePart{ID: grantedAgain, Number: shardapi.FirstPartNumber + 1, Shard: "leases"}.Append(nil)))(t)
	leased(t, ours, grantedAgain, 300, "/registry/new")

	fresh := cluster.Dial(nil, export(cluster))
	expectEnded(t, fresh, outlasted)
	expectLease(t, fresh, grantedAgain, 300)
}

func TestAnExportMissesNoExpiryThatComesDuringIt(t *testing.T) {
	t.Parallel()
	const id, keyless, key = 1, 2, "/registry/leases/ns/lock"
	for _, grantedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("granted again: ", grantedAgain), func(t *testing.T) {
			t.Parallel()
			cluster := start(t, small)
			endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
			leased(t, ours, id, 600, "/registry/lock", key)
			leased(t, ours, keyless, 600)
			layout := must(host.OpenDir(cluster.Dir))(t).Cluster
			home, holder := livecopy.Connect(layout, layout.Default(), nil), livecopy.Connect(layout, layout.Shard("leases"), nil)
			defer home.Client.Close()
			defer holder.Client.Close()
			part := shardapi.LeasePart{ID: id, Number: shardapi.FirstPartNumber, Shard: "leases"}
			expireInOneShard := sync.OnceFunc(func() {
				if !grantedAgain {
					must(holder.Do(t.Context(), shardapi.OpPartEnd, shardapi.PartChange{LeasePart: part}.Append(nil)))(t)
					return
				}
				must(home.Do(t.Context(), shardapi.OpLeaseRevoke, must(proto.Marshal(&pb.LeaseRevokeRequest{ID: id}))(t)))(t)
				must(home.Do(t.Context(), shardapi.OpLeaseForget, part.Append(nil)))(t)
				leased(t, ours, id, 600, "/registry/new")
			})
			link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
				if c.is("LeaseGrant") && as(c.request, new(pb.LeaseGrantRequest)).ID == keyless { // which comes once the copy is verified
					expireInOneShard()
				}
				return c.send(ctx)
			})
			export := []string{"export", "--to", link, "--cut-over"}
			if grantedAgain {
				refuse(t, cluster, "a part of an earlier lease", export...)
			}
			succeed(t, cluster, export...)
			fresh := cluster.Dial(nil, endpoint)
			if grantedAgain {
				expectLease(t, fresh, id, 600)
			} else {
				expectEnded(t, fresh, id)
			}
			for _, key := range []string{"/registry/lock", key} {
				if must(fresh.Get(t.Context(), key))(t).Count > 0 {
					t.Errorf("%s has outlived its lease", key)
				}
			}
		})
	}
}
