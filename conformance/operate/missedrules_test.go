package operate

import (
	"context"
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
)

// firstRouter returns a router, a client of it alone, and the machines that it is not on.
func (f *fleet) firstRouter() (router *topology.Router, client *clientv3.Client, others []string) {
	cluster := f.file()
	router = cluster.Routers[0]
	for _, m := range cluster.Machines {
		if m != router.Machine {
			others = append(others, m.Name)
		}
	}
	return router, f.Dial(nil, router.Ports[0].Address), others
}

// applyUnsure applies a file with a denial while a machine with a router refuses connections.
// That is all that the command sees of a running one behind a firewall too, so it must make the change and fail.
func (f *fleet) applyUnsure() {
	f.t.Helper()
	out, err := f.Run("apply", "--config", f.ConfigFile)
	_, failures, _ := strings.Cut("\n"+out, "\nkeyspace: ")
	if err == nil || failures == "" {
		f.t.Fatalf("apply gave %v:\n%s", err, out)
	}
	for failure := range strings.Lines(failures) {
		if !strings.Contains(failure, "may still allow what the file denies, though the change is made") {
			f.t.Fatal("apply has failed for another reason:\n", out)
		}
	}
}

func TestANewDirectoryLiftsNoDenial(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	write(t, f.ConfigFile, founding+hiding)
	f.change("apply")
	f.wipe(router.Machine.Name)
	resume := f.pauseSupervisors(others...)
	f.startFrom(founding, router.Machine.Name)
	f.expectNeverStarts(router.Ports[0].Address)
	resume()
	expectDenied(t, client, "/secret/a", true)
}

func TestAMachinesOwnFileLiftsNoDenial(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{"with a change": "watch_progress_interval: 3s\n", "with none": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			router, client, _ := f.firstRouter()
			name, own := router.Machine.Name, filepath.Join(t.TempDir(), "own.yaml")
			write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
			f.change("apply")
			applied := read(t, f.ConfigFile)
			write(t, own, applied)
			f.stop(name)
			f.start(name, "--config", own)
			f.waitReady()
			gate{fleet: f, own: own}.editOwn(hiding, noRules)
			f.stop(name)
			f.start(name, "--config", own)
			expectDenied(t, client, "/secret/a", true)

			f.stop(name)
			write(t, f.ConfigFile, applied+change)
			f.applyUnsure()
			f.start(name, "--config", own)
			f.waitReady()
			expectDenied(t, client, "/secret/a", true)
		})
	}
}

func TestAMissedDenialIsLearntWhileAnotherMachineIsDown(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	f.stop(router.Machine.Name)
	write(t, f.ConfigFile, founding+hiding)
	f.applyUnsure()
	f.stop(others[0])
	f.startFrom(founding, router.Machine.Name)
	expectDenied(t, client, "/secret/a", true)
	expectDenied(t, client, "/open/a", false)

	f.start(others[0])
	f.waitReady()
	write(t, f.ConfigFile, strings.Replace(read(t, f.ConfigFile), hiding, noRules, 1))
	f.change("apply")
	f.waitUntil("the denial to be lifted", func() bool { return !isDenied(t, client, "/secret/a") })
}

func TestAMachineThatHearsNoPeerAtItsStartLetsNoDeniedClientIn(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	f.stop(router.Machine.Name)
	write(t, f.ConfigFile, founding+hiding)
	f.applyUnsure()
	resume := f.pauseSupervisors(others...)
	f.startFrom(founding, router.Machine.Name)
	f.expectNeverStarts(router.Ports[0].Address)
	resume()
	expectDenied(t, client, "/secret/a", true)
}

func TestARouterThatWasReplacedWhilePausedServesNobody(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, client, _ := f.firstRouter()
	put(t, client, "/secret/a", "secret")
	f.add("d")
	name := router.Machine.Name
	paused := f.statusOn(name)
	f.signalMachine(paused, name, syscall.SIGSTOP)
	defer f.signalMachine(paused, name, syscall.SIGCONT)
	f.change("replace-machine", name, "d")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	check(t, syscall.Kill(harness.Find(paused, router.ID).PID, syscall.SIGCONT)) // not yet its supervisor, which would stop it
	for range 4 {
		check(t, checkHidden(t, client))
	}
	if log := read(t, filepath.Join(f.Dir, name, "logs", router.ID+".log")); !strings.Contains(log, "has no "+router.ID) {
		t.Fatal("no replica refused it:\n", log)
	}
}

func TestARouterThatWasDroppedWithoutItsSupervisorIsCutOff(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, client, _ := f.firstRouter()
	f.add("d")
	name := router.Machine.Name
	argv := harness.Find(f.statusOn(name), router.ID).Argv
	f.stop(name)
	orphan := f.Spawn(argv...) // as if it had outlived its supervisor
	put(t, client, "/secret/a", "secret")
	expect(t, client, "/secret/a", "secret") // so that it has a connection for reads
	f.change("replace-machine", name, "d", "--force")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	for range 2 {
		check(t, checkHidden(t, client))
	}
	f.expectDropped(orphan, router)
}

// expectDropped waits for a router with no supervisor to end by itself.
func (f *fleet) expectDropped(orphan *harness.Process, router *topology.Router) {
	f.t.Helper()
	err := orphan.Wait()
	if log := read(f.t, filepath.Join(f.Dir, router.Machine.Name, "logs", router.ID+".log")); !strings.Contains(log, "the cluster no longer has this router") {
		f.t.Fatalf("the router ended with %v:\n%s", err, log)
	}
}

// checkHidden fails if a router answers a read of the denied key within a second.
func checkHidden(t *testing.T, client *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Get(ctx, "/secret/a", clientv3.WithSerializable()); err == nil {
		return errors.New("it serves a denied key")
	}
	return nil
}

// The replica beside the router has no supervisor to bring it the file, so it never hangs up.
func TestADroppedRouterReadsNothingFromAReplicaWithoutASupervisor(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, client, _ := f.firstRouter()
	f.add("d")
	name := router.Machine.Name
	processes := harness.Processes(f.statusOn(name))
	f.stop(name)
	var orphans []*harness.Process
	for _, p := range processes {
		if p.Machine == name {
			orphans = append(orphans, f.Spawn(p.Argv...))
		}
	}
	signal := func(sig syscall.Signal) {
		for _, p := range orphans {
			p.Signal(sig)
		}
	}
	put(t, client, "/secret/a", "secret")
	expect(t, client, "/secret/a", "secret")
	f.waitReady()
	signal(syscall.SIGSTOP) // which no other machine can tell from a stop
	f.change("replace-machine", name, "d", "--force")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	signal(syscall.SIGCONT)
	check(t, errors.Join(checkHidden(t, client), checkHidden(t, client)))
	f.expectDropped(orphans[len(orphans)-1], router)
}

func TestAnApplyOfADenialFailsUntilADeadReplicasMachineIsGivenUp(t *testing.T) {
	t.Parallel()
	for _, wayOn := range []string{"drain", "replace-machine"} {
		t.Run(wayOn, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			router, _, _ := f.firstRouter()
			dead := router.Machine.Name
			f.add("d")
			write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
			f.change("apply")
			f.stop(dead)
			f.edit("shards: [default]", "shards: [{name: default, budget: 600MiB}]")
			f.applyUnsure()

			f.edit("/secret/", "/sec")
			f.applyUnsure()
			f.applyUnsure()
			if wayOn == "drain" {
				f.change(wayOn, dead)
			} else {
				f.change(wayOn, dead, "d")
			}
			f.change("apply")
			expectDenied(t, f.Dial(nil, f.file().Endpoints(nil)...), "/second", true)
		})
	}
}

// No answer of the others tells which rules the router on d has.
func TestAnApplyOfAnyDenialNeedsEveryRouter(t *testing.T) {
	t.Parallel()
	stores := []string{"a", "b", "c"}
	for name, lead := range map[string]func(f *fleet){
		"repeated after a restore": func(f *fleet) {
			f.stop("d")
			f.edit("/secret/", "/sec")
			f.applyUnsure()
			saved := filepath.Join(f.t.TempDir(), "backup")
			f.change("backup", saved)
			f.wipe(stores...)
			for _, name := range stores {
				f.start(name, "--restore", saved)
			}
			f.waitUntil("default to commit", func() bool { return harness.Shard(f.statusOn("a"), "default").Committing })
			f.applyUnsure()
			f.change("drain", "d")
		},
		"a router is put back": func(f *fleet) {
			f.stop("d")
			f.edit("/secret/", "/sec")
			whole := f.file()
			f.edit("routers: 4", "routers: 3")
			write(f.t, f.ConfigFile, regexp.MustCompile(`, main-d: d|(?m)^ *main-d[:/].*\n`).ReplaceAllString(read(f.t, f.ConfigFile), ""))
			f.change("apply")
			text, err := whole.WithGeneration(f.file().Generation).Encode()
			check(f.t, err)
			write(f.t, f.ConfigFile, string(text))
			f.applyUnsure()
			f.start("d")
			f.waitReady()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.edit(small, hiding+"shards: [default]\nlanes: [{name: main, unified: true, routers: 4}]\n")
			f.edit("machines:\n", "placement: {default-1: a, default-2: b, default-3: c, main-a: a, main-b: b, main-c: c, main-d: d}\nmachines:\n"+machine("d"))
			run(t, f.Cluster, "plan", f.ConfigFile)
			for _, name := range []string{"a", "b", "c", "d"} {
				f.start(name, "--init")
			}
			f.waitReady()
			f.change("apply")
			lead(f)
			f.change("apply")
			client := f.Dial(nil, f.file().Endpoints(nil)...)
			expectDenied(t, client, "/secret/a", true)
			expectDenied(t, client, "/second", true)
		})
	}
}

func TestAnApplyThatSpreadsStripesNeedsEveryRouterToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, hiding+"shards: [{name: events, stripes: 2}]\n"+edgeLane)
	f.edit("machines:\n", "machines:\n  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "edge"} {
		f.start(name, "--init")
	}
	f.waitReady()
	f.add("d")
	f.waitUntil("d to answer", func() bool {
		_, err := f.Run("apply", "--dry-run", "--config", f.ConfigFile)
		return err == nil
	})
	f.stop("edge")
	if f.file().SpreadStripes() == nil {
		t.Fatal("d is to get no stripe")
	}
	f.applyUnsure()
	if f.file().SpreadStripes() != nil {
		t.Fatal("it gave d no stripe")
	}
}
