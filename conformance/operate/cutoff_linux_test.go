package operate

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/tenure"
)

func TestARemovedMachineThatReachesNoOtherServesNoDeniedKey(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, _, _ := f.firstRouter()
	client := f.denyBehindFirstRouter()
	expectHiddenFor := func(span time.Duration) {
		for woke := time.Now(); time.Since(woke) < span; time.Sleep(100 * time.Millisecond) {
			check(t, checkHidden(t, client))
		}
	}
	expectHiddenFor(8 * time.Second)
	f.hosts[router.Machine.Name].Signal(syscall.SIGCONT)
	expectHiddenFor(5 * time.Second)
}

func TestADenialWaitsForADroppedRouterThoughEveryProcessHasRestarted(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, _, others := f.firstRouter()
	f.add("d")
	f.stop(router.Machine.Name)
	beforeDrop := time.Now()
	f.change("replace-machine", router.Machine.Name, "d", "--force")
	staying := slices.Concat(others, []string{"d"})
	f.stopEach(staying)
	f.startEach(staying)
	f.waitReady()
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	if waited := time.Since(beforeDrop); waited < tenure.Term {
		t.Errorf("the denial was reported %v after the drop, when the router's rules could still hold", waited)
	}
}

// denyBehindFirstRouter cuts that router's machine off, replaces it, and denies a key. It returns a client of the router.
func (f *fleet) denyBehindFirstRouter() *clientv3.Client {
	t := f.t
	router, client, others := f.firstRouter()
	f.add("d")
	put(t, client, "/secret/a", "secret")
	f.change("check") // so that every replica has it
	removed := router.Machine.Name
	running := f.statusOn(removed)
	f.signalMachine(running, removed, syscall.SIGSTOP)
	t.Cleanup(func() { f.signalMachine(running, removed, syscall.SIGCONT) })
	for _, name := range others { // which ends their connections to it, or the news would wait in one of its sockets
		f.stop(name)
		f.start(name)
	}
	f.waitUntil("the shard to commit", func() bool { return harness.Shard(f.statusOn(others[0]), "default").Committing })
	f.change("replace-machine", removed, "d", "--force")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	expectDenied(t, f.Dial(nil, f.file().Endpoints(nil)...), "/secret/a", true)
	f.stopEach(slices.Concat(others, []string{"d"}))
	for _, p := range harness.Processes(running) { // not its supervisor, for which the news may wait in a socket
		if p.PID != 0 {
			check(t, syscall.Kill(p.PID, syscall.SIGCONT))
		}
	}
	return client
}

func TestARoutersRulesHoldWhileItHearsALeaderOrMostSupervisors(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(f *fleet, others []string){
		"no supervisor": func(f *fleet, _ []string) { f.pauseSupervisors("a", "b", "c") },
		"no leader": func(f *fleet, others []string) {
			for _, name := range others {
				for _, r := range harness.Shard(f.statusOn(name), "default").Replicas {
					if r.PID != 0 {
						check(f.t, syscall.Kill(r.PID, syscall.SIGSTOP))
					}
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			_, client, others := f.firstRouter()
			put(t, client, "key", "value")
			f.change("check")
			silence(f, others)
			time.Sleep(tenure.Term + 2*time.Second)
			if got, err := client.Get(patient(t), "key", clientv3.WithSerializable()); err != nil || got.Count != 1 {
				t.Errorf("a serializable get gave %v, %v", got, err)
			}
		})
	}
}

// A shard's only replica leads whether or not the cluster has given its machine up.
func TestARoutersRulesLapseBesideAShardsOnlyReplica(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: pods, replicas: 1, machines: [a]}")
	put(t, client, "key", "value")
	put(t, client, "/registry/pods/n/p", "value")
	f.change("check")
	routers := f.file().Routers
	beside := routers[slices.IndexFunc(routers, func(r *topology.Router) bool { return r.Machine.Name == "a" })]
	client = f.Dial(nil, beside.Ports[0].Address)
	expect(t, client, "key", "value")
	f.stopEach([]string{"b", "c"})
	f.awaitLapse(client)
	if got, err := client.Get(patient(t), "/registry/pods/n/p", clientv3.WithSerializable()); err != nil || got.Count != 1 {
		t.Errorf("a serializable get from the only replica gave %v, %v", got, err)
	}
}

func TestARecoveryOfTheCatalogLiftsNoDenialOfTheCallersFile(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c")
	f.stop("c")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	f.stopEach([]string{"edge", "a", "b"})
	f.start("c")
	f.change("recover", "--catalog", "--accept-data-loss")
	f.waitUntil("c to have the denial", func() bool { return strings.Contains(read(t, filepath.Join(f.Dir, "c", "cluster.yaml")), "/secret/") })
}

func TestARoutersRulesLapseThoughItHearsAnotherMachineWithAnOnlyReplica(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(machine("c"), machine("c")+machine("d"))
	f.edit(small, "shards: [{name: default, machines: [b, c, d]}, {name: pods, replicas: 1, machines: [a]}]\nlanes: [{name: main, unified: true, routers: 4}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "d"} {
		f.start(name, "--init")
	}
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "value")
	f.change("check")
	routers := f.file().Routers
	client := f.Dial(nil, routers[slices.IndexFunc(routers, func(r *topology.Router) bool { return r.Machine.Name == "b" })].Ports[0].Address)
	expect(t, client, "key", "value")
	f.stopEach([]string{"c", "d"})
	f.awaitLapse(client)
}

// awaitLapse waits until a router refuses serializable reads of the default shard.
func (f *fleet) awaitLapse(client *clientv3.Client) {
	f.waitUntil("the rules to lapse", func() bool {
		ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
		defer cancel()
		_, err := client.Get(ctx, "key", clientv3.WithSerializable())
		return err != nil
	})
}
