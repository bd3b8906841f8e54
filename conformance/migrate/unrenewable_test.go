package migrate

import (
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Each lease may have taken a lock in the etcd, whose writes are lost.
func TestNoLeaseIsRenewedOrWinsALockAcrossAReopen(t *testing.T) {
	t.Parallel()
	const unified, own, later, short, idle = 1, 2, 3, 4, 5
	cluster := start(t, striped)
	ours, eventsPort := cluster.Client(""), cluster.Client("events")
	leased(t, ours, unified, 600, "/registry/leases/ns/a")
	leased(t, eventsPort, own, 600)
	leased(t, ours, short, 5)
	leased(t, ours, idle, 600)
	exportSnapshot(t, cluster)
	succeed(t, cluster, "reopen")
	leased(t, ours, later, 600)

	lock := func(name string, id int64) error {
		_, err := v3lockpb.NewLockClient(ours.ActiveConnection()).Lock(t.Context(), &v3lockpb.LockRequest{Name: []byte(name), Lease: id})
		return err
	}
	for _, name := range []string{"/lock", "/registry/leases/lock", events + "lock"} {
		if err := lock(name, unified); status.Code(err) != codes.FailedPrecondition {
			t.Fatalf("a Lock of %s gave %v", name, err)
		}
		must(0, lock(name, later))(t)
	}
	for id, client := range map[clientv3.LeaseID]*clientv3.Client{unified: ours, own: eventsPort} {
		if _, err := client.KeepAliveOnce(t.Context(), id); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a keep-alive of lease %d gave %v", id, err)
		}
	}
	must(ours.KeepAliveOnce(t.Context(), later))(t)
	cluster.WaitFor("a lease to expire whose client keeps trying", func(adminapi.Status) bool {
		_, err := ours.KeepAliveOnce(t.Context(), short)
		if err == nil {
			t.Fatal("its keep-alive was confirmed")
		}
		return must(ours.TimeToLive(t.Context(), short))(t).TTL < 0
	})

	etcd := cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster)))
	expectEnded(t, etcd, idle)
	must(etcd.KeepAliveOnce(t.Context(), later))(t)
	closed := leaveFence(t, cluster, "default", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	if !must(closed.LeaseFacts(t.Context(), idle))(t).Unrenewable {
		t.Error("a run that finished this cutover would take the lease for renewable")
	}
}

func TestReopenRefusesBesideAReleaseThatWouldRenewEarlierLeases(t *testing.T) {
	t.Parallel()
	old := harness.Release(t, harness.NewestRelease)
	takeTurn(t)
	cluster := harness.New(t, harness.Options{Config: small})
	this := cluster.Executable
	cluster.Executable = old
	cluster.Up()
	cluster.Executable = this
	leased(t, cluster.Client(""), 1, 600)
	succeed(t, cluster, "reopen") // no lease has been in an etcd
	exportSnapshot(t, cluster)
	refuse(t, cluster, "runs an earlier release", "reopen")

	cluster.Stop()
	cluster.Up()
	succeed(t, cluster, "reopen")
	if _, err := cluster.Client("").KeepAliveOnce(t.Context(), 1); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("a keep-alive gave %v", err)
	}
}

func TestNoExportMakesARestoredLeaseRenewable(t *testing.T) {
	t.Parallel()
	const keyless, withKeys, later = 1, 2, 3
	keys, laterKey := []string{"/registry/a", events + "ns/a"}, "/registry/later"
	old, backup := start(t, striped), filepath.Join(t.TempDir(), "backup")
	leased(t, old.Client(""), keyless, 600)
	leased(t, old.Client(""), withKeys, 500, keys...)
	succeed(t, old, "backup", backup)
	old.Stop()

	for name, export := range map[string]func(*testing.T, *harness.Cluster) store{
		"snapshot": func(t *testing.T, cluster *harness.Cluster) store {
			return single(cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster))))
		},
		"live": func(t *testing.T, cluster *harness.Cluster) store {
			revision := must(cluster.Client("").Get(t.Context(), "any"))(t).Header.Revision
			revision += 1 << 40 // past the other shards' too
			main, second := cluster.StartEtcd(revision), cluster.StartEtcd(revision)
			exporting := []string{"export", "--to", main, "--override", events + "=" + second}
			succeed(t, cluster, exporting...)
			succeed(t, cluster, append(exporting, "--cut-over")...)
			return store{cluster.Dial(nil, main), cluster.Dial(nil, second)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Config: striped, Args: []string{"--restore", backup}})
			leased(t, cluster.Client(""), later, 400, laterKey)
			exported := export(t, cluster)
			expectEnded(t, exported.main, keyless)
			expectLease(t, exported.main, later, 400)
			for _, key := range keys {
				etcd := exported.of(key)
				expectEnded(t, etcd, withKeys)
				kvs := must(etcd.Get(t.Context(), key))(t).Kvs
				if len(kvs) != 1 || must(etcd.TimeToLive(t.Context(), clientv3.LeaseID(kvs[0].Lease)))(t).GrantedTTL != 500 {
					t.Errorf("%s, which was promised its TTL, has become %v", key, kvs)
				}
			}
		})
	}
}
