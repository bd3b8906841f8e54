package operate

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/faults"
)

// foundHealing returns four machines that give a failure five seconds.
func foundHealing(t *testing.T, shards string, withFaults bool) *fleet {
	f := &fleet{harness.New(t, harness.Options{Config: small, Faults: withFaults}), t, map[string]*harness.Process{}}
	names, text := []string{"a", "b", "c", "d"}, fmt.Sprintf("port: %d\nheal_after: 5s\nshards: %s\nmachines:\n", f.Port, shards)
	for i, name := range names {
		text += fmt.Sprintf("  - {name: %s, address: 127.0.0.%d}\n", name, i+2)
	}
	write(t, f.ConfigFile, text)
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range names {
		f.start(name, "--init")
	}
	f.waitReady()
	return f
}

func (f *fleet) waitToBeTold(words string) {
	f.t.Helper()
	f.waitUntil("status to say "+words, func() bool {
		time.Sleep(200 * time.Millisecond)
		return strings.Contains(run(f.t, f.Cluster, "status", "--config", f.ConfigFile), words)
	})
}

func (f *fleet) waitHealed(ok func(adminapi.Status) bool) {
	f.t.Helper()
	f.waitUntil("healing to end", func() bool {
		time.Sleep(200 * time.Millisecond)
		status := f.waitReady()
		return status.Catalog.Healing.Phase == catalog.Idle && ok(status)
	})
}

func runsOn(status adminapi.Status, machine string) (ids []string) {
	for _, p := range harness.Processes(status) {
		if p.Machine == machine {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func TestAMachineIsHealedAndGetsEverythingBack(t *testing.T) {
	t.Parallel()
	f := foundHealing(t, "[leases]", false)
	router, planned := f.file().Router("main-a"), f.waitReady()
	victim, client := router.Machine.Name, f.Dial(nil, planned.Endpoints...)
	put(t, client, "key", "old")
	finish := counters(t, client)

	refused(t, f.Cluster, `no machine "z"`, "heal", "hold", "1h", "z", "--config", f.ConfigFile)
	f.change("heal", "hold", "1h", victim)
	f.stop(victim)
	f.waitToBeTold(victim + " is on hold")
	f.waitUntil("the metric", func() bool {
		body, err := f.admin().Do(patient(t), http.MethodGet, f.file().Machine(f.catalog().Leader).AdminAddress, "/metrics", nil)
		check(t, err)
		defer body.Close()
		text, err := io.ReadAll(body)
		return err == nil && strings.Contains(string(text), `keyspace_healing{phase="held"} 1`)
	})
	f.change("heal", "on")
	f.waitHealed(func(s adminapi.Status) bool { return runsOn(s, victim) == nil })
	f.waitToBeTold("kube-flags")
	put(t, client, "key", "new")

	f.start(victim)
	f.waitHealed(func(s adminapi.Status) bool { return slices.Equal(runsOn(s, victim), runsOn(planned, victim)) })
	expect(t, f.Dial(nil, router.Ports[0].Address), "key", "new")
	finish()
}

func TestAFileFromBeforeHealingUndoesNothing(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"apply"}, {"replace-machine", "a", "e"}} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			f := foundHealing(t, "[{name: events, stripes: 2}]", false)
			had := runsOn(f.waitReady(), "a")
			f.stop("a")
			f.waitHealed(func(s adminapi.Status) bool { return runsOn(s, "a") == nil })
			if table := run(t, f.Cluster, "status", "--config", f.ConfigFile); strings.Contains(table, "has not made") {
				t.Error("status takes healing's moves for an edit of the file:\n", table)
			}
			if command[0] == "apply" {
				write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
				had = nil
			} else {
				f.add("e")
			}
			f.change(command...)
			f.change("apply")
			if status := f.waitReady(); runsOn(status, "a") != nil || !slices.Equal(runsOn(status, "e"), had) {
				t.Errorf("a runs %v, and e %v", runsOn(status, "a"), runsOn(status, "e"))
			}
		})
	}
}

func TestAReplicaLeavesABadDisk(t *testing.T) {
	t.Parallel()
	for _, fault := range []faults.Switch{faults.FailSync, faults.HangSync, faults.DiskFull} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			f := foundHealing(t, "[default]", true)
			client, home := f.Dial(nil, f.waitReady().Endpoints...), f.file().WantedOn("default-2")
			panel := faults.For(filepath.Join(f.Dir, home, "run"), "default-2")
			check(t, panel.Set(fault))
			ballast := make([]byte, 256<<10)
			f.waitUntil("the disk to fill", func() bool {
				_, _ = rand.Read(ballast) // it never fails
				put(t, client, "ballast", string(ballast))
				return fault != faults.DiskFull || strings.Contains(harness.Find(f.statusOn(home), "default-2").Problem, "no space")
			})
			f.waitHealed(func(s adminapi.Status) bool { return !slices.Contains(runsOn(s, home), "default-2") })
			expect(t, client, "ballast", string(ballast))
			check(t, panel.Set())
		})
	}
}

func TestARouterFindsNewMembersThoughItsMachineGetsNoFile(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"frozen supervisor", "bad disk"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d", "e", "f")
			if fault == "frozen supervisor" {
				f.pauseSupervisors("edge")
			} else {
				saved := filepath.Join(f.Dir, "edge", "catalog.json")
				f.waitUntil("a folder to take the place of its copy", func() bool { return os.Remove(saved) == nil && os.Mkdir(saved, 0o700) == nil })
			}
			for i, to := range []string{"d", "e", "f"} {
				f.change("move-replica", fmt.Sprint("default-", i+1), to)
			}
			if expectKey(); fault == "bad disk" {
				f.waitToBeTold("The supervisor of edge says: save the catalog")
			}
		})
	}
}

func TestAMachineIsHealedDuringAChangeOfStripes(t *testing.T) {
	t.Parallel()
	f := foundHealing(t, "[{name: default, stripes: 2}]", false)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "key", "old")
	release := f.holdSwitch(client, 3)
	victim := f.file().Default().Spares[0].Replicas[0].Machine.Name
	f.stop(victim)
	f.waitHealed(func(status adminapi.Status) bool { return runsOn(status, victim) == nil })
	release()
	f.awaitOperation()
	f.change("apply")
	if got := harness.Shard(f.waitReady(), "default").Stripes; got != 3 || strings.Contains(read(t, f.ConfigFile), "outgoing") {
		t.Errorf("the shard has %d stripes, and the file is\n%s", got, read(t, f.ConfigFile))
	}
	expect(t, client, "key", "old")
	f.change("check")
}
