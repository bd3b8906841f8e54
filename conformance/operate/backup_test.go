package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

func TestBackupUnderLoadRestoresEveryEarlierWrite(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	c := harness.Start(t, harness.Options{Config: twoShards})
	client, dir := c.Client(""), filepath.Join(t.TempDir(), "backup")
	put(t, client, "plain", "value")

	var written, revision atomic.Int64
	var stop atomic.Bool
	var load errgroup.Group
	put(t, client, leaseKey, "0")
	load.Go(func() error {
		for n := int64(1); !stop.Load(); n++ {
			response, err := client.Put(t.Context(), leaseKey, fmt.Sprint(n))
			if err != nil {
				return err
			}
			written.Store(n)
			revision.Store(response.Header.Revision)
		}
		return nil
	})
	check(t, os.MkdirAll(dir, 0o700))
	write(t, filepath.Join(dir, "leases.state.partial"), "left by an interrupted backup")
	refused(t, c, "not a finished backup", "verify", dir)
	before := written.Load()
	run(t, c, "backup", dir, "--dir", c.Dir)
	run(t, c, "verify", dir)
	refused(t, c, "holds a backup already", "backup", dir, "--dir", c.Dir)
	refused(t, c, "holds other files", "backup", c.Dir, "--dir", c.Dir)
	stop.Store(true)
	check(t, load.Wait())
	c.Stop()

	restored := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--restore", dir}})
	expect(t, restored.Client(""), "plain", "value")
	got, err := restored.Client("").Get(patient(t), leaseKey)
	check(t, err)
	if n, _ := strconv.ParseInt(string(got.Kvs[0].Value), 10, 64); n < before {
		t.Errorf("the backup has write %d, and write %d was acknowledged before it began", n, before)
	}
	mustRelist(t, restored.Client("leases"), revision.Load())
	run(t, restored, "check", "--dir", restored.Dir)

	other := harness.New(t, harness.Options{Config: "shards: [default]", Args: []string{"--restore", dir}})
	refused(t, other, `the cluster has no shard "leases"`, other.UpArgs()...)
}

func TestVerifyNamesDamageAndUnknownFormats(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	put(t, c.Client(""), "key", "value")
	dir := filepath.Join(t.TempDir(), "backup")
	run(t, c, "backup", dir, "--dir", c.Dir)

	state, manifest := filepath.Join(dir, "default.state"), filepath.Join(dir, "manifest.json")
	whole := read(t, state)
	for _, damaged := range []string{whole[:len(whole)-1], strings.Replace(whole, "value", "Value", 1), whole + "x"} {
		write(t, state, damaged)
		refused(t, c, state, "verify", dir)
	}
	write(t, manifest, strings.Replace(read(t, manifest), `"format": 1`, `"format": 7`, 1))
	refused(t, c, "backup format 7", "verify", dir)
}
