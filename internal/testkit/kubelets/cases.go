package kubelets

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// A Case is one stretch of trouble, with calm before and after it. A drill plays its cases in turn, on one cluster.
type Case struct {
	Name    string        `json:"name"`
	Flood   time.Duration `json:"flood_ns"` // how long the trouble lasts
	Events  bool          `json:"events"`   // the nodes send Events of made-up pods, at the Load's rate
	Rollout bool          `json:"rollout"`  // a Deployment gets an image that crashes, until the trouble ends
	Agents  bool          `json:"agents"`   // an agent on each node reads in a loop
	// AgentPath is what the agents read, or "" for the Load's.
	AgentPath string `json:"agent_path,omitempty"`
	// AgentsNeverPause overrides the Load's pause between an agent's reads.
	AgentsNeverPause bool `json:"agents_never_pause,omitempty"`
	// Reconnect ends all nodes' connections when a Fault would begin.
	Reconnect bool `json:"reconnect,omitempty"`
	// Fault begins a fifth of the way into the trouble, and lasts until its end.
	Fault plane.Fault `json:"fault,omitzero"`
}

// EventsCase is the one that needs no pods.
const EventsCase = "events"

var troubles = map[string]Case{
	"calm":              {},
	EventsCase:          {Events: true},
	"rollout":           {Rollout: true},
	"agents":            {Agents: true},
	"cached-agents":     {Agents: true, AgentPath: "/api/v1/pods?resourceVersion=0"},
	"paging-agents":     {Agents: true, AgentPath: "/api/v1/pods?limit=500"},
	"selecting-agents":  {Agents: true, AgentPath: "/api/v1/pods?labelSelector=no-pod-has-this"},
	"uncached-agents":   {Agents: true, AgentPath: "/api/v1/events"}, // of which no apiserver has a cache
	"custom-agents":     {Agents: true, AgentPath: fleet.WidgetsPath},
	"getting-agents":    {Agents: true, AgentPath: "/api/v1/namespaces/default", AgentsNeverPause: true},
	"reconnected-nodes": {Reconnect: true},
	"frozen-apiservers": {Fault: plane.Fault{Action: plane.Pause, Victim: "apiservers"}},
	"killed-apiserver":  {Fault: plane.Fault{Action: plane.Kill, Victim: "apiserver"}},
	"restarted-gateway": {Fault: plane.Fault{Action: plane.Restart, Victim: "gateway"}},
	"small-gateway":     {Fault: plane.Fault{Action: plane.Crowd, Victim: "gateway"}},
}

// Troubles lists the words of which a case's name is made.
func Troubles() string { return strings.Join(slices.Sorted(maps.Keys(troubles)), ", ") }

// ParseCase reads troubles that are joined by plus signs, and perhaps their length, as in rollout+killed-apiserver:90s.
// The case has the given length and fault unless the text names its own.
func ParseCase(text string, flood time.Duration, fault plane.Fault) (c Case, err error) {
	name, length, hasLength := strings.Cut(text, ":")
	c = Case{Name: name, Flood: flood}
	if hasLength {
		if c.Flood, err = time.ParseDuration(length); err != nil {
			return c, fmt.Errorf("the case %q must end with a length, such as :45s", text)
		}
	}
	for word := range strings.SplitSeq(name, "+") {
		trouble, known := troubles[word]
		switch {
		case !known:
			return c, fmt.Errorf("%q is no case: choose out of %s", word, Troubles())
		case trouble.Fault != plane.Fault{} && c.Fault != plane.Fault{}:
			return c, fmt.Errorf("the case %q has two faults, and may have one", text)
		case trouble.Fault != plane.Fault{}:
			c.Fault = trouble.Fault
		case trouble.Agents && c.Agents:
			return c, fmt.Errorf("the case %q has two kinds of agents, and may have one", text)
		case trouble.Agents:
			c.AgentPath, c.AgentsNeverPause = trouble.AgentPath, trouble.AgentsNeverPause
		}
		c.Events, c.Rollout, c.Agents = c.Events || trouble.Events, c.Rollout || trouble.Rollout, c.Agents || trouble.Agents
		c.Reconnect = c.Reconnect || trouble.Reconnect
	}
	if c.Fault == (plane.Fault{}) {
		c.Fault = fault
	}
	return c, nil
}
