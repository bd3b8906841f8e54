package operate

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Packed values are whole after a split, and in a backup that is restored with stripes.
func TestPackedValuesSurviveASplitAndARestore(t *testing.T) {
	t.Parallel()
	const prefix, writers, each = "/registry/configmaps/", 32, 150
	value := func(key string) string {
		return strings.Repeat("the same line of settings as in every other, ", 150) + key
	}
	c := harness.Start(t, harness.Options{Config: "shards: [events, default]"})
	var writing sync.WaitGroup
	for _, prefix := range []string{prefix, "/registry/events/"} {
		client := c.Client("")
		for w := range writers {
			writing.Go(func() {
				for i := range each {
					key := fmt.Sprint(prefix, w, "/", i)
					if _, err := client.Put(patient(t), key, value(key)); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	writing.Wait()
	expectAll := func(c *harness.Cluster) {
		t.Helper()
		for _, prefix := range []string{prefix, "/registry/events/"} {
			all, err := c.Client("").Get(patient(t), prefix, clientv3.WithPrefix())
			if check(t, err); len(all.Kvs) != writers*each {
				t.Fatalf("%s has %d keys", prefix, len(all.Kvs))
			}
			for _, kv := range all.Kvs {
				if string(kv.Value) != value(string(kv.Key)) {
					t.Fatalf("%s holds %q", kv.Key, kv.Value)
				}
			}
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	run(t, c, "backup", backup, "--dir", c.Dir)
	run(t, c, "split", "--dir", c.Dir, prefix, "configmaps")
	expectAll(c)
	t.Log(run(t, c, "status", "--dir", c.Dir))
	expectAll(harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2}, default]", Args: []string{"--restore", backup}}))
}

const secret = "Zq7xK2vWm9RtB4nLc8YhJ3pGd6" // with no repeat in it, so that a compressed file shows it

func TestABackupKeepsNoTextOfDeletedValues(t *testing.T) {
	t.Parallel()
	settings := strings.Repeat("the same line of settings as in every other, ", 20)
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1, history: 2s}]"})
	client, written := c.Client(""), 0
	c.WaitFor("a dictionary", func(adminapi.Status) bool {
		for range 64 {
			written++
			put(t, client, fmt.Sprint("/gone/", written), settings+"password="+secret+" "+settings)
		}
		return strings.Contains(c.Log("default-1"), "learned a dictionary")
	})
	var backup string
	backupHasSecret := func() bool {
		put(t, client, "/kept", settings)
		backup = filepath.Join(t.TempDir(), "backup")
		run(t, c, "backup", backup, "--dir", c.Dir)
		return strings.Contains(read(t, filepath.Join(backup, "default.state")), secret)
	}
	if !backupHasSecret() {
		t.Fatal("a backup of the live values does not show their text")
	}
	_, err := client.Delete(patient(t), "/gone/", clientv3.WithPrefix())
	check(t, err)
	c.WaitFor("a backup without their text", func(adminapi.Status) bool { return !backupHasSecret() })

	restored := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--restore", backup}}).Client("")
	put(t, restored, "/new", settings+secret)
	all, err := restored.Get(patient(t), "/", clientv3.WithPrefix())
	if check(t, err); len(all.Kvs) != 2 || string(all.Kvs[0].Value) != settings || string(all.Kvs[1].Value) != settings+secret {
		t.Errorf("the restored cluster has %v", all.Kvs)
	}
}

func filesWithSecret(t *testing.T, c *harness.Cluster) (found []string) {
	check(t, filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if ext := filepath.Ext(path); ext == ".log" || ext == ".snap" {
			if content, _ := os.ReadFile(path); strings.Contains(string(content), secret) { // it may have just been removed
				found = append(found, path)
			}
		}
		return nil
	}))
	return found
}

func TestTheReplicasFilesLoseTheTextOfDeletedValues(t *testing.T) {
	t.Parallel()
	const settings = "a line of settings that every value has, which is long enough to be worth packing, and has no repeat; "
	for name, shard := range map[string]struct{ config, prefix string }{
		"whole":   {"shards: [{name: default, history: 1s}]", "/registry/configmaps/"},
		"striped": {"shards: [{name: events, stripes: 2, history: 1s}, {name: default, replicas: 1}]", "/registry/events/"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Config: shard.config})
			client, want := c.Client(""), map[string]string{}
			keep := func() {
				key := fmt.Sprint(shard.prefix, "kept/", len(want))
				want[key] = settings + key
				put(t, client, key, want[key])
			}
			for i := range 500 {
				put(t, client, fmt.Sprint(shard.prefix, "gone/", i), settings+"password="+secret)
				keep()
			}
			if len(filesWithSecret(t, c)) < 3 {
				t.Fatal("the files do not show the text of live values")
			}
			_, err := client.Delete(patient(t), shard.prefix+"gone/", clientv3.WithPrefix())
			check(t, err)
			expectKept := func() {
				t.Helper()
				all, err := client.Get(patient(t), shard.prefix, clientv3.WithPrefix())
				if check(t, err); len(all.Kvs) != len(want) {
					t.Fatalf("%d keys are left of %d", len(all.Kvs), len(want))
				}
				for _, kv := range all.Kvs {
					if string(kv.Value) != want[string(kv.Key)] {
						t.Fatalf("%s holds %q", kv.Key, kv.Value)
					}
				}
			}
			deleted := time.Now()
			for ; len(filesWithSecret(t, c)) > 0; time.Sleep(250 * time.Millisecond) {
				if time.Since(deleted) > 3*time.Minute {
					t.Fatalf("the deleted text is still in %v", filesWithSecret(t, c))
				}
				if time.Since(deleted) > 8*time.Second { // any sooner, the learner has samples enough to replace the dictionary by itself
					keep()
				}
				expectKept()
			}
			t.Logf("the text had gone after %v", time.Since(deleted))
			c.KillAll()
			c.Up()
			expectKept()
		})
	}
}

// Either the writes that come while the snapshot is saved, or the follower, would be a reason to keep the old log.
func TestDeletedTextGoesUnderSteadyWritesWithAFollowerAway(t *testing.T) {
	t.Parallel()
	const settings = "a line of settings that every value has, which is long enough to be worth packing, and has no repeat; "
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, history: 1s}]", Args: []string{"--no-restart"}})
	client := c.Client("")
	for i := range 500 {
		put(t, client, fmt.Sprint("/gone/", i), settings+"password="+secret)
		put(t, client, fmt.Sprint("/kept/", i), fmt.Sprint(settings, i))
	}
	ballast, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for i := range 16 { // which keeps the snapshot larger than the log that the follower misses
		_, _ = random.Read(ballast)
		put(t, client, fmt.Sprint("/ballast/", i), string(ballast))
	}
	_, err := client.Delete(patient(t), "/gone/", clientv3.WithPrefix())
	check(t, err)
	time.Sleep(8 * time.Second) // as above
	replicas := harness.Shard(c.WaitReady(), "default").Replicas
	away := replicas[slices.IndexFunc(replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == "follower" })]
	c.Kill(away.ID)
	stale := func() []string {
		return slices.DeleteFunc(filesWithSecret(t, c), func(path string) bool { return strings.HasPrefix(path, away.DataDir) })
	}
	if len(stale()) < 2 {
		t.Fatal("the files did not show the text to begin with")
	}
	for began := time.Now(); len(stale()) > 0; {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("the deleted text is still in %v", stale())
		}
		for range 1000 {
			put(t, client, "/steady", "")
			time.Sleep(2 * time.Millisecond)
		}
	}
}
