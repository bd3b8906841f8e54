package podstatus

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A kubelet sends no PATCH if its GET shows that the stored status is right.
func TestIdleAPIServersGetEveryStatusThatChangesNothing(t *testing.T) {
	const every, span = 5 * time.Millisecond, 20 * time.Second
	refusedAmong := func(workloads int) (refused int) {
		m := newModel(0, modelNodes, modelCores)
		for i, n := range m.nodes {
			name := fmt.Sprint("app", i%workloads)
			p := n.add(name, name, healthy)
			m.every(modelNodes*every, func() { n.get(p, func() {}, func() { refused++ }) })
		}
		if busy := m.busy(func() { m.run(span) }); busy > 0.3 || busy < 0.03 {
			t.Errorf("with %d workloads the apiservers are %.0f%% busy", workloads, 100*busy)
		}
		return refused
	}
	if refused := refusedAmong(25); refused > 0 {
		t.Errorf("%d statuses of many workloads were refused", refused)
	}
	var putOff error
	if refused := refusedAmong(1); refused > 0 {
		putOff = fmt.Errorf("%d of %d were refused", refused, int(span/every))
	}
	knownbug.Shows(t, "idle apiservers get few of a workload's statuses if those change nothing", putOff)
}

// An Indexed Job names its pods JOB-INDEX-SUFFIX, and any other JOB-SUFFIX.
func TestAnIndexedJobHasOneWorkloadsShare(t *testing.T) {
	const jobNodes, otherNodes, fair = 300, 60, 0.7
	shareOf := func(job func(index int) string) float64 {
		m := newModel(0, jobNodes+otherNodes, modelCores)
		for i, n := range m.nodes {
			namespace, workload := "batch", job(i)
			if i >= jobNodes {
				namespace, workload = "shop", "web"
			}
			p := n.add(namespace, workload, healthy)
			m.every(300*time.Millisecond, func() { p.enter(map[state]state{healthy: unready, unready: healthy}[p.current]) })
		}
		m.run(time.Minute)
		patches := map[string]float64{}
		for _, n := range m.nodes {
			patches[n.pods[0].namespace] += float64(n.pods[0].patches)
		}
		if t.Log("stored:", patches); min(patches["batch"], patches["shop"]) < 100 {
			t.Error("a workload has starved")
		}
		return patches["batch"] / (patches["batch"] + patches["shop"])
	}
	if share := shareOf(func(int) string { return "job" }); share > fair {
		t.Errorf("a plain Job has %.0f%% of the statuses", 100*share)
	}
	var greedy error
	if share := shareOf(func(index int) string { return fmt.Sprint("job-", index) }); share > fair {
		greedy = fmt.Errorf("it has %.0f%%", 100*share)
	}
	knownbug.Shows(t, "an Indexed Job takes other workloads' share of statuses", greedy)
}
