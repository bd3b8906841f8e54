package operate

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/link"
)

func script(t *testing.T, text string) string {
	name := filepath.Join(t.TempDir(), "program")
	check(t, os.WriteFile(name, []byte("#!/bin/sh\n"+text+"\n"), 0o700))
	return name
}

// expectRenewals writes to the lease shard through a router that is not on the named machine.
func (u upgrade) expectRenewals(before adminapi.Status, avoid string) {
	u.t.Helper()
	renew, ctx := u.renewer(before, avoid), patient(u.t)
	u.waitUntil("a renewal", func() bool { return renew(ctx) == nil })
}

func (u upgrade) renewer(before adminapi.Status, avoid string) func(context.Context) error {
	u.t.Helper()
	for _, router := range before.Routers {
		for _, endpoint := range harness.Shard(before, "leases").Endpoints {
			if router.Machine != avoid && slices.Contains(router.Endpoints, endpoint) {
				client := u.Dial(nil, endpoint)
				return func(ctx context.Context) error {
					_, err := client.Put(ctx, "/registry/leases/kube-node-lease/n", "x")
					return err
				}
			}
		}
	}
	u.t.Fatal("no other machine has a lease router")
	return nil
}

// waitsForKeeper reports whether a lease replica has not been proven since it made a seal that only the named machine keeps.
func (u upgrade) waitsForKeeper(before adminapi.Status, machine string) bool {
	replicas := harness.Shard(before, "leases").Replicas
	keeper := replicas[slices.IndexFunc(replicas, func(r adminapi.ReplicaStatus) bool { return r.Machine == machine })].ID
	return slices.ContainsFunc(replicas, func(r adminapi.ReplicaStatus) bool {
		_, since, sealed := strings.Cut(read(u.t, filepath.Join(u.Dir, r.Machine, "logs", r.ID+".log")), `msg="sealing the log" keepers=`+keeper+"\n")
		return sealed && !strings.Contains(since, "proven current; voting again")
	})
}

func TestUpgradeGoesOnWithoutAMachineThatHangs(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.SecondRelease))
	before, onB := u.waitReady(), u.statusOn("b")
	u.install(u.Executable, upgraded...)
	command := u.startTogether("restarting main-") // the trial is over
	u.signalMachine(onB, "b", syscall.SIGSTOP)
	wake := func() { u.signalMachine(u.statusOn("b"), "b", syscall.SIGCONT) }
	defer wake()
	u.waitUntil("the other machines to run the new program", func() bool {
		return !slices.ContainsFunc(harness.Processes(u.statusOn("a")), func(p adminapi.ProcessStatus) bool {
			return p.Machine != "b" && p.Protocol != link.Version
		})
	})
	if err := u.renewer(before, "b")(patient(t)); err != nil && u.waitsForKeeper(before, "b") {
		knownbug.MayShow(t, "a machine that hangs just as it keeps a seal stops the shard", err) // the pause fell between two restarts
		wake()
	}
	u.expectRenewals(before, "b")
	wake()
	_ = command.Wait() // it may have given b up
	u.change("restart", "--together")
	u.waitReady()
}

func TestUpgradeFindsABadProgramBeforeItStopsTheLeases(t *testing.T) {
	t.Parallel()
	failsAsReplica := func(u upgrade) string { return script(u.t, `[ "$1" = replica ] && exit 1; exec `+u.Executable+` "$@"`) }
	for name, c := range map[string]struct {
		release string
		prepare func(upgrade) (lost string)
	}{
		"a release that cannot check it": {harness.FirstRelease, func(u upgrade) string {
			followers := harness.Shard(u.waitReady(), "events").Replicas
			u.install(script(u.t, "exit 1"), upgraded...)
			u.install(u.Executable, followers[slices.IndexFunc(followers, func(r adminapi.ReplicaStatus) bool { return r.Role == "follower" })].Machine)
			return ""
		}},
		"a router has crashed into it": {harness.SecondRelease, func(u upgrade) string {
			u.install(failsAsReplica(u), upgraded...)
			router := harness.Find(u.statusOn(harness.Find(u.waitReady(), "main-a").Machine), "main-a")
			check(u.t, syscall.Kill(router.PID, syscall.SIGKILL))
			u.waitUntil("the router to return", func() bool { return harness.Find(u.statusOn("a"), router.ID).Protocol == link.Version })
			return ""
		}},
		"a machine is down": {harness.SecondRelease, func(u upgrade) string {
			u.install(failsAsReplica(u), upgraded...)
			u.stop("c")
			return "c"
		}},
	} {
		t.Run(name, func(t *testing.T) {
			u := startUpgrade(t, harness.Release(t, c.release))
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
	u := startUpgrade(t, harness.Release(t, harness.SecondRelease))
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
		if p.Protocol != link.Version {
			t.Errorf("%s was left with protocol %d", p.ID, p.Protocol)
		}
	}
}

func TestUpgradeSaysThatTheProgramIsInstalledNowhere(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.SecondRelease))
	refused(t, u.Cluster, "install it on every machine", "restart", "--together", "--config", u.ConfigFile)
}

func TestUpgradeAsksAgainWhenTheProgramIsSlowToStart(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Release(t, harness.SecondRelease))
	once := t.TempDir() + "/once"
	u.install(script(t, `[ "$1" = version ] && mkdir `+once+` 2>/dev/null && exec sleep 5; exec `+u.Executable+` "$@"`), upgraded...)
	u.change("restart", "--together")
	u.waitReady()
}
