package operate

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

// twoRoundsOfAsking is long enough for a machine to learn what it ever will from those that answer.
const twoRoundsOfAsking = 5 * time.Second

// foundOneShard founds a, b and c with the default shard alone.
func foundOneShard(t *testing.T) *fleet {
	f := newFleet(t)
	f.foundOneShard()
	return f
}

func (f *fleet) foundOneShard() {
	f.edit(small, "shards: [default]\n")
	run(f.t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
}

func (f *fleet) file() *topology.Cluster {
	c, err := topology.Load(f.ConfigFile)
	check(f.t, err)
	return c
}

// replace edits the file by a regular expression.
func (f *fleet) replace(pattern, with string) {
	write(f.t, f.ConfigFile, regexp.MustCompile(pattern).ReplaceAllString(read(f.t, f.ConfigFile), with))
}

// startFrom starts a machine with a file of its own.
func (f *fleet) startFrom(text, name string) {
	own := filepath.Join(f.t.TempDir(), "own.yaml")
	write(f.t, own, text)
	f.start(name, "--config", own)
}

func (f *fleet) expectNeverStarts(address string) {
	f.t.Helper()
	for began := time.Now(); time.Since(began) < twoRoundsOfAsking; time.Sleep(20 * time.Millisecond) {
		if listening(address) {
			f.t.Fatalf("a process runs at %s", address)
		}
	}
}

func TestANewDirectoryDoesNotFollowAnEditThatWasNotApplied(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	first := f.file()
	put(t, f.Dial(nil, first.Endpoints(nil)...), "key", "saved")
	f.edit("\nmachines:\n", "\nmachines:\n"+machine("d"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.replace(`default-1: .*`, fmt.Sprint("default-1: d:", f.Port+150))
	run(t, f.Cluster, "plan", f.ConfigFile)
	wiped := first.Replica("default-3").Machine.Name
	f.wipe(wiped)
	f.start("d")
	f.start(wiped)
	f.expectNeverStarts(f.file().Replica("default-1").Address)
	if at := harness.Find(f.waitReadyOn(wiped, 1), "default-1").Machine; at == "d" {
		t.Fatal("the wiped machine takes default-1 to be on d")
	}
	f.change("apply")
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
}

func TestNewMachinesDoNotOutvoteTheCluster(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	client := f.Dial(nil, f.file().Endpoints(nil)...)
	put(t, client, "key", "saved")
	f.edit("\nmachines:\n", "\nmachines:\n"+machine("d")+machine("e")+machine("f"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for i, name := range []string{"d", "e", "f"} {
		f.replace(fmt.Sprintf(`default-%d: .*`, i+1), fmt.Sprintf("default-%d: %s:%d", i+1, name, f.Port+150+2*i))
	}
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"d", "e", "f"} {
		f.start(name)
	}
	if out := f.change("apply", "--dry-run"); strings.Count(out, "will go from") != 3 {
		t.Fatal("the dry run does not show three moves")
	}
	f.change("apply")
	f.waitReady()
	expect(t, client, "key", "saved")
}

// One peer has an edit that gives a's name to another box. The other is away, and would still talk to the first.
func TestANameGivenToAnotherBoxWaitsForEveryPeer(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"empty", "copy"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			put(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "saved")
			first := read(t, f.ConfigFile)
			f.stop("c")
			f.stop("b")
			if directory == "empty" {
				f.wipe("a")
			} else {
				f.stop("a")
				check(t, host.Release(filepath.Join(f.Dir, "a")))
			}
			f.edit("name: a, address: 127.0.0.1", "name: a, address: 127.0.0.2")
			f.start("b")
			f.start("a")
			moved := f.file().Replica("default-1").Address
			f.expectNeverStarts(moved)
			f.startFrom(first, "c")
			f.expectNeverStarts(moved)
			var view adminapi.View
			check(t, f.admin().Get(t.Context(), f.file().Machine("a").AdminAddress, "/catalog", &view))
			if !strings.Contains(view.Waits, "keyspace apply") {
				t.Errorf("its supervisor says %q", view.Waits)
			}
			f.waitToBeTold("run `keyspace apply`")
			f.change("apply")
			expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
		})
	}
}

func TestAClusterIsRenumberedWhileItIsDown(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	put(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "saved")
	for _, name := range []string{"a", "b", "c"} {
		f.stop(name)
		check(t, host.Release(filepath.Join(f.Dir, name)))
	}
	f.replace(`127\.0\.0\.1`, "127.0.0.2")
	for _, name := range []string{"a", "b", "c"} {
		f.start(name)
	}
	f.change("apply")
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
}

func TestALoneReplicaDoesNotServeBesideItsGrownShard(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"init", "copy", "copy alone", "copy cut off", "copy vouched for"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.edit(small, "shards: [{name: default, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 1, machines: [a]}]\n")
			if how != "init" {
				f.edit(machine("b")+machine("c"), "")
			}
			run(t, f.Cluster, "plan", f.ConfigFile)
			first, home, saved := read(t, f.ConfigFile), filepath.Join(f.Dir, "a"), filepath.Join(t.TempDir(), "a")
			f.start("a", "--init")
			if how == "init" {
				f.startEach([]string{"b", "c"})
			}
			client := f.Dial(nil, f.waitReady().Endpoints...)
			put(t, client, "key", "old")
			f.stop("a")
			check(t, os.CopyFS(saved, os.DirFS(home)))
			f.start("a")
			if how != "init" {
				f.add("b", "c")
			}
			f.edit("replicas: 1", "replicas: 3")
			f.change("apply")
			put(t, client, "key", "new")
			f.wipe("a")
			if how != "init" {
				check(t, os.CopyFS(home, os.DirFS(saved)))
			} else {
				old := filepath.Join(t.TempDir(), "old.yaml")
				write(t, old, first)
				second := f.Spawn(append([]string{f.Executable}, f.args("a", "--init", "--config", old)...)...)
				defer time.AfterFunc(twoRoundsOfAsking, func() { second.Signal(syscall.SIGTERM) }).Stop()
				if second.Wait() == nil {
					t.Fatal("the shard was founded again")
				}
			}
			switch how {
			case "copy alone":
				resume := f.pauseSupervisors("b", "c")
				f.startFrom(first, "a")
				for range 2 { // longer than it would sit out
					f.expectNeverStarts(f.file().Replica("default-1").Address)
				}
				resume()
			case "copy cut off":
				f.startCopyCutOff(first)
			case "copy vouched for":
				f.forkCopy(first)
			default:
				f.startFrom(first, "a")
			}
			expect(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "new")
			f.waitReady()
			if how == "copy vouched for" {
				f.change("apply") // which deletes the files of replicas that have left
				f.runKeptCopy(first, saved)
				expect(t, f.Dial(nil, f.file().Endpoints(nil)...), "alone", "confirmed")
			}
		})
	}
}

// startCopyCutOff starts an old copy of a's directory while it can hear no other machine, and then lets it hear them.
func (f *fleet) startCopyCutOff(file string) {
	resume := f.pauseMachines("b", "c")
	defer resume()
	f.startFrom(file, "a")
	for range 2 { // longer than a founding sits out
		f.expectNeverStarts(f.file().Replica("default-1").Address)
	}
	if problem := harness.Find(f.statusOn("a"), "default-1").Problem; !strings.Contains(problem, "keyspace vouch a") {
		f.t.Errorf("status says %q", problem)
	}
	resume()
	f.expectFirstAnswerIsNew()
}

// forkCopy wrongly vouches for such a copy, and writes to it. It then hears the other supervisors before their replicas.
func (f *fleet) forkCopy(file string) {
	resume := f.pauseMachines("b", "c")
	defer resume()
	f.startFrom(file, "a")
	f.vouch("a")
	put(f.t, f.Dial(nil, f.file().Endpoints(nil)...), "alone", "confirmed")
	forked := harness.Find(f.statusOn("a"), "default-1").PID // an empty replica takes over its port at once
	if forked <= 0 {
		f.t.Fatal("the copy does not run")
	}
	f.hosts["b"].Signal(syscall.SIGCONT)
	f.hosts["c"].Signal(syscall.SIGCONT)
	f.waitUntil("the copy to stop", func() bool { return syscall.Kill(forked, 0) != nil })
	resume()
	f.expectFirstAnswerIsNew()
}

// expectFirstAnswerIsNew asks a's router, which has no leader until its machine has learnt of the growth.
func (f *fleet) expectFirstAnswerIsNew() {
	client := f.Dial(nil, f.file().Endpoints(nil)...)
	f.waitUntil("an answer", func() bool {
		got, err := client.Get(patient(f.t), "key")
		if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "new") {
			f.t.Fatalf("the key is %v", got.Kvs)
		}
		return err == nil
	})
}

// pauseMachines stops every process of some machines, until resume is first called.
func (f *fleet) pauseMachines(names ...string) (resume func()) {
	statuses := map[string]adminapi.Status{}
	for _, name := range names {
		statuses[name] = f.statusOn(name)
	}
	signal := func(sig syscall.Signal) {
		for name, status := range statuses {
			f.signalMachine(status, name, sig)
		}
	}
	signal(syscall.SIGSTOP)
	return sync.OnceFunc(func() { signal(syscall.SIGCONT) })
}

// runKeptCopy leaves only a running, from an old copy of its directory with the files that it has set aside.
func (f *fleet) runKeptCopy(file, copied string) {
	home, data := filepath.Join(f.Dir, "a"), filepath.Join(copied, "data", "default-1")
	kept, err := filepath.Glob(filepath.Join(home, "data", "default-1.*.old"))
	if len(kept) != 1 {
		f.t.Fatalf("want the lone replica's files, got %v, %v", kept, err)
	}
	check(f.t, os.RemoveAll(data))
	check(f.t, os.CopyFS(data, os.DirFS(kept[0])))
	f.wipe("a", "b", "c")
	check(f.t, os.CopyFS(home, os.DirFS(copied)))
	f.startFrom(file, "a")
	f.vouch("a")
}

// vouch lets a machine serve its one shard alone after a reboot.
func (f *fleet) vouch(name string) {
	run(f.t, f.Cluster, "vouch", name, "--accept-data-loss", "--dir", filepath.Join(f.Dir, name))
	f.waitReadyOn(name, 1)
}

func TestOtherMachinesProveARebootedLoneReplica(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [default, {name: pods, replicas: 1}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "/registry/pods/a", "saved")
	name := f.file().Replica("pods-1").Machine.Name
	f.stop(name)
	check(t, host.Release(filepath.Join(f.Dir, name)))
	f.start(name)
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "/registry/pods/a", "saved")
}

func TestTwoWipedMachinesLearnASplitFromTheThird(t *testing.T) {
	t.Parallel()
	f, _, endpoint := splitFleet(t)
	f.waitUntil("b to have the key", func() bool {
		for _, r := range harness.Shard(f.statusOn("b"), "sales").Replicas {
			if r.Keys == 0 {
				return false
			}
		}
		return true
	})
	f.wipe("a", "c")
	f.start("a")
	f.start("c")
	for _, name := range []string{"a", "c"} {
		f.waitUntil(name+" to learn of the split", func() bool { return len(f.statusOn(name).Shards) == 3 })
	}
	for _, shard := range []string{"leases", "default", "sales"} {
		f.waitUntil(shard+" to be recovered", func() bool {
			_, err := f.Run("recover", "--shard", shard, "--accept-data-loss", "--dir", filepath.Join(f.Dir, "b"))
			return err == nil
		})
	}
	expect(t, f.Dial(nil, endpoint), sales+"a", "before")
}

func TestAMachineThatMissedADenialStopsLettingClientsIn(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"paused", "replaced"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			router := f.file().Routers[0]
			victim := router.Machine.Name
			f.add("d")
			own := read(t, f.ConfigFile)
			f.stop(victim)
			f.startFrom(own, victim)
			f.waitReady()
			onVictim := f.statusOn(victim)
			if how == "paused" {
				f.signalMachine(onVictim, victim, syscall.SIGSTOP)
			} else {
				f.stop(victim)
				f.change("replace-machine", victim, "d")
			}
			denying := filepath.Join(t.TempDir(), "denying.yaml")
			write(t, denying, read(t, f.ConfigFile)+"admission: {rules: [{prefix: /secret/, deny: true}]}\n")
			out, err := f.Run("apply", "--config", denying)
			if how == "paused" {
				f.signalMachine(onVictim, victim, syscall.SIGCONT)
			} else {
				f.startFrom(own, victim)
			}
			if unsure := strings.Contains(out, router.ID+" does not answer, and may still allow"); unsure != (how == "paused") || unsure != (err != nil) {
				t.Fatal(err, out)
			}
			if how == "replaced" {
				f.expectNeverStarts(router.Ports[0].Address)
				return
			}
			client := f.Dial(nil, router.Ports[0].Address)
			f.waitUntil("the denial", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := client.Get(ctx, "/secret/a")
				return err != nil && strings.Contains(err.Error(), "permission denied")
			})
		})
	}
}

func TestAWipedMachineRebuildsWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	put(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "saved")
	f.waitUntil("every replica to have the key", func() bool {
		return strings.Count(run(t, f.Cluster, "status", "--json", "--config", f.ConfigFile), `"keys": 1,`) == 3
	})
	f.stop("c")
	f.wipe("a")
	f.start("a")
	f.waitUntil("a's replica", func() bool { return harness.Shard(f.statusOn("a"), "default").Replicas[0].Role != adminapi.RoleDown })
	f.change("recover", "--catalog", "--accept-data-loss")
	f.change("recover", "--shard", "default", "--accept-data-loss")
	expect(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "saved")
}

func TestMachinesThatWereStartedWithoutInitCanBeFounded(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name)
	}
	for _, name := range []string{"a", "b", "c"} {
		f.stop(name)
	}
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
}

func TestARenamedMachineKeepsItsDirectory(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	put(t, f.Dial(nil, f.file().Endpoints(nil)...), "key", "saved")
	f.stop("a")
	check(t, host.Release(filepath.Join(f.Dir, "a")))
	check(t, os.Rename(filepath.Join(f.Dir, "a"), filepath.Join(f.Dir, "x")))
	write(t, f.ConfigFile, strings.NewReplacer("name: a,", "name: x,", ": a:", ": x:", "host/a", "host/x").Replace(read(t, f.ConfigFile)))
	p := f.Spawn(append([]string{f.Executable}, f.args("x")...)...)
	defer func() {
		p.Signal(syscall.SIGTERM)
		check(t, p.Wait())
		check(t, host.Release(filepath.Join(f.Dir, "x")))
	}()
	f.waitUntil("x to start", func() bool { return listening(f.file().Machine("x").AdminAddress) })
	f.change("apply")
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
}

func TestReplicasThatStartedBeforeASplitAreStillCompared(t *testing.T) {
	t.Parallel()
	f, _, _ := splitFleet(t)
	run(t, f.Cluster, "check", "--dir", filepath.Join(f.Dir, "a"))
}
