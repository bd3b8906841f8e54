// Package plan describes one run of the drill: where the store is, how much
// load it gets and for how long. Every process of a drill works from the same
// Plan, which is read-only once the run has begun.
package plan

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Resource is a kind of object, named as it is in keys.
type Resource string

// The resources that a drill writes. ConfigMaps stands for all that the default shard holds.
const (
	Leases     Resource = "leases"
	Events     Resource = "events"
	Pods       Resource = "pods"
	Nodes      Resource = "minions"
	ConfigMaps Resource = "configmaps"
)

// Resources lists every Resource.
func Resources() []Resource { return []Resource{Leases, Events, Pods, Nodes, ConfigMaps} }

// Shard names the standard shard that holds the resource.
func (r Resource) Shard() string {
	return map[Resource]string{Leases: "leases", Events: "events", Pods: "pods", Nodes: "nodes", ConfigMaps: "default"}[r]
}

// Kubernetes' own periods, and how long a client waits for a write.
const (
	RenewInterval  = 10 * time.Second
	StatusInterval = 5 * time.Minute
	DeadAfter      = 40 * time.Second
	EventTTL       = 3660 * time.Second
	WriteTimeout   = 5 * time.Second
)

// The size of the cluster that Keyspace is built for. Other loads are fractions of it.
const (
	FullNodes      = 60_000
	FullEventRate  = 150_000
	fullPodRate    = 1_000
	fullApiservers = 32 // at about 5,000 Events a second each
)

// LocalGateP99 is the lease gate's limit on latency on one machine.
const LocalGateP99 = 10 * time.Millisecond

const runPrefix = "drill-"

// A Plan is everything that the processes of one drill must agree on.
type Plan struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"` // decides the content of values and the choice of keys
	// Run is in the name of every key that the drill writes. It is random, so no such key exists before.
	Run string `json:"run"`
	// Troupe, if several drills share a start time, is what all their Runs begin with.
	Troupe string `json:"troupe,omitempty"`
	Root   string `json:"root"` // what precedes the resource in a key, such as /registry

	Endpoints   map[Resource][]string `json:"endpoints"`
	TLS         TLSFiles              `json:"tls,omitzero"`
	Connections int                   `json:"connections"`    // from each process to each set of endpoints
	Keep        bool                  `json:"keep,omitempty"` // leave the drill's keys in the store

	// Probes are the addresses of `keyspace drill probe` on the store's machines.
	Probes []string `json:"probes,omitempty"`

	// Clients is the number of machines' worth of processes that share the load, and Client is which one a plan is for.
	Clients int   `json:"clients,omitempty"`
	Client  int   `json:"-"`
	Calls   Calls `json:"calls"`
	// ClientV3 sends everything over etcd's stock client, of which each process has one for each resource.
	ClientV3 bool `json:"clientv3,omitempty"`
	// Seats, unless it is 0, is how many of a flood's writes each process has in flight. Others wait in a queue.
	Seats int `json:"seats,omitempty"`
	// WaitForGrants holds a flood's writes back while its next TTL lease is being granted.
	WaitForGrants bool `json:"wait_for_grants,omitempty"`
	// Staggered begins each schedule at a random point of its first interval, so that processes with the same load do not all send at once.
	Staggered bool `json:"staggered,omitempty"`
	// Encrypted makes values as an apiserver that encrypts them does, so that they do not compress.
	Encrypted bool `json:"encrypted,omitempty"`
	// RestartApiservers, unless it is 0, is how long after the start every apiserver lists and watches anew.
	RestartApiservers time.Duration `json:"restart_apiservers_ns,omitempty"`
	// Varied lets the seed decide the values' sizes and how well they compress.
	Varied bool `json:"varied,omitempty"`
	// Surge, unless it is 0, multiplies the event rate during the middle third of the flood.
	Surge float64 `json:"surge,omitempty"`

	Load
	FloodTTL time.Duration `json:"flood_ttl_ns"` // of the flood's events

	// A run is Calm, then Flood, then Recovery. Nodes renew their leases throughout.
	Calm     time.Duration `json:"calm_ns"`
	Flood    time.Duration `json:"flood_ns"`
	Recovery time.Duration `json:"recovery_ns"`

	GateP99 time.Duration `json:"gate_p99_ns"`
	// WatchAllLeases has the node controller watch every Lease, as kube-apiserver does, and not only the drill's nodes'.
	WatchAllLeases bool `json:"watch_all_leases,omitempty"`
}

// ForClient returns one client's share of the nodes and pods. Its keys lie within p's prefixes.
func (p *Plan) ForClient(client int) *Plan {
	one := *p
	one.Run, one.Clients, one.Client = fmt.Sprintf("%s-c%d", p.Run, client), 0, client
	one.Nodes, one.PodRate = (p.Nodes+p.Clients-1-client)/p.Clients, p.PodRate/float64(p.Clients)
	return &one
}

// JoinTroupe makes the drill one of those that begin at start. Each one's apiservers watch the objects of all.
func (p *Plan) JoinTroupe(start time.Time) {
	p.Troupe = runPrefix + strconv.FormatInt(start.Unix(), 36)
	p.Run = p.Troupe + strings.TrimPrefix(p.Run, runPrefix)
}

// SurgeTimes returns when the surge begins and ends, in whole seconds since the start.
func (p *Plan) SurgeTimes() (from, to time.Duration) {
	third := (p.Flood / 3).Truncate(time.Second)
	return p.Calm + third, p.FloodEnd() - third
}

// New returns the plan of a bad rollout at a fraction of the full size, with no endpoints yet.
func New(fraction float64) *Plan {
	return &Plan{
		Seed: 1, Run: runPrefix + strings.ToLower(rand.Text()[:8]), Root: "/registry", Connections: 8,
		Calls: Kubernetes134, Load: scaled(fraction), FloodTTL: EventTTL,
		Calm: 5 * time.Second, Flood: 45 * time.Second, Recovery: 3 * time.Second, GateP99: LocalGateP99,
	}
}

// Load is the size of the simulated cluster. Rates are per second.
type Load struct {
	Nodes        int     `json:"nodes"`
	Apiservers   int     `json:"apiservers"` // unless the calls are WritesOnly
	PodsPerNode  int     `json:"pods_per_node"`
	OtherObjects int     `json:"other_objects,omitempty"` // stored before the run, and counted after it
	Namespaces   int     `json:"namespaces"`              // that the flood is spread over
	EventRate    float64 `json:"event_rate"`
	QuietRate    float64 `json:"quiet_rate"` // events of the tenant that has no part in the flood
	PodRate      float64 `json:"pod_rate"`
	ReadRate     float64 `json:"read_rate,omitempty"` // consistent reads of the apiservers' caches of pods
}

func scaled(fraction float64) Load {
	return Load{
		Nodes:       max(1, int(FullNodes*fraction)),
		Apiservers:  min(fullApiservers, max(2, int(fullApiservers*fraction))),
		PodsPerNode: 2,
		Namespaces:  200,
		EventRate:   FullEventRate * fraction,
		QuietRate:   max(10, 100*fraction),
		PodRate:     fullPodRate * fraction,
	}
}

// Plus returns the load of two drills side by side.
func (l Load) Plus(other Load) Load {
	l.Nodes += other.Nodes
	l.Apiservers += other.Apiservers
	l.OtherObjects += other.OtherObjects
	l.Namespaces += other.Namespaces
	l.EventRate += other.EventRate
	l.QuietRate += other.QuietRate
	l.PodRate += other.PodRate
	l.ReadRate += other.ReadRate
	return l
}

// FractionFor returns the share of the full load that one machine can carry
// while it runs both the store and the drill. It is a whole percentage.
func FractionFor(cores int, memoryBytes int64) float64 {
	const (
		fullCores  = 32
		spareCores = 1.0      // for the idle work of some twenty processes
		fullMemory = 96 << 30 // three copies of a minute's flood, within the event shard's budget
	)
	fraction := min(1, (float64(cores)-spareCores)/(fullCores-spareCores), float64(memoryBytes)/fullMemory)
	return max(1, float64(int(fraction*100))) / 100
}

// FloodEnd is the time from the start of the run to the end of the flood.
func (p *Plan) FloodEnd() time.Duration { return p.Calm + p.Flood }

// Length is the time for which load is offered.
func (p *Plan) Length() time.Duration { return p.FloodEnd() + p.Recovery }

// Validate reports the first figure that no drill can run with.
func (p *Plan) Validate() error {
	for _, limit := range []struct {
		name             string
		value, low, high float64
	}{
		{"nodes", float64(p.Nodes), 1, 5_000_000},
		{"pods per node", float64(p.PodsPerNode), 0, 250},
		{"other objects", float64(p.OtherObjects), 0, 100_000_000},
		{"namespaces", float64(p.Namespaces), 1, 1_000_000},
		{"events per second", p.EventRate, 0, 10_000_000},
		{"the surge's events per second", p.Surge * p.EventRate, 0, 10_000_000},
		{"apiservers", float64(p.Apiservers), 0, 1000},
		{"pod writes per second", p.PodRate, 0, 1_000_000},
		{"consistent reads per second", p.ReadRate, 0, 100_000},
		{"apiservers that write", float64(p.Clients), 0, 256},
		{"seats", float64(p.Seats), 0, 1_000_000},
		{"connections", float64(p.Connections), 1, 10_000},
		{"seconds that events live", p.FloodTTL.Seconds(), 5, 24 * 3600},
		{"seconds of flood", p.Flood.Seconds(), 1, 6 * 3600},
		{"seconds until the apiservers restart", p.RestartApiservers.Seconds(), 0, p.FloodEnd().Seconds()},
	} {
		if !(limit.value >= limit.low && limit.value <= limit.high) {
			return fmt.Errorf("%s must be from %.0f to %.0f, not %g", limit.name, limit.low, limit.high, limit.value)
		}
	}
	if p.Calls != Kubernetes134 && p.Calls != Kubernetes138 && p.Calls != WritesOnly {
		return fmt.Errorf("the calls must be %s, %s or %s, not %q", Kubernetes134, Kubernetes138, WritesOnly, p.Calls)
	}
	if p.Flood%time.Second != 0 {
		return errors.New("the flood must last a whole number of seconds")
	}
	if p.Surge != 0 && (p.Clients == 0 || p.Flood < 3*time.Second) {
		return errors.New("a surge needs the scenario whole-rollout or events-and-leases, and a flood of 3 s or more")
	}
	if len(p.Root) < 2 || p.Root[0] != '/' || p.Root[len(p.Root)-1] == '/' {
		return errors.New("the key prefix must begin with a slash and not end with one")
	}
	return nil
}
