package drill

import (
	"testing"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

func checkKubernetesCalls(t *testing.T, r report.Report) {
	t.Helper()
	events, patched := r.Flows[record.Events], r.Counts[record.Patched]
	if r.Plan.TLS.CA == "" || patched == 0 || r.Flows[record.EventGets].Stored < patched || events.Delivered < events.Stored {
		t.Errorf("TLS %v, %d patched, events %+v, gets %+v", r.Plan.TLS, patched, events, r.Flows[record.EventGets])
	}
	for _, resource := range plan.Cached() {
		if f := r.Flows[record.Cache(string(resource))]; f.Stored != int64(r.Plan.Apiservers) || f.Delivered == 0 && (resource == plan.Leases || resource == plan.Pods) {
			t.Errorf("%d apiservers' watches of %s: %+v", r.Plan.Apiservers, resource, f)
		}
	}
}

func TestTheDefaultDrillMakesKubernetesCalls(t *testing.T) {
	checkKubernetesCalls(t, playWith(t, passed, "--scale", "0.005", "--duration", "3s"))
}

func TestTheRigKillsALeaderUnderKubernetesCalls(t *testing.T) {
	needRig(t)
	r := playWith(t, nothingWrong, "rig", "--scenario", "event-leader-killed", "--scale", "0.005", "--duration", "4s")
	if checkKubernetesCalls(t, r); len(r.Faults) != 1 || r.EventCPU == 0 {
		t.Errorf("faults %v, and %g µs for an event", r.Faults, r.EventCPU)
	}
}

func TestAJobsEncryptedPodsAreDeliveredWithoutPreviousValues(t *testing.T) {
	r := playWith(t, passed, "--scenario", "pod-job", "--calls", "1.38", "--encrypted", "--scale", "0.005", "--duration", "2s")
	if pods := r.Flows[record.Pods]; pods.Delivered == 0 || r.Flows[record.Cache(string(plan.Pods))].Delivered == 0 {
		t.Errorf("%+v", r.Flows)
	}
}

func TestRestartedApiserversListEverything(t *testing.T) {
	r := playWith(t, passed, "--scenario", "apiservers-restarted", "--scale", "0.005", "--duration", "1s")
	if f := r.Flows[record.Restarted]; f.Stored != int64(r.Plan.Apiservers*len(plan.Cached())) || f.Stored == 0 {
		t.Errorf("%d apiservers: %+v", r.Plan.Apiservers, f)
	}
	if f := r.Flows[record.PodLists]; f.Stored != int64(r.Plan.Apiservers) {
		t.Errorf("%d apiservers' lists of pods: %+v", r.Plan.Apiservers, f)
	}
}
