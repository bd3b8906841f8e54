// Package drill tests `keyspace drill` as a user runs it. Since tests share
// their machine, they look at answers and exit codes, not at latencies.
package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// writesOnly adds the flags for a load without TLS or gets, in which each node has a watch.
func writesOnly(args ...string) []string {
	if !slices.Contains(args, "--endpoints") {
		args = append(args, "--plaintext")
	}
	return append(args, "--calls", "writes-only")
}

// play runs `keyspace drill` with writes only, and checks that its exit code is its verdict,
// that it found no wrong answer and that it left no temporary file.
func play(t *testing.T, args ...string) report.Report {
	t.Helper()
	return playWith(t, passed, writesOnly(args...)...)
}

func passed(r report.Report) bool { return r.Passed }

func playWith(t *testing.T, verdict func(report.Report) bool, args ...string) (r report.Report) {
	t.Helper()
	harness.Cores(t, 4)
	file, scratch := filepath.Join(t.TempDir(), "report.json"), t.TempDir()
	cmd := exec.CommandContext(t.Context(), harness.Binary(t, false), append(append([]string{"drill"}, args...), "--json", file)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	output, exit := cmd.CombinedOutput()
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil || verdict(r) != (exit == nil) {
		t.Fatalf("passed = %t, exit: %v, report: %v\n%s", r.Passed, exit, err, output)
	}
	if r.Counts[record.WrongAnswers]+r.Counts[record.Undelivered]+r.Counts[record.Unchecked] > 0 {
		t.Errorf("the store answered wrongly:\n%s", output)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the drill left %v behind", left)
	}
	return r
}

func TestAPausedLeaseShardFailsTheDrill(t *testing.T) {
	t.Parallel()
	r := play(t, "--scenario", "lease-shard-paused", "--scale", "0.002")
	if r.Passed || r.Counts[record.DeadNodes] != int64(r.Plan.Nodes) || r.Counts[record.Evictions] == 0 {
		t.Errorf("passed = %t, with %v", r.Passed, r.Counts)
	}
}

func TestAKilledLeaderFailsNoRenewal(t *testing.T) {
	r := play(t, "--scenario", "leader-killed", "--scale", "0.005", "--duration", "2s")
	if leases := r.Flows[record.Leases]; len(r.Faults) != 1 || leases.Success != 1 || leases.Delivered != leases.Stored || r.Headline == 0 {
		t.Errorf("faults %v, leases %+v, %g events/s", r.Faults, leases, r.Headline)
	}
}

func TestOtherDataIsLeftAlone(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	etcd, endpoints := cluster.Client(""), strings.Join(cluster.Endpoints(""), ",")
	put := func(key, value string) int64 {
		response, err := etcd.Put(t.Context(), key, value)
		if err != nil {
			t.Fatal(err)
		}
		return response.Header.Revision
	}
	get := func(key string, options ...clientv3.OpOption) string {
		response, err := etcd.Get(t.Context(), key, options...)
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprint(response.Kvs)
	}
	history := map[string]int64{}
	for _, key := range []string{
		"/registry/leases/kube-node-lease/node0000000", "/registry/minions/node0000000", "/registry/pods/drill/drill-0",
		"/registry/events/drill-/x", "/registry/configmaps/default/settings", "other",
	} {
		history[key] = put(key, "old")
		put(key, "new")
	}
	before := get("", clientv3.WithPrefix())

	if r := play(t, "--endpoints", endpoints, "--scale", "0.005", "--duration", "2s"); r.Headline == 0 {
		t.Error("the drill stored no event")
	}
	if after := get("", clientv3.WithPrefix()); after != before {
		t.Errorf("the store held\n%s\nand now holds\n%s", before, after)
	}
	for key, revision := range history {
		if old := get(key, clientv3.WithRev(revision)); !strings.Contains(old, "old") {
			t.Errorf("%s was %s at revision %d", key, old, revision)
		}
	}

	put("/registry/masterleases/10.0.0.1", "an apiserver")
	if output, err := cluster.Run("drill", "--endpoints", endpoints); err == nil || !strings.Contains(output, "--prefix") {
		t.Errorf("a drill among Kubernetes' keys gave %v:\n%s", err, output)
	}
}
