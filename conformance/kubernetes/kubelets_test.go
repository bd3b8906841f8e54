package kubernetes

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/kubelets"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// The machine may be busy, so this judges the answers and not their times.
func TestKubeletsGetRightAnswers(t *testing.T) {
	needKubernetes(t)
	store := harness.New(t, harness.Options{})
	for name, flags := range map[string][]string{
		"through a gateway, as the event leader dies": {"--keyspace", store.Executable, "--kill", "events-leader"},
		"written directly, as the lease leader dies":  {"--keyspace", store.Executable, "--kill", "leases-leader", "--direct", "events,leases"},
		"from split etcd": {"--etcd", store.EtcdProgram(), "--gateways", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			report := drillKubelets(t, flags...)
			counts, leases := report.Seconds.Counts(), report.Seconds.Flow(record.Leases)
			if counts[fleet.Patches] == 0 || report.DeliveredRate == 0 || leases.Delivered == 0 || leases.Refused+leases.Unknown != 0 {
				t.Errorf("%s, with %v and %v", report.Summary(), counts, report.Seconds.Errors())
			}
		})
	}
}

// One cluster plays every case in turn. As above, this judges what happened and not how long it took.
func TestNodesWithPodsGetRightAnswers(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	const nodes, pods = 8, 5
	report := checkedReport(t, "--keyspace", harness.Binary(t, false), "--apiservers", "2", "--gateways", "2", "--direct", "events,leases",
		"--nodes", fmt.Sprint(nodes), "--pods", fmt.Sprint(pods), "--crashing", "0.25", "--renew-every", "1s", "--quiet-events", "5",
		"--case", "rollout+agents:10s,killed-apiserver:5s,small-gateway:5s")
	if len(report.Acts) != 3 {
		t.Fatalf("the drill played %v", report.Acts)
	}
	for _, act := range report.Acts {
		// Besides the nine that each node has, most pods have a ConfigMap and a Secret to themselves.
		if act.Recovery == 0 || act.Backlog.Watches < nodes*(9+pods) {
			t.Errorf("the case %s ended with %+v, and recovered after %v", act.Name, act.Backlog, act.Recovery)
		}
	}
	rollout, crowded := report.Figures[0], report.Figures[2]
	for what, calls := range map[string]kubelets.Calls{
		"statuses of crashing pods": rollout.CrashingStatuses, "statuses of healthy pods": rollout.HealthyStatuses, "undo": rollout.Undo,
		"statuses of new pods": rollout.StartingStatuses, "statuses of deleted pods": rollout.Deletions,
		"statuses of the rollout's new pods": rollout.RolloutStarts, "statuses of its deleted pods": rollout.RolloutDeletions,
		"unrelated Deployment": rollout.Unrelated, "reads by agents": rollout.Agents, "lists by an administrator": rollout.AtFront,
		"watches that resumed at another gateway": crowded.Resumes,
	} {
		if calls.Done == 0 {
			t.Errorf("no %s: %v", what, calls)
		}
	}
	counts := report.Seconds.Counts()
	if counts["restarts of apiserver-1"] != 1 || counts["restarts of gateway-1"] != 1 || counts["restarts of gateway-2"] != 1 || report.Seconds.Flow(fleet.Tokens).Stored == 0 {
		t.Errorf("the counts are %v, and the errors %v", counts, report.Seconds.Errors())
	}
}

func TestNodesLeaveAFrozenGateway(t *testing.T) {
	needKubernetes(t)
	report := drillKubelets(t, "--keyspace", harness.Binary(t, false), "--gateways", "2", "--pause", "gateway")
	if slowest := report.Seconds.Flow(record.Leases).Write.Percentile(100); slowest > 2*time.Second {
		t.Errorf("a renewal waited %v for a gateway that was paused for 4 s", slowest)
	}
	if report.Seconds.Counts()[record.WatchBreaks] == 0 {
		t.Error("no node lost its connection, so the pause has missed the process that serves")
	}
}

// drillKubelets plays a small drill, and checks its answers.
func drillKubelets(t *testing.T, flags ...string) kubelets.Report {
	return checkedReport(t, append(flags, "--nodes", "30", "--flood", "5s", "--renew-every", "1s", "--post-every", "5s", "--quiet-events", "5")...)
}

func checkedReport(t *testing.T, args ...string) (report kubelets.Report) {
	var progress strings.Builder
	cmd := exec.Command(harness.GatewayBinary(t), slices.Concat([]string{"drill"}, args, []string{"--json"})...)
	cmd.Stderr = &progress
	out, failure := cmd.Output()
	if err := json.Unmarshal(out, &report); err != nil || report.Passed != (failure == nil) {
		t.Errorf("the drill ended with %v, and its report reads with %v:\n%s", failure, err, &progress)
	}
	if report.Early.Repeated != 0 {
		t.Errorf("%d registrations failed at first", report.Early.Repeated)
	}
	counts := report.Seconds.Counts()
	for _, bad := range []string{record.WrongAnswers, record.Undelivered, fleet.UndeliveredByStore, record.Unchecked, record.DeadNodes, fleet.ClosedWatches, fleet.StaleWatches, fleet.StaleStatuses, plane.GatewaysEnded} {
		if counts[bad] != 0 {
			t.Errorf("%s: %d, %q", bad, counts[bad], report.Seconds.Wrong())
		}
	}
	return report
}
