package operate

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// The backup's manifest is edited, in place of the clock: first so that a restore begins a day ahead, and then so that the others are a day behind it.
func TestARestoreWithAClockThatIsBehind(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	put(t, client, leaseKey, "saved")
	dir, tomorrow := filepath.Join(t.TempDir(), "backup"), time.Now().Add(24*time.Hour)
	run(t, f.Cluster, "backup", dir, "--config", f.ConfigFile)
	name, unmarked := filepath.Join(dir, "manifest.json"), copyOf(t, dir)
	manifest, stores, all := read(t, name), []string{"a", "b", "c"}, []string{"a", "b", "c", "edge"}
	restore := func(from string, machines []string) {
		f.wipe(machines...)
		for _, machine := range machines {
			f.start(machine, "--restore", from)
		}
	}
	var highest int64
	writeAgain := func() (reissued error) {
		fresh := f.Dial(nil, f.waitReady().Endpoints...)
		defer fresh.Close()
		written, err := fresh.Put(patient(t), leaseKey, "again")
		if check(t, err); written.Header.Revision <= highest {
			return fmt.Errorf("revision %d follows %d", written.Header.Revision, highest)
		}
		highest = written.Header.Revision
		return nil
	}
	write(t, name, strings.ReplaceAll(manifest, `"epoch": 0`, fmt.Sprint(`"epoch": `, tomorrow.Unix())))
	restore(dir, stores)
	check(t, writeAgain())

	write(t, name, manifest)
	restore(dir, all) // only the backup knows
	check(t, writeAgain())

	watch := client.Watch(patient(t), leaseKey, clientv3.WithRev(highest))
	if got := <-watch; len(got.Events) == 0 {
		t.Fatal("the watch ended:", got.Err())
	}
	restore(copyOf(t, unmarked), stores) // only a running router knows
	f.waitReady()
	if got := <-watch; !errors.Is(got.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("a watch that outlived the restore got %v, %v", got.Events, got.Err())
	}
	check(t, writeAgain())
	check(t, client.Close())

	f.waitUntil("the router to save the revision", func() bool {
		saved, _ := filepath.Glob(filepath.Join(f.Dir, "edge", "run", "*.leases.revision"))
		return slices.ContainsFunc(saved, func(name string) bool {
			revision, _ := strconv.ParseInt(read(t, name), 10, 64)
			return revision>>30 == highest>>30
		})
	})
	f.stop("edge")
	restore(copyOf(t, unmarked), stores) // only a router's directory knows
	f.start("edge")
	f.waitUntil("the revisions to move on", func() bool { return writeAgain() == nil })

	restore(unmarked, all) // nothing knows
	late := f.Dial(nil, f.waitReady().Endpoints...)
	if got := <-late.Watch(patient(t), leaseKey, clientv3.WithRev(highest+1)); !errors.Is(got.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch from the abandoned history got %v, %v", got.Events, got.Err())
	}
	check(t, late.Close())
	if writeAgain() == nil {
		t.Error("revisions rose with no witness of the earlier restores, but the manual says that they go by the clock")
	}

	write(t, name, regexp.MustCompile(`"taken": ".*"`).ReplaceAllString(manifest, `"taken": "`+tomorrow.Format(time.RFC3339)+`"`))
	f.wipe("a", "b", "c")
	refused(t, f.Cluster, "set the clock", f.args("a", "--restore", dir)...)
}
