package operate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/version"
)

func TestTheLastReleaseRollsToThisBuildAndBackUnderLoad(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	old, this := harness.Release(t, harness.RollingRelease), harness.Binary(t, false)
	u := startUpgradeOf(t, old, rollingLayout)
	loads := map[string]*workload.Run{
		"leases": u.record("leases", workload.Options{Renewals: 100, Impatient: true}),
		"events": u.record("events", workload.Options{Renewals: 300, Stripes: 2, Impatient: true}),
	}
	roll := func(program string, machines ...string) {
		u.install(program, machines...)
		u.Executable = program
		u.change("restart")
		u.waitReady()
		u.expectVersion(version.Oldest)
		u.change("check")
	}
	roll(this, "a")
	refused(t, u.Cluster, "install the new program on every machine", "finalize", "--config", u.ConfigFile)
	roll(this, "b", "c")
	rolled := map[string]time.Duration{}
	for name, load := range loads {
		rolled[name] = load.Now()
	}
	backup := filepath.Join(t.TempDir(), "backup")
	u.change("backup", backup)

	roll(old, upgraded...)
	run(t, u.Cluster, "verify", backup)
	u.restartSupervisors(upgraded...)
	for _, p := range harness.Processes(u.waitReady()) {
		if p.Protocol != version.Oldest {
			t.Errorf("%s has not gone back", p.ID)
		}
	}

	roll(this, upgraded...)
	u.change("finalize")
	u.expectVersion(version.Newest)
	u.install(old, "b")
	refused(t, u.Cluster, "put the newer program back", "restart", "--config", u.ConfigFile)
	u.install(this, "b")
	u.restartSupervisors(upgraded...) // so that each replays entries of both versions
	for name, h := range u.judge(loads) {
		if service := h.Service(0, rolled[name]); len(service.Failed) > 0 || service.Writes == 0 {
			t.Errorf("in the first roll, the writes of %s fared so: %+v", name, service)
		}
	}
	u.change("check")

	logs, err := filepath.Glob(filepath.Join(u.Dir, "*", "logs", "*"))
	if check(t, err); len(logs) == 0 {
		t.Error("there are no logs")
	}
	for _, name := range logs {
		if said := read(t, name); strings.Contains(said, "is an old copy") || strings.Contains(said, "panic: ") {
			t.Errorf("%s says:\n%s", name, said)
		}
	}
}

// Each machine runs each build while another machine runs the other, so old routers meet new leaders, and new routers old ones.
func TestTheNewestReleaseRunsBesideThisBuildUnderLoad(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	old, this := harness.Release(t, harness.NewestRelease), harness.Binary(t, false)
	u := startUpgradeOf(t, old, rollingLayout)
	loads := map[string]*workload.Run{
		"leases": u.record("leases", workload.Options{Renewals: 100, Impatient: true}),
		"events": u.record("events", workload.Options{Renewals: 300, Stripes: 2, Impatient: true}),
	}
	for _, onThisBuild := range [][]string{{"a"}, {"b", "c"}} {
		u.install(old, upgraded...)
		u.install(this, onThisBuild...)
		u.change("restart")
		for _, endpoint := range u.waitReady().Endpoints {
			for _, key := range []string{"/other", "/registry/leases/other", "/registry/events/other"} {
				expectConflict(t, u.Dial(nil, endpoint), key)
			}
		}
		u.change("check")
	}
	u.judge(loads)
}

func expectConflict(t *testing.T, client *clientv3.Client, key string) {
	t.Helper()
	put(t, client, key, "first")
	created, err := client.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "second")).Else(clientv3.OpGet(key)).Commit()
	if err != nil || created.Succeeded || string(created.Responses[0].GetResponseRange().Kvs[0].Value) != "first" {
		t.Errorf("a second create of %s at %s gave %v, %v", key, client.Endpoints(), created, err)
	}
}

func TestAnEarlierReleasesBackupRestoresWithARuleThatLooksLikeAPattern(t *testing.T) {
	t.Parallel()
	const prefix = "/vault/{prod}/"
	c := harness.New(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]\nadmission: {rules: [{prefix: '" + prefix + "', deny: true}]}"})
	backup := filepath.Join(t.TempDir(), "backup")
	c.Executable = harness.Release(t, harness.Version9Release)
	c.Up()
	run(t, c, "backup", backup, "--dir", c.Dir)
	c.Stop()

	restored := harness.New(t, harness.Options{Config: read(t, c.ConfigFile), Args: []string{"--restore", backup}})
	refused(t, restored, "put !!str before it", restored.UpArgs()...)
	write(t, restored.ConfigFile, strings.Replace(read(t, restored.ConfigFile), "prefix: ", "prefix: !!str ", 1))
	restored.Up()
	if _, err := restored.Client("").Get(patient(t), prefix+"key"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a denied get gave %v", err)
	}
}

// The releases before these had no archives. TestFilesOfAnEarlierBuildOpen has the directories and backups of all.
func TestEarlierReleasesDirectoriesBackupsAndArchivesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, from := range []struct {
		release string
		stripes int
	}{{harness.Version9Release, 1}, {harness.Version9Release, 2}, {harness.RollingRelease, 1}, {harness.RollingRelease, 2}} {
		t.Run(fmt.Sprint(from.release, " with ", from.stripes, " stripes"), func(t *testing.T) {
			t.Parallel()
			config := fmt.Sprintf(archivedLayout, from.stripes)
			c := harness.New(t, harness.Options{Config: config})
			this := c.Executable
			c.Executable = harness.Release(t, from.release)
			c.Up()
			archive, backup, dice := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "backup"), rand.New(rand.NewPCG(1, 2))
			lease, err := c.Client("a").Grant(patient(t), 3600)
			check(t, err)
			archiveWrites := func() (keys map[string]string, moment string) {
				follower := c.Follow(archive)
				c.AwaitArchived(archive)
				for range 5 {
					stir(t, c.Client("a"), dice, lease.ID)
				}
				keys, _ = liveKeys(t, c.Client("a"), "/a/")
				moment = c.AwaitArchived(archive)
				c.AwaitArchived(archive)
				follower.Signal(syscall.SIGTERM)
				_ = follower.Wait()
				return keys, moment
			}
			want, moment := archiveWrites()
			run(t, c, "backup", backup, "--dir", c.Dir)
			c.Stop()

			expectKeys := func(what string, in *harness.Cluster, want map[string]string) {
				got, _ := liveKeys(t, in.Client("a"), "/a/")
				sameKeys(t, what, got, want)
				if left, err := in.Client("a").TimeToLive(patient(t), lease.ID); err != nil || left.GrantedTTL != 3600 || len(want) == 0 {
					t.Errorf("%s has %d keys, and the lease %+v, %v", what, len(want), left, err)
				}
			}
			c.Executable = this
			c.Up()
			expectKeys("the directory", c, want)
			run(t, c, "finalize", "--dir", c.Dir)
			later, _ := archiveWrites()
			c.Stop()
			run(t, c, "verify", backup)
			expectRestored := func(what string, in *harness.Cluster) {
				expectKeys(what, in, want)
				if s := in.WaitReady(); !isNewest(s) {
					t.Errorf("%s is restored at cluster version %d", what, s.ClusterVersion)
				}
			}
			expectRestored("the backup", harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", backup}}))
			expectRestored("the archive", restoreMoment(t, c, config, archive, "--time", moment))
			sameKeys(t, "the archive that this build went on with", archivedKeys(t, c, archive, "/a/"), later)
		})
	}
}
