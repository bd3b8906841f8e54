package operate

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/version"
)

var upgradeLoad = flag.Int("upgrade-writers", 2, "TestUpgradeAcrossAProtocolChange: clients for each shard")

// An upgrade is a cluster of an earlier release, whose machines each have a program file of their own.
type upgrade struct {
	*fleet
	programs string
}

var upgraded = []string{"a", "b", "c"}

func startUpgrade(t *testing.T, old string) upgrade { return startUpgradeOf(t, old, "") }

func startUpgradeOf(t *testing.T, old, layout string, flags ...string) upgrade {
	u := upgrade{newFleet(t), t.TempDir()}
	u.edit(small, layout)
	current := u.Executable
	u.Executable = old
	run(t, u.Cluster, "plan", u.ConfigFile)
	u.install(old, upgraded...)
	for _, name := range upgraded {
		u.Executable = filepath.Join(u.programs, name)
		u.start(name, append(flags, "--init")...)
	}
	u.Executable = current
	u.waitReady()
	return u
}

func (u upgrade) install(program string, machines ...string) {
	for _, machine := range machines {
		name := filepath.Join(u.programs, machine)
		check(u.t, exec.Command("cp", program, name+".new").Run())
		check(u.t, os.Rename(name+".new", name))
	}
}

// startTogether returns `restart --together` once it has printed a line with that prefix.
func (u upgrade) startTogether(prefix string) *exec.Cmd {
	command := exec.CommandContext(u.t.Context(), u.Executable, "restart", "--together", "--config", u.ConfigFile)
	out, err := command.StdoutPipe()
	check(u.t, err)
	check(u.t, command.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.HasPrefix(lines.Text(), prefix); {
	}
	return command
}

// A raiser raises one key by compare-and-swap through an outage, while a watch follows it.
type raiser struct {
	key                   string
	client                *clientv3.Client
	acknowledged, inDoubt int64
	longestGap            time.Duration
}

func (r *raiser) run(t *testing.T, stop context.Context) {
	watching, endWatch := context.WithCancel(t.Context())
	defer endWatch()
	watch := r.client.Watch(watching, r.key)
	var version int64
	for last := time.Now(); stop.Err() == nil; time.Sleep(2 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		reply, err := r.client.Txn(ctx).If(clientv3.Compare(clientv3.Version(r.key), "=", version)).
			Then(clientv3.OpPut(r.key, strings.Repeat("x", 500))).Else(clientv3.OpGet(r.key)).Commit()
		cancel()
		switch {
		case err != nil:
			r.inDoubt++
		case reply.Succeeded:
			r.acknowledged, version = r.acknowledged+1, version+1
			r.longestGap, last = max(r.longestGap, time.Since(last)), time.Now()
		case r.inDoubt == 0 || len(reply.Responses[0].GetResponseRange().Kvs) == 0 || reply.Responses[0].GetResponseRange().Kvs[0].Version != version+1:
			t.Errorf("%s should be at version %d: %v", r.key, version, reply.Responses)
			return
		default: // a write in doubt has run
			version++
		}
	}
	defer time.AfterFunc(harness.Patience, endWatch).Stop()
	for seen := int64(0); seen < version; {
		changes, open := <-watch
		if !open || changes.Err() != nil {
			t.Errorf("the watch of %s ended at version %d of %d: %v", r.key, seen, version, changes.Err())
			return
		}
		for _, event := range changes.Events {
			if seen++; event.Kv.Version != seen {
				t.Errorf("the watch of %s gave version %d in place of %d", r.key, event.Kv.Version, seen)
				return
			}
		}
	}
}

func TestUpgradeAcrossAProtocolChange(t *testing.T) {
	t.Parallel()
	old := harness.Release(t, harness.LastRelease)
	f := startUpgrade(t, old)
	current, machines, before := f.Executable, upgraded, f.waitReady()
	pids := func() (all []int) {
		for _, name := range machines {
			for _, p := range harness.Processes(f.statusOn(name)) {
				all = append(all, p.PID)
			}
		}
		return all
	}
	running := fmt.Sprint(pids())

	load, stop := context.WithCancel(t.Context())
	var raisers []*raiser
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stop()
	for _, shard := range before.Shards {
		clients := []*clientv3.Client{f.Dial(nil, shard.Endpoints...), f.Dial(nil, before.Endpoints...)}
		for i := range *upgradeLoad {
			r := &raiser{key: fmt.Sprint(append(shard.Prefixes, "/other/")[0], "ns/", i), client: clients[i%2]}
			raisers = append(raisers, r)
			loading.Go(func() { r.run(t, load) })
		}
	}
	progress := func(writes int64) {
		for _, r := range raisers {
			var goal int64
			f.waitUntil(r.key+" to be written", func() bool {
				got, err := r.client.Get(patient(t), r.key)
				if err != nil || got.Count == 0 {
					return false
				}
				goal = cmp.Or(goal, got.Kvs[0].Version+writes)
				return got.Kvs[0].Version >= goal
			})
		}
	}
	progress(5)

	f.install(current, "a")
	refused(t, f.Cluster, "the same program on every machine", "restart", "--together", "--config", f.ConfigFile)
	f.install(current, "b", "c")
	refused(t, f.Cluster, "keyspace restart --together", "restart", "--config", f.ConfigFile)
	refused(t, f.Cluster, "keyspace restart --together", "apply", "--config", f.ConfigFile)
	if now := fmt.Sprint(pids()); now != running {
		t.Fatalf("a command that was refused has changed the pids from %s to %s", running, now)
	}
	interrupted := f.startTogether("restarting leases-3")
	_, _ = interrupted.Process.Kill(), interrupted.Wait()
	f.waitUntil("status to say how to go on, unless the command outran the kill", func() bool {
		return interrupted.ProcessState.Success() || strings.Contains(run(t, f.Cluster, "status", "--config", f.ConfigFile), "keyspace restart --together")
	})
	f.change("restart", "--together")
	progress(5)
	for _, p := range harness.Processes(f.waitReady()) {
		if p.Protocol != version.Newest || p.Version == "" {
			t.Errorf("%s runs %+v", p.ID, p.Info)
		}
	}
	f.restartSupervisors(machines...)
	if out := f.change("restart"); strings.Contains(out, "restart") {
		t.Error("the upgrade is not over")
	}
	progress(5)
	stop()
	loading.Wait()
	gaps := map[string]time.Duration{}
	for i, r := range raisers {
		name := fmt.Sprint(before.Shards[i / *upgradeLoad].Name, []string{"", " on the unified port"}[i%*upgradeLoad%2])
		gaps[name] = max(gaps[name], r.longestGap.Round(time.Millisecond))
	}
	t.Log("the longest gaps between one client's writes:", gaps)
	run(t, f.Cluster, "check", "--config", f.ConfigFile)

	f.install(old, machines...)
	refused(t, f.Cluster, "put the newer program back", "restart", "--together", "--config", f.ConfigFile)
}

func TestReleasesBeforeTheLastAreUpgradedByAStopOfEveryMachine(t *testing.T) {
	t.Parallel()
	for _, release := range []string{harness.FirstRelease, harness.SecondRelease, harness.ThirdRelease} {
		t.Run(release, func(t *testing.T) {
			u := startUpgradeOf(t, harness.Release(t, release), small)
			client := u.Dial(nil, u.waitReady().Endpoints...)
			put(t, client, "key", "saved")
			u.install(u.Executable, upgraded...)
			refused(t, u.Cluster, "stop the supervisor on every machine", "restart", "--together", "--config", u.ConfigFile)
			u.stopAllAndStart()
			expect(t, client, "key", "saved")
			u.change("check")
		})
	}
}

func (u upgrade) stopAllAndStart() {
	for _, name := range upgraded {
		u.stop(name)
	}
	u.startInstalled(upgraded...)
	u.waitReady()
}
