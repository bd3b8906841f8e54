package overload

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

var diskMiB = flag.Int("disk-mib", 600, "the size of the small disk, which is in memory")

func startOnSmallDisk(t *testing.T) *harness.Cluster {
	c := harness.New(t, harness.Options{Config: "shards: [leases, events, default]"})
	data := filepath.Join(c.Dir, "data")
	check(t, os.MkdirAll(data, 0o700))
	onSmallDisk := []string{"unshare", "-Urm", "sh", "-c", fmt.Sprintf(`mount -t tmpfs -o size=%dm none "$0" && exec "$@"`, *diskMiB), data}
	if out, err := exec.Command(onSmallDisk[0], append(onSmallDisk[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("needs a mount namespace: %v: %s", err, out)
	}
	c.Spawn(append(append(onSmallDisk, c.Executable), c.UpArgs()...)...)
	c.WaitReady()
	return c
}

func expectDiskNeverFull(t *testing.T, c *harness.Cluster) {
	for _, p := range harness.Processes(c.WaitReady()) {
		if log := c.Log(p.ID); strings.Contains(log, "no space left") {
			t.Errorf("%s found the disk full:\n%s", p.ID, log)
		}
	}
}

// The flood's log, in three copies, comes to twice the size of the disk.
func TestUpdatesCannotFillTheDisk(t *testing.T) {
	const writers, valueBytes = 32, 64 << 10
	c := startOnSmallDisk(t)
	events, leases := c.Client("events"), c.Client("leases")
	var stored atomic.Int64
	var flood errgroup.Group
	for writer := range writers {
		flood.Go(func() error {
			for stored.Load() < int64(*diskMiB)<<20*2/3 {
				_, err := events.Put(t.Context(), fmt.Sprint("/registry/events/shop/", writer), noise(valueBytes))
				switch {
				case err == nil:
					stored.Add(valueBytes)
				case errors.Is(err, rpctypes.ErrTooManyRequests):
					time.Sleep(10 * time.Millisecond)
				default:
					return err
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- flood.Wait() }()
	revision := int64(0)
	for began := time.Now(); len(done) == 0; time.Sleep(10 * time.Millisecond) {
		revision = mustSwap(t, leases, nodeLeases+"n", revision, 400)
		expectPut(t, events, "/registry/events/quiet/e", nil)
		if time.Since(began) > 2*harness.Patience {
			t.Fatalf("the flood has stopped after %d MiB", stored.Load()>>20)
		}
	}
	check(t, <-done)
	expectDiskNeverFull(t, c)
}

func TestSwapsThatLookLikeRenewalsCannotFillTheDisk(t *testing.T) {
	const writers, valueBytes, nodeInterval = 256, 1500, 5100 * time.Millisecond
	c := startOnSmallDisk(t)
	leases, node := c.Client("leases"), c.Dial(nil, c.Endpoints("leases")[0])
	renewed := mustSwap(t, node, nodeLeases+"n", mustSwap(t, node, nodeLeases+"n", 0, 400), 400)
	var stored atomic.Int64
	var flood errgroup.Group
	for writer := range writers {
		flood.Go(func() error {
			for revision := int64(0); stored.Load() < int64(*diskMiB)<<20*2/5; {
				r, err := swap(t, leases, fmt.Sprint(nodeLeases, writer), revision, valueBytes)
				switch {
				case err == nil:
					revision = r.Header.Revision
					stored.Add(valueBytes)
				case !errors.Is(err, rpctypes.ErrTooManyRequests):
					return err
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- flood.Wait() }()
	for len(done) == 0 {
		time.Sleep(nodeInterval)
		renewed = mustSwap(t, node, nodeLeases+"n", renewed, 400)
	}
	check(t, <-done)
	expectDiskNeverFull(t, c)
}
