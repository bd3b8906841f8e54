package operate

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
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
	"example.com/keyspace.git/internal/wire/link"
)

var (
	oldProgram  = flag.String("old-program", "", "TestUpgradeAcrossAProtocolChange: a released build to start from")
	upgradeLoad = flag.Int("upgrade-writers", 2, "TestUpgradeAcrossAProtocolChange: clients for each shard")
)

// buildOlderProtocol builds this checkout as if it spoke the protocol before its own.
func buildOlderProtocol(t *testing.T, program string) {
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", "example.com/keyspace.git/internal/wire/link").Output()
	check(t, err)
	source, scratch := filepath.Join(strings.TrimSpace(string(dir)), "hello.go"), t.TempDir()
	changed, overlay := filepath.Join(scratch, "hello.go"), filepath.Join(scratch, "overlay.json")
	write(t, changed, strings.Replace(read(t, source), fmt.Sprint("const Version = ", link.Version), fmt.Sprint("const Version = ", link.Version-1), 1))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{source: changed}})
	check(t, err)
	write(t, overlay, string(text))
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/keyspace")
	build.Dir = filepath.Join("..", "..")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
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
	f := newFleet(t)
	f.edit(small, "")
	programs, old := t.TempDir(), *oldProgram
	if old == "" {
		old = filepath.Join(programs, "old")
		buildOlderProtocol(t, old)
	}
	current, machines := f.Executable, []string{"a", "b", "c"}
	install := func(program, machine string) string {
		name := filepath.Join(programs, machine)
		check(t, exec.Command("cp", program, name+".new").Run())
		check(t, os.Rename(name+".new", name))
		return name
	}
	f.Executable = old
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range machines {
		f.Executable = install(old, name)
		f.start(name, "--init")
	}
	f.Executable = current
	before := f.waitReady()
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

	install(current, "a")
	refused(t, f.Cluster, "the same program on every machine", "restart", "--together", "--config", f.ConfigFile)
	install(current, "b")
	install(current, "c")
	refused(t, f.Cluster, "keyspace restart --together", "restart", "--config", f.ConfigFile)
	refused(t, f.Cluster, "keyspace restart --together", "apply", "--config", f.ConfigFile)
	if now := fmt.Sprint(pids()); now != running {
		t.Fatalf("a command that was refused has changed the pids from %s to %s", running, now)
	}
	interrupted := exec.Command(current, "restart", "--together", "--config", f.ConfigFile)
	out, err := interrupted.StdoutPipe()
	check(t, err)
	check(t, interrupted.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.HasPrefix(lines.Text(), "restarting leases-3"); {
	}
	_, _ = interrupted.Process.Kill(), interrupted.Wait()
	f.waitUntil("status to say how to go on, unless the command outran the kill", func() bool {
		return interrupted.ProcessState.Success() || strings.Contains(run(t, f.Cluster, "status", "--config", f.ConfigFile), "keyspace restart --together")
	})
	f.change("restart", "--together")
	progress(5)
	for _, p := range harness.Processes(f.waitReady()) {
		if p.Protocol != link.Version || p.Version == "" {
			t.Errorf("%s runs %+v", p.ID, p.Info)
		}
	}
	for _, name := range machines {
		f.stop(name)
		f.Executable = filepath.Join(programs, name)
		f.start(name)
		f.waitUntil(name+" to be back", func() bool { return f.statusOn(name).Ready() })
	}
	f.Executable = current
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

	for _, name := range machines {
		install(old, name)
	}
	refused(t, f.Cluster, "put the newer program back", "restart", "--together", "--config", f.ConfigFile)
}
