package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

const (
	archivedLayout = "shards: [{name: a, prefixes: [/a/, /registry/leases/], stripes: %d}, {name: default, replicas: 1}]"
	loneDefault    = "shards: [{name: default, replicas: 1}]"
	gapWarning     = "the archive has a gap"
)

func describeKey(kv *mvccpb.KeyValue) string {
	return fmt.Sprint(kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, string(kv.Value))
}

// liveKeys returns what a prefix holds, and the revision.
func liveKeys(t *testing.T, client *clientv3.Client, prefix string) (map[string]string, int64) {
	t.Helper()
	got, err := client.Get(patient(t), prefix, clientv3.WithPrefix())
	check(t, err)
	keys := map[string]string{}
	for _, kv := range got.Kvs {
		keys[string(kv.Key)] = describeKey(kv)
	}
	return keys, got.Header.Revision
}

func archivedKeys(t *testing.T, c *harness.Cluster, archive, prefix string, flags ...string) map[string]string {
	t.Helper()
	return listedKeys(t, run(t, c, append([]string{"list", "--json", archive, prefix}, flags...)...))
}

func listedKeys(t *testing.T, listing string) map[string]string {
	t.Helper()
	keys := map[string]string{}
	for line := range strings.Lines(listing) {
		if kv := new(mvccpb.KeyValue); line[0] == '{' {
			check(t, json.Unmarshal([]byte(line), kv))
			keys[string(kv.Key)] = describeKey(kv)
		}
	}
	return keys
}

func sameKeys(t *testing.T, what string, got, want map[string]string) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Errorf("%s: got %d keys, which differ from the %d that were there", what, len(got), len(want))
	}
}

func restoreMoment(t *testing.T, c *harness.Cluster, config, archive string, flags ...string) *harness.Cluster {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "backup")
	run(t, c, append([]string{"extract", archive, dir}, flags...)...)
	run(t, c, "verify", dir)
	return harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", dir}})
}

// stir makes many writes of every kind at once. The values are alike, so they are packed. Some may fail, since a read then tells what became of them.
func stir(t *testing.T, client *clientv3.Client, dice *rand.Rand, lease clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var writes errgroup.Group
	for range 60 {
		key := fmt.Sprint("/a/", dice.IntN(300))
		value := fmt.Sprint(dice.Uint64(), rand.New(rand.NewPCG(0, 0)).Perm(200))
		ops := []clientv3.Op{clientv3.OpDelete(key), clientv3.OpPut(key, value, clientv3.WithLease(lease)), clientv3.OpPut(key, value), clientv3.OpPut(key, value)}
		op := ops[dice.IntN(len(ops))]
		if dice.IntN(100) == 0 {
			op = clientv3.OpDelete(key[:len(key)-1]+"7", clientv3.WithPrefix())
		}
		writes.Go(func() error { _, err := client.Do(ctx, op); return err })
	}
	_ = writes.Wait()
}

func TestAnArchiveHasEveryMomentThroughFaults(t *testing.T) {
	t.Parallel()
	for _, stripes := range []int{1, 2} {
		t.Run(fmt.Sprint(stripes, " stripes"), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Config: fmt.Sprintf(archivedLayout, stripes), Args: []string{"--no-restart"}})
			client, archive, dice := c.Client("a"), filepath.Join(t.TempDir(), "archive"), rand.New(rand.NewPCG(1, 2))
			follower := c.Follow(archive, "--full-every", "5s")
			c.AwaitArchived(archive)
			type record struct {
				keys     map[string]string
				revision int64
				time     string
				lease    clientv3.LeaseID
			}
			var records []record
			var away string
			for _, fault := range []func(){
				func() {},
				func() { away = c.Leader("a"); c.Kill(away); c.Leader("a") },
				func() {
					c.Restart(away)
					c.WaitReady()
					follower.Signal(syscall.SIGKILL)
					_ = follower.Wait()
					follower = nil
				},
				func() { away = harness.Shard(c.Status(), "a").Replicas[1].ID; c.Pause(away) },
			} {
				lease, err := client.Grant(patient(t), 3600)
				check(t, err)
				fault()
				for i := range 4 {
					stir(t, client, dice, lease.ID)
					r := record{lease: lease.ID}
					if r.keys, r.revision = liveKeys(t, client, "/a/"); i == 3 {
						if follower == nil {
							follower = c.Follow(archive)
						}
						r.time = c.AwaitArchived(archive)
					}
					records = append(records, r)
				}
				_, err = client.Revoke(patient(t), lease.ID)
				check(t, err)
			}
			c.Resume(away)
			_, latest := liveKeys(t, client, "/a/")
			follower.Signal(syscall.SIGINT)
			check(t, follower.Wait())
			if c.Stop(); c.Printed(gapWarning) > 0 {
				t.Error("the backup missed changes")
			}
			for _, r := range records {
				sameKeys(t, fmt.Sprint("revision ", r.revision), archivedKeys(t, c, archive, "/a/", fmt.Sprint("--revision=a=", r.revision)), r.keys)
				if r.time != "" {
					sameKeys(t, r.time, archivedKeys(t, c, archive, "/a/", "--time", r.time), r.keys)
				}
			}

			wanted := records[9]
			client = restoreMoment(t, c, fmt.Sprintf(archivedLayout, 3-stripes), archive, fmt.Sprint("--revision=a=", wanted.revision)).Client("a")
			restored, _ := liveKeys(t, client, "/a/")
			sameKeys(t, "after the restore", restored, wanted.keys)
			mustRelist(t, client, latest)
			leases, err := client.Leases(patient(t))
			if check(t, err); len(leases.Leases) != 1 || leases.Leases[0].ID != wanted.lease {
				t.Errorf("the restored TTL leases are %v, and only %v was alive", leases.Leases, wanted.lease)
			}
		})
	}
}

func TestAnArchiveTellsOfAGapAndLeavesOutEventsAndNodeLeases(t *testing.T) {
	t.Parallel()
	const layout = "shards: [{name: events, replicas: 1}, {name: default, replicas: 1}]"
	c := harness.Start(t, harness.Options{Config: layout})
	client, archive, whole := c.Client(""), t.TempDir(), t.TempDir()
	for _, key := range []string{leaseKey, "/registry/events/shop/e", "/registry/leases/kube-system/scheduler"} {
		put(t, client, key, "value")
	}
	follower := c.Follow(archive)
	c.Follow(whole, "--everything")
	before := c.AwaitArchived(archive)
	refused(t, c, "in use", "backup", "--follow", archive, "--dir", c.Dir)
	follower.Signal(syscall.SIGKILL)
	_ = follower.Wait()
	var missed int64
	for range 3 {
		put(t, client, "missed", "value")
		_, missed = liveKeys(t, client, "missed")
	}
	_, err := c.Client("default").Compact(patient(t), missed)
	check(t, err)
	admin, err := host.OpenDir(c.Dir)
	check(t, err)
	c.WaitFor("the history to go", func(s adminapi.Status) bool {
		return historyIsGone(t, admin.Cluster.ID, harness.Shard(s, "default").Replicas[0].ProcessStatus, missed-2)
	})
	c.Follow(archive)
	if c.AwaitArchived(archive); c.Printed(gapWarning) != 1 {
		t.Error("the backup did not tell of the gap once")
	}
	refused(t, c, "cannot restore revision", "list", archive, "missed", fmt.Sprint("--revision=default=", missed-1))
	refused(t, c, "cannot restore default to", "list", archive, "missed", "--time", "1h ago")
	refused(t, c, "has no moment of default", "list", archive, "missed", "--time", time.Now().Add(time.Hour).Format(time.DateTime))
	refused(t, c, "--everything", "list", archive, "/registry/events/shop")
	refused(t, c, "keyspace extract", "up", "--restore", archive)
	if out := run(t, c, "verify", archive); strings.Contains(out, "events") {
		t.Errorf("the event shard is followed:\n%s", out)
	}
	c.AwaitArchived(whole)
	if early, all := archivedKeys(t, c, archive, "", "--time", before), archivedKeys(t, c, whole, ""); len(early) != 1 || len(all) != 4 {
		t.Errorf("it has %v before the gap, and with --everything %v", early, all)
	}
	client = restoreMoment(t, c, layout, archive).Client("")
	expect(t, client, "missed", "value")
	awaitCount(t, client, "/registry/leases/", 1)
	awaitCount(t, client, "/registry/events/", 0)
}

func TestAnArchiveTakesNothingFromAnotherClusterOnTheSamePorts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: loneDefault})
	archive := t.TempDir()
	follower := c.Follow(archive)
	put(t, c.Client(""), "key", "value")
	c.AwaitArchived(archive)
	followed, _ := liveKeys(t, c.Client(""), "key")
	follower.Signal(syscall.SIGSTOP) // so that it asks the other's replicas before it looks at its ID
	c.Stop()
	check(t, os.RemoveAll(c.Dir))
	c.Up()
	follower.Signal(syscall.SIGCONT)
	if err := follower.Wait(); c.Printed("another ID") != 1 || c.Printed(gapWarning) != 0 {
		t.Error("the backup went on with the other cluster:", err)
	}
	sameKeys(t, "the latest moment", archivedKeys(t, c, archive, "key"), followed)
}

func TestVerifyNamesAnArchivesDamageAndWhatIsLeft(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: loneDefault})
	client, archive := c.Client(""), t.TempDir()
	follower := c.Follow(archive)
	put(t, client, "key", "early")
	at := c.AwaitArchived(archive)
	early, _ := liveKeys(t, client, "key")
	put(t, client, "key", "late")
	c.AwaitArchived(archive)
	follower.Signal(syscall.SIGINT)
	check(t, follower.Wait())

	last := func(pattern string, back int) string {
		names, _ := filepath.Glob(filepath.Join(archive, pattern))
		return names[len(names)-back]
	}
	segment := last("default/*.changes", 2)
	for _, name := range []string{segment, last("default/*/*.state", 1), last("*.setting", 1)} {
		whole, stamp := read(t, name), strings.Split(filepath.Base(name), "_")[0]
		flipped := []byte(whole)
		flipped[len(flipped)*3/4] ^= 1
		for _, spoil := range []func(){
			func() { write(t, name, whole[:len(whole)-1]) },
			func() { write(t, name, string(flipped)) },
			func() { write(t, name, "") },
			func() { check(t, os.Remove(name)) },
		} {
			spoil()
			refused(t, c, stamp, "verify", archive)
			if name != segment {
				refused(t, c, "", "extract", archive, filepath.Join(t.TempDir(), "backup"))
				continue
			}
			refused(t, c, "the latest moment of default that can still be restored", "verify", archive)
			refused(t, c, stamp, "extract", archive, filepath.Join(t.TempDir(), "backup"))
			sameKeys(t, "before the damage", archivedKeys(t, c, archive, "key", "--time", at), early)
		}
		write(t, name, whole)
	}
}

func TestAnArchiveKeepsOnlyWhatItsRetentionNeeds(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: loneDefault})
	archive := t.TempDir()
	notes := filepath.Join(archive, "default", "notes")
	checkRetention(t, c, archive, func() { write(t, notes, "not ours") })
	if names, _ := filepath.Glob(filepath.Join(archive, "default", "*")); !slices.Contains(names, notes) || strings.Contains(strings.Join(names, " "), "_first") {
		t.Errorf("it is left with %q", names)
	}
	other := harness.Start(t, harness.Options{Config: loneDefault})
	refused(t, other, "is the archive of the cluster", "backup", "--follow", archive, "--dir", other.Dir)
	refused(t, other, "holds other files", "backup", "--follow", filepath.Dir(notes), "--dir", other.Dir)
}

// checkRetention calls meanwhile once the archive has a moment that is later to go.
func checkRetention(t *testing.T, c *harness.Cluster, archive string, meanwhile func()) {
	client, follower := c.Client(""), c.Follow(archive)
	put(t, client, "key", "old")
	old, revision := liveKeys(t, client, "key")
	c.AwaitArchived(archive)
	sameKeys(t, "at first", archivedKeys(t, c, archive, "key", fmt.Sprint("--revision=default=", revision)), old)
	meanwhile()
	put(t, client, "key", "new")
	follower.Signal(syscall.SIGKILL)
	_ = follower.Wait()
	follower = c.Follow(archive, "--keep", "3s", "--full-every", "2s")
	c.WaitFor("the old moment to go", func(adminapi.Status) bool {
		out, err := c.Run("verify", archive)
		return err == nil && !strings.Contains(out, fmt.Sprint("revisions ", revision, " to")) && !strings.Contains(out, "revisions 1 to")
	})
	c.AwaitArchived(archive)
	follower.Signal(syscall.SIGINT)
	check(t, follower.Wait())
	latest, _ := liveKeys(t, client, "key")
	sameKeys(t, "within the retention", archivedKeys(t, c, archive, "key", "--time", "1s ago"), latest)
}

func historyIsGone(t *testing.T, cluster string, of adminapi.ProcessStatus, revision int64) bool {
	request := fmt.Sprintf(`{"cluster": %q, "replica": %q, "even_from_leader": true, "from": %d, "through": %[3]d}`, cluster, of.ID, revision)
	response, err := http.Post("http://"+of.Admin+"/history", "application/json", strings.NewReader(request))
	check(t, err)
	defer response.Body.Close()
	said, err := io.ReadAll(response.Body)
	check(t, err)
	return strings.Contains(string(said), replica.HistoryGone)
}
