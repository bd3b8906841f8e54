package operate

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/version"
)

func script(t *testing.T, text string) string {
	name := filepath.Join(t.TempDir(), "program")
	check(t, os.WriteFile(name, []byte("#!/bin/sh\n"+text+"\n"), 0o700))
	return name
}

// expectRenewals writes to the lease shard through a router that is not on the named machine.
func (u upgrade) expectRenewals(before adminapi.Status, avoid string) {
	u.t.Helper()
	for _, router := range before.Routers {
		for _, endpoint := range harness.Shard(before, "leases").Endpoints {
			if router.Machine != avoid && slices.Contains(router.Endpoints, endpoint) {
				client, ctx := u.Dial(nil, endpoint), patient(u.t)
				u.waitUntil("a renewal", func() bool {
					_, err := client.Put(ctx, "/registry/leases/kube-node-lease/n", "x")
					return err == nil
				})
				return
			}
		}
	}
	u.t.Fatal("no other machine has a lease router")
}

func TestUpgradeGoesOnWithoutAMachineThatHangs(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.LastRelease))
	before, onB := u.waitReady(), u.statusOn("b")
	u.install(u.Executable, upgraded...)
	command := u.startTogether("restarting main-") // the trial is over
	u.signalMachine(onB, "b", syscall.SIGSTOP)
	wake := func() { u.signalMachine(u.statusOn("b"), "b", syscall.SIGCONT) }
	defer wake()
	u.waitUntil("the other machines to run the new program", func() bool {
		return !slices.ContainsFunc(harness.Processes(u.statusOn("a")), func(p adminapi.ProcessStatus) bool {
			return p.Machine != "b" && p.Protocol != version.Newest
		})
	})
	u.expectRenewals(before, "b")
	wake()
	_ = command.Wait() // it may have given b up
	u.change("restart", "--together")
	u.waitReady()
}

// The replicas on b run on in the old protocol, so they would keep a seal and never answer for it.
func TestUpgradeGoesOnWithoutASupervisorThatHangs(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]string{
		"every machine has routers": "shards: [default]\n",
		"some have none":            "shards: [default]\nlanes: [{name: main, unified: true, routers: 1}]\nplacement: {default-1: c, default-2: b, default-3: a, main-a: c}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startUpgradeOf(t, harness.Release(t, harness.LastRelease), layout)
			var endpoints []string
			for _, r := range u.waitReady().Routers {
				if r.Machine != "b" {
					endpoints = append(endpoints, r.Endpoints...)
				}
			}
			client := u.Dial(nil, endpoints...)
			put(t, client, "key", "saved")
			u.install(u.Executable, upgraded...)
			resume := u.pauseSupervisors("b")
			command := u.startTogether("restarting main-")
			u.waitUntil("the other machines to run the new program", func() bool {
				return !slices.ContainsFunc(harness.Processes(u.statusOn("a")), func(p adminapi.ProcessStatus) bool {
					return p.Machine != "b" && p.Protocol != version.Newest
				})
			})
			ctx := patient(t)
			u.waitUntil("a read", func() bool {
				_, err := client.Get(ctx, "key")
				return err == nil
			})
			_, _ = command.Process.Kill(), command.Wait() // it has nothing left to restart
			resume()
			u.change("restart", "--together")
			expect(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
		})
	}
}

func TestUpgradeStartsReplicasThatTheSupervisorWouldLeaveDead(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.LastRelease), "shards: [default, pods]\n", "--no-restart")
	put(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
	u.install(u.Executable, upgraded...)
	command := exec.CommandContext(t.Context(), u.Executable, "restart", "--together", "--config", u.ConfigFile)
	out, err := command.StdoutPipe()
	check(t, err)
	check(t, command.Start())
	// A replica is named when it is killed, and again when its supervisor is told.
	killed, told, shortest := map[string]bool{}, map[string]time.Time{}, time.Hour
	for lines := bufio.NewScanner(out); lines.Scan(); killed[lines.Text()] = true {
		if _, machine, _ := strings.Cut(lines.Text(), " on "); killed[lines.Text()] && strings.HasPrefix(lines.Text(), "restarting ") {
			shortest, told[machine] = min(shortest, time.Since(told[machine])), time.Now()
		}
	}
	check(t, command.Wait())
	if shortest > 2500*time.Millisecond {
		t.Errorf("every machine waited %v or more between two replicas", shortest)
	}
	expect(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
}

func TestUpgradeKillsLeaseReplicasBesideRoutersOfAnyClass(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.LastRelease),
		"shards: [leases, events]\nlanes: [{name: events, shards: [events], routers: 3}, {name: main, shards: [leases, default], unified: true, routers: 1}]\n")
	u.install(u.Executable, upgraded...)
	u.change("restart", "--together")
	for _, r := range harness.Shard(u.waitReady(), "leases").Replicas {
		if strings.Contains(read(t, filepath.Join(u.Dir, r.Machine, "logs", r.ID+".log")), "sealing the log") {
			t.Errorf("%s made a seal", r.ID)
		}
	}
}

func TestUpgradeFindsABadProgramBeforeItStopsTheLeases(t *testing.T) {
	t.Parallel()
	failsAsReplica := func(u upgrade) string { return script(u.t, `[ "$1" = replica ] && exit 1; exec `+u.Executable+` "$@"`) }
	for name, c := range map[string]struct {
		prepare func(upgrade) (lost string)
	}{
		"it does not run on some machines": {func(u upgrade) string {
			followers := harness.Shard(u.waitReady(), "events").Replicas
			u.install(script(u.t, "exit 1"), upgraded...)
			u.install(u.Executable, followers[slices.IndexFunc(followers, func(r adminapi.ReplicaStatus) bool { return r.Role == "follower" })].Machine)
			return ""
		}},
		"a router has crashed into it": {func(u upgrade) string {
			u.install(failsAsReplica(u), upgraded...)
			router := harness.Find(u.statusOn(harness.Find(u.waitReady(), "main-a").Machine), "main-a")
			check(u.t, syscall.Kill(router.PID, syscall.SIGKILL))
			u.waitUntil("the router to return", func() bool { return harness.Find(u.statusOn("a"), router.ID).Protocol == version.Newest })
			return ""
		}},
		"a machine is down": {func(u upgrade) string {
			u.install(failsAsReplica(u), upgraded...)
			u.stop("c")
			return "c"
		}},
	} {
		t.Run(name, func(t *testing.T) {
			u := startUpgrade(t, harness.Release(t, harness.LastRelease))
			before := u.waitReady()
			lost := c.prepare(u)
			out, err := u.Run("restart", "--together", "--config", u.ConfigFile)
			if err == nil || strings.Contains(out, "restarting leases-") {
				t.Fatalf("the command gave %v, and should fail before it touches the leases:\n%s", err, out)
			}
			u.expectRenewals(before, lost)

			u.install(u.Executable, upgraded...)
			u.change("restart", "--together")
			u.expectRenewals(before, lost)
		})
	}
}

func TestUpgradeOutlivesASecondInterrupt(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.LastRelease))
	u.install(u.Executable, upgraded...)
	command := u.startTogether("restarting main-")
	u.hosts["a"].Signal(syscall.SIGSTOP) // so that the command has restarts left
	for range 5 {
		_ = command.Process.Signal(os.Interrupt) // on a busy machine it may have ended
		time.Sleep(50 * time.Millisecond)
	}
	u.hosts["a"].Signal(syscall.SIGCONT)
	_ = command.Wait() // it may say that it was interrupted
	for _, p := range harness.Processes(u.waitReady()) {
		if p.Protocol != version.Newest {
			t.Errorf("%s was left with protocol %d", p.ID, p.Protocol)
		}
	}
}

func TestUpgradeSaysThatTheProgramIsInstalledNowhere(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.LastRelease))
	refused(t, u.Cluster, "install it on every machine", "restart", "--together", "--config", u.ConfigFile)
}

func TestUpgradeAsksAgainWhenTheProgramIsSlowToStart(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.LastRelease))
	once := t.TempDir() + "/once"
	u.install(script(t, `[ "$1" = version ] && mkdir `+once+` 2>/dev/null && exec sleep 5; exec `+u.Executable+` "$@"`), upgraded...)
	refused(t, u.Cluster, "keyspace restart --together", "restart", "--config", u.ConfigFile)
	check(t, os.Remove(once))
	u.change("restart", "--together")
	u.waitReady()
}
