package drill

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

func needRig(t *testing.T) {
	if output, err := exec.CommandContext(t.Context(), "unshare", "--net", "--pid", "--mount-proc", "--fork", "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "1mbit", "burst", "10k", "latency", "1ms").CombinedOutput(); err != nil {
		t.Skipf("this machine cannot make the rig: %v: %s", err, output)
	}
}

func nothingWrong(r report.Report) bool { return len(r.Wrong) == 0 }

func checkWholeRollout(t *testing.T, r report.Report) {
	t.Helper()
	for _, name := range []string{record.Leases, record.Events, record.Quiet, record.Pods, record.NodeStatus} {
		if f := r.Flows[name]; f.Stored == 0 || f.Delivered < f.Stored {
			t.Errorf("%s: %+v", name, f)
		}
	}
	if r.Flows[record.AllPods].Delivered == 0 {
		t.Error("the watchers of all pods got nothing")
	}
}

func TestTheWholeRolloutIsStoredAndDelivered(t *testing.T) {
	t.Parallel()
	checkWholeRollout(t, play(t, "--scenario", "whole-rollout", "--scale", "0.005", "--duration", "3s", "--surge", "2"))
}

func TestTheRigPutsEachProcessOnItsMachine(t *testing.T) {
	t.Parallel()
	needRig(t)
	r := playWith(t, nothingWrong, writesOnly("rig", "--scale", "0.005", "--duration", "2s")...)
	checkWholeRollout(t, r)
	if r.Flows[record.Syncs].Stored == 0 {
		t.Error("no floor was measured")
	}
	for name, kind := range map[string]string{"store-1": "events", "store-2": "pods", "store-3": "leases", "client-1": "events-router", "client-2": "main-router", "agents": "leases-router"} {
		var sent int64
		for _, second := range r.Flood() {
			sent += second.Machines[name].SentBytes
		}
		if _, runs := r.Flood()[0].Machines[name].CPU[kind]; !runs || sent == 0 {
			t.Errorf("%s sent %d bytes, and runs %v", name, sent, r.Flood()[0].Machines[name].CPU)
		}
	}
}

func TestTheRigSaysWhyItsStoreWouldNotStart(t *testing.T) {
	t.Parallel()
	needRig(t)
	output, err := exec.CommandContext(t.Context(), harness.Binary(t, false), "drill", "rig", "--shard", "events:colour=red").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "colour") {
		t.Errorf("got %v: %s", err, output)
	}
}

func TestAnInterruptedRigLeavesNothing(t *testing.T) {
	t.Parallel()
	needRig(t)
	scratch := t.TempDir()
	cmd := exec.CommandContext(t.Context(), harness.Binary(t, false), "drill", "rig", "--scale", "0.001", "--duration", "1h", "--series")
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "leases/s"); {
		if !lines.Scan() {
			t.Fatal("the load never began:", cmd.Wait())
		}
	}
	if err := cmd.Process.Signal(syscall.SIGTERM); err != nil || cmd.Wait() == nil {
		t.Error("it was not interrupted:", err)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the rig left %v behind", left)
	}
	processes, _ := os.ReadDir("/proc")
	for _, p := range processes {
		if args, _ := os.ReadFile("/proc/" + p.Name() + "/cmdline"); strings.Contains(string(args), scratch) {
			t.Errorf("%q still runs", args)
		}
	}
}
