package operate

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The backup's manifest is edited, in place of the clock: first so that a restore begins a day ahead, and then so that the next is a day behind it.
func TestARestoreWithAClockThatIsBehind(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	put(t, client, leaseKey, "saved")
	dir, tomorrow := filepath.Join(t.TempDir(), "backup"), time.Now().Add(24*time.Hour)
	run(t, f.Cluster, "backup", dir, "--config", f.ConfigFile)
	name := filepath.Join(dir, "manifest.json")
	manifest := read(t, name)
	restore := func(manifest string, routers ...string) {
		write(t, name, manifest)
		machines := append([]string{"a", "b", "c"}, routers...)
		f.wipe(machines...)
		for _, machine := range machines {
			f.start(machine, "--restore", dir)
		}
		f.waitReady()
	}
	restore(strings.ReplaceAll(manifest, `"epoch": 0`, fmt.Sprint(`"epoch": `, tomorrow.Unix())))
	abandoned, err := client.Put(patient(t), leaseKey, "abandoned")
	check(t, err)
	watch := client.Watch(patient(t), leaseKey, clientv3.WithRev(abandoned.Header.Revision))
	<-watch

	restore(manifest)
	if got := <-watch; !errors.Is(got.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("a watch that outlived the restore got %v, %v", got.Events, got.Err())
	}
	written, err := client.Put(patient(t), leaseKey, "new")
	if check(t, err); written.Header.Revision <= abandoned.Header.Revision {
		t.Errorf("revision %d follows %d", written.Header.Revision, abandoned.Header.Revision)
	}

	check(t, client.Close())
	restore(manifest, "edge") // nothing outlives this one
	again, err := f.Dial(nil, client.Endpoints()...).Put(patient(t), leaseKey, "again")
	check(t, err)
	var reissued error
	if again.Header.Revision <= written.Header.Revision {
		reissued = fmt.Errorf("revision %d follows %d", again.Header.Revision, written.Header.Revision)
	}
	knownbug.Shows(t, "a restore with a clock that is behind issues revisions again", reissued)

	write(t, name, regexp.MustCompile(`"taken": ".*"`).ReplaceAllString(manifest, `"taken": "`+tomorrow.Format(time.RFC3339)+`"`))
	f.wipe("a", "b", "c")
	refused(t, f.Cluster, "set the clock", f.args("a", "--restore", dir)...)
}
