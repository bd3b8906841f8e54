package operate

import (
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// testdata has a data directory and a backup of every format version. They are never
// regenerated: a new version adds its own, made by the same five writes to one replica.
func TestEveryFormatStillOpens(t *testing.T) {
	t.Parallel()
	formats, err := filepath.Glob("testdata/format-*")
	if err != nil || len(formats) == 0 {
		t.Fatal("no test data", err)
	}
	for _, format := range formats {
		t.Run(filepath.Base(format)+" directory", func(t *testing.T) {
			c := harness.New(t, harness.Options{})
			check(t, os.CopyFS(c.Dir, os.DirFS(filepath.Join(format, "cluster"))))
			c.Up()
			expectTheWrites(t, c.Client(""))
			past, err := c.Client("").Get(patient(t), "kept", clientv3.WithRev(2))
			if check(t, err); string(past.Kvs[0].Value) != "first" {
				t.Errorf("revision 2 has %v", past.Kvs)
			}
		})
		t.Run(filepath.Base(format)+" backup", func(t *testing.T) {
			backup := copyOf(t, filepath.Join(format, "backup"))
			c := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--restore", backup}})
			run(t, c, "verify", backup)
			expectTheWrites(t, c.Client(""))
		})
	}
}

func expectTheWrites(t *testing.T, client *clientv3.Client) {
	t.Helper()
	all, err := client.Get(patient(t), "", clientv3.WithPrefix())
	check(t, err)
	if len(all.Kvs) != 2 || string(all.Kvs[0].Value) != "second" || all.Kvs[0].Version != 2 || all.Kvs[1].ModRevision != 6 {
		t.Fatalf("the keys are %v", all.Kvs)
	}
	lease, err := client.TimeToLive(patient(t), clientv3.LeaseID(all.Kvs[1].Lease), clientv3.WithAttachedKeys())
	if check(t, err); lease.GrantedTTL != 1_000_000 || len(lease.Keys) != 1 {
		t.Errorf("the lease is %+v", lease)
	}
}
