package operate

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// testdata/partitions was written by the last build with partitions, and is never regenerated. Events were in three
// partitions by namespace, pods in two by key, and the shard moved was split off events-p2. keys.txt is what that
// build listed. A key's name tells its TTL lease:
//
//	unified  one lease of the unified port, with a copy in every shard
//	own      a lease of the partition's port; that of events-p2 has a copy in moved
//	chosen   the ID 7, granted in one partition for 3,000,000 s and in the next for 2 s
//	brief    a lease of 5 s
//
// The backup named clash came next, after the unified port had granted the ID 7 too.

const partitionsRefused = "take a backup with the build that wrote them"

func partitionData(t *testing.T, name string) string {
	return filepath.Join(copyOf(t, filepath.Join("testdata", "partitions")), name)
}

// withPartitions returns the backup's cluster file, on the ports that are reserved for c.
func withPartitions(t *testing.T, c *harness.Cluster) string {
	return regexp.MustCompile(`158\d\d`).ReplaceAllStringFunc(read(t, partitionData(t, "backup/cluster.yaml")), func(port string) string {
		n, _ := strconv.Atoi(port)
		return strconv.Itoa(c.Port + n - 15800)
	})
}

// withoutPartitions edits the backup's cluster file as CHANGELOG.md says to.
func withoutPartitions(t *testing.T, stripes int) string {
	text, _, _ := strings.Cut(read(t, partitionData(t, "backup/cluster.yaml")), "id: ")
	text = regexp.MustCompile(`partitions: \d+(\s+partition_by: key)?`).ReplaceAllString(text, fmt.Sprint("stripes: ", stripes))
	return strings.Replace(text, "events-p2", "events", 1)
}

func TestPartitionsAreRestoredAsOneShard(t *testing.T) {
	t.Parallel()
	for _, stripes := range []int{1, 2} {
		t.Run(fmt.Sprint(stripes, " stripes"), func(t *testing.T) {
			t.Parallel()
			backup := partitionData(t, "backup")
			c := harness.Start(t, harness.Options{Config: withoutPartitions(t, stripes), Args: []string{"--restore", backup}})
			run(t, c, "verify", backup)
			unified, events := c.Client(""), c.Client("events")

			want, leases := strings.SplitAfter(read(t, partitionData(t, "keys.txt")), "\n"), map[string]clientv3.LeaseID{}
			expectGone := func(keys string) {
				t.Helper()
				want = slices.DeleteFunc(want, regexp.MustCompile(keys).MatchString)
				var got string
				c.WaitFor("the keys "+keys+" to go", func(adminapi.Status) bool {
					got = ""
					for _, kv := range list(t, unified, "").Kvs {
						got += fmt.Sprintf("%s %s %d %d %d %x\n", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
						leases[string(kv.Key)] = clientv3.LeaseID(kv.Lease)
					}
					return !regexp.MustCompile(keys).MatchString(got)
				})
				if got != strings.Join(want, "") {
					t.Fatalf("got\n%swant\n%s", got, strings.Join(want, ""))
				}
			}
			expectGone("/brief ")

			for shard, last := range map[string]int64{"events": 50, "pods": 11, "default": 3, "moved": 1073741842} {
				key := map[string]string{"events": eventPrefix + "a", "pods": "/registry/pods/a", "default": "a", "moved": eventPrefix + "ns7/moved/a"}[shard]
				resumed := <-c.Client(shard).Watch(patient(t), key, clientv3.WithRev(last+1))
				if now := list(t, c.Client(shard), key).Header.Revision; !errors.Is(resumed.Err(), rpctypes.ErrCompacted) || now < last+1_000_000_000 {
					t.Errorf("%s went from revision %d to %d, and a resumed watch got %v", shard, last, now, resumed.Err())
				}
			}

			for _, lease := range []struct {
				port      *clientv3.Client
				key, keys string
				ttl       int64
			}{
				{events, eventPrefix + "ns4/chosen", "/chosen ", 3_000_000},
				{events, eventPrefix + "ns4/own", "/ns4/own ", 2_000_000},
				{events, eventPrefix + "ns7/own", "/ns7/(moved/)?own ", 2_000_000},
				{unified, "unified", "unified", 1_000_000},
			} {
				left, err := lease.port.TimeToLive(patient(t), leases[lease.key])
				if check(t, err); left.GrantedTTL != lease.ttl || left.TTL < lease.ttl-1000 {
					t.Errorf("the lease of %s is %+v", lease.key, left)
				}
				_, err = lease.port.Revoke(patient(t), leases[lease.key])
				check(t, err)
				expectGone(lease.keys)
			}
			run(t, c, "check", "--dir", c.Dir)
		})
	}
}

func TestPartitionsThatCannotBeMergedAreNotRestored(t *testing.T) {
	t.Parallel()
	short := t.TempDir()
	check(t, os.CopyFS(short, os.DirFS(partitionData(t, "backup"))))
	manifest := filepath.Join(short, "manifest.json")
	write(t, manifest, regexp.MustCompile(`\{\s+"name": "events-p1"[^}]+\},`).ReplaceAllString(read(t, manifest), ""))
	for backup, words := range map[string]string{partitionData(t, "clash"): "TTL lease 7 is one partition's own", short: "2 of the 3 partitions"} {
		c := harness.New(t, harness.Options{Config: withoutPartitions(t, 2), Args: []string{"--restore", backup}})
		refused(t, c, words, c.UpArgs()...)
	}
}

func TestAPartitionedClusterIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: withoutPartitions(t, 2)})
	check(t, os.CopyFS(c.Dir, os.DirFS("testdata/format-1/cluster")))
	file := filepath.Join(c.Dir, "cluster.yaml")
	write(t, file, withPartitions(t, c))
	check(t, os.Mkdir(filepath.Join(c.Dir, "run"), 0o700))
	write(t, filepath.Join(c.Dir, "run", "supervisor"), "") // the lock that every used directory has
	contents := func() map[string]string {
		files := map[string]string{}
		check(t, filepath.WalkDir(c.Dir, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[name] = read(t, name)
			}
			return err
		}))
		return files
	}
	before := contents()
	refused(t, c, partitionsRefused, "plan", file)
	refused(t, c, partitionsRefused, c.UpArgs()...)
	refused(t, c, partitionsRefused, "restart", "--dir", c.Dir)
	if after := contents(); !maps.Equal(after, before) {
		t.Errorf("the directory has changed, and has %q", slices.Sorted(maps.Keys(after)))
	}
}

// `partitions: 1` never divided a shard, so such a directory is like any other.
func TestADirectoryWithOnePartitionStillOpens(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{})
	check(t, os.CopyFS(c.Dir, os.DirFS("testdata/format-1/cluster")))
	file := filepath.Join(c.Dir, "cluster.yaml")
	write(t, file, strings.Replace(read(t, file), "    replicas: 1\n", "    replicas: 1\n    partitions: 1\n    partition_by: key\n", 1))
	c.Up()
	if expectTheWrites(t, c.Client("")); !strings.Contains(read(t, file), "partitions: 1") {
		t.Error("the test's file has no partitions")
	}
}
