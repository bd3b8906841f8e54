package operate

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/version"
)

func TestAnEarlierReleaseTakesALogBackOnlyUntilItHasANewEntry(t *testing.T) {
	t.Parallel()
	for _, release := range []string{harness.FirstRelease, harness.SecondRelease, harness.LastRelease, harness.Version9Release} {
		t.Run(release, func(t *testing.T) {
			old := harness.Release(t, release)
			u := startUpgrade(t, old)
			replicas := harness.Shard(u.waitReady(), "pods").Replicas
			id, machine := replicas[0].ID, replicas[0].Machine
			replica := func() adminapi.ReplicaStatus { return harness.Shard(u.statusOn(machine), "pods").Replicas[0] }
			restartAs := func(program string) {
				u.install(program, machine)
				pid := replica().PID
				if pid == 0 {
					t.Fatalf("%s does not run", id)
				}
				check(t, syscall.Kill(pid, syscall.SIGKILL))
			}
			restartAs(u.Executable)
			u.waitUntil("the new program to open its log", func() bool {
				p := replica()
				return p.Protocol == version.Newest && !strings.Contains(p.Problem, "reading the log")
			})
			restartAs(old)
			u.waitUntil("the old program to take it back", func() bool {
				r := replica()
				return r.Protocol != version.Newest && r.Voting()
			})

			u.install(u.Executable, upgraded...)
			u.stopAllAndStart()
			before := replica().Applied
			u.waitUntil("a new entry", func() bool { return replica().Applied > before })
			restartAs(old)
			u.waitUntil("the old program to name the format", func() bool {
				said, _ := os.ReadFile(filepath.Join(u.Dir, machine, "logs", id+".stderr"))
				return strings.Contains(string(said), "has format version")
			})
		})
	}
}
