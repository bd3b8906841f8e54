package kubelets

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

func TestCasesAreParsed(t *testing.T) {
	given := plane.Fault{Action: plane.Pause, Victim: "leases-router"}
	for text, want := range map[string]Case{
		"calm":                         {Name: "calm", Flood: time.Minute, Fault: given},
		"paging-agents+events":         {Name: "paging-agents+events", Flood: time.Minute, Events: true, Agents: true, AgentPath: "/api/v1/pods?limit=500", Fault: given},
		"rollout+events:5s":            {Name: "rollout+events", Flood: 5 * time.Second, Rollout: true, Events: true, Fault: given},
		"killed-apiserver+agents:1m2s": {Name: "killed-apiserver+agents", Flood: 62 * time.Second, Agents: true, Fault: plane.Fault{Action: plane.Kill, Victim: "apiserver"}},
	} {
		if got, err := ParseCase(text, time.Minute, given); got != want || err != nil {
			t.Errorf("%s reads as %+v, with %v", text, got, err)
		}
	}
	for _, text := range []string{"", "storm", "calm:", "calm:5", "rollout+", "small-gateway+frozen-apiservers", "agents+paging-agents"} {
		if got, err := ParseCase(text, time.Minute, given); err == nil {
			t.Errorf("%q reads as %+v", text, got)
		}
	}
}
