// Package fleet plays kubelets with client-go, and checks every answer that they get.
//
// Each node has a certificate, one HTTP/2 connection, watches of its Node and its pods, a Lease, and Events.
// With pods it has all of a kubelet's watches, tokens and statuses too, and a kube-proxy's watches on a second connection.
// The nodes are divided among processes, a Crew in each. In the Fleet's own process an administrator watches
// the Leases, Events and Nodes straight at an apiserver, and lists them at the end. It also watches the Leases at the store.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// NodeUpdates is the flow of an administrator's changes to Nodes, which their kubelets must see.
const NodeUpdates = "node updates"

// Registrations is the flow of nodes that join. Each lasts from the create of a Node to that of its Lease.
const Registrations = "registrations"

// StoredLeases is the flow of the renewals that a watch at the store delivers.
const StoredLeases = "leases at the store"

// ProbeLeases is the flow of the renewals of those nodes that have cores of their own.
const ProbeLeases = "probes' leases"

const (
	// callLimit is how long a node waits for an answer. It is a kubelet's limit for a renewal.
	callLimit      = 10 * time.Second
	firstListLimit = 2 * time.Minute
	// Nodes with pods have many times as much to do, so they come in smaller crews.
	nodesPerCrew, nodesWithPodsPerCrew = 250, 50
)

// Load says what the nodes send.
type Load struct {
	// Part begins the names of the nodes and namespaces, if several fleets share a cluster.
	Part            string        `json:"part,omitempty"`
	Nodes           int           `json:"nodes"`
	Joining         int           `json:"joining"` // how many nodes register at once
	RenewEvery      time.Duration `json:"renew_every_ns"`
	PostEvery       time.Duration `json:"post_every_ns"` // how often a node posts its status
	EventRate       float64       `json:"events_per_s"`
	PatchShare      float64       `json:"patch_share"` // of Event writes, once a node has Events to repeat
	FloodNamespaces int           `json:"namespaces"`
	QuietRate       float64       `json:"quiet_events_per_s"`
	// Impatient nodes send their next Event without waiting out a refusal's Retry-After, which client-go does.
	Impatient   bool `json:"impatient"`
	WatchEvents bool `json:"watch_events"`
	Tokens      bool `json:"tokens"` // in place of certificates
	// StreamingShare is that of the nodes whose watches begin with sendInitialEvents. The others list first.
	StreamingShare float64 `json:"streaming_share"`
	Pods           PodLoad `json:"pods"`

	// A kubelet has none of these.
	ReadLeases   bool `json:"read_leases"` // before each renewal
	JSON         bool `json:"json"`
	HTTP1        bool `json:"http1"`
	EventsAPI    bool `json:"events_api"`    // events.k8s.io/v1
	MessageBytes int  `json:"message_bytes"` // added to each Event's message
}

// A PodLoad says what nodes do about pods.
type PodLoad struct {
	PerNode        int           `json:"per_node"` // on average
	LongestBackoff time.Duration `json:"longest_backoff_ns"`
	ReadinessRate  float64       `json:"readiness_changes_per_s"` // of healthy pods
	AgentPath      string        `json:"agent_path"`              // what agents read, with its query
	AgentPause     time.Duration `json:"agent_pause_ns"`          // after each read
}

func (l Load) crewSize() int {
	if l.Pods.PerNode > 0 {
		return nodesWithPodsPerCrew
	}
	return nodesPerCrew
}

func (l Load) crewCount() int { return (l.Nodes + l.crewSize() - 1) / l.crewSize() }

// own returns a name that no other part's fleet uses.
func (l Load) own(name string) string { return strings.TrimPrefix(l.Part+"-"+name, "-") }

// crewsJoining is how many crews register at once. They share Joining.
func (l Load) crewsJoining() int {
	const leastOfACrew = 8
	return max(1, min(l.Joining/leastOfACrew, l.crewCount()))
}

// NodeName takes a number from 0 on.
func (l Load) NodeName(number int) string { return l.own("node-") + strconv.Itoa(number) }

// A Cluster is what the nodes join.
type Cluster struct {
	Admin           kubernetes.Interface
	APIServer       string // the administrator's
	LeaseStore      *clientv3.Client
	StorePrefix     string
	Fronts          []Front
	NodeCredentials func(node string) (files rest.TLSClientConfig, token string, err error)
}

// A Fleet is the nodes of one drill.
type Fleet struct {
	Load
	Cluster
	CrewCommand []string // runs ServeCrew
	ProbeCPUs   string   // for the first crew alone, as a list for taskset

	recorder     record.Recorder
	balancer     balancer
	crews        []*crewProcess
	marked       []atomic.Bool // by node: it is not ready, or may be
	stop         context.CancelFunc
	updating     sync.WaitGroup
	stopUpdating context.CancelFunc
}

// Join registers the nodes, which then renew their Leases and run the pods that they get, until Audit or Close.
// The caller must Close the fleet, also after an error.
func (f *Fleet) Join(ctx context.Context, progress io.Writer) error {
	ctx, f.stop = context.WithCancel(ctx)
	f.balancer.update(f.Fronts, 1)
	f.marked = make([]atomic.Bool, f.Nodes)
	for _, name := range f.Namespaces() {
		if _, err := f.Admin.CoreV1().Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{}); err != nil {
			return fmt.Errorf("create a namespace: %w", err)
		}
	}
	if err := f.grantRights(ctx); err != nil {
		return fmt.Errorf("give the nodes their rights: %w", err)
	}
	for range f.crewCount() {
		if err := f.startCrew(ctx); err != nil {
			return err
		}
	}
	if err := f.watchLeases(ctx); err != nil {
		return err
	}
	began := time.Now()
	identities, err := f.identifyAll(ctx)
	if err != nil {
		return fmt.Errorf("make the nodes' credentials: %w", err)
	}
	identified, times := time.Now(), make([]JoinTimes, len(f.crews))
	var joins errgroup.Group
	joins.SetLimit(f.crewsJoining())
	for i, crew := range f.crews {
		first := i * f.crewSize()
		orders := Orders{f.Load, f.Fronts, first, identities[first:min(first+f.crewSize(), f.Nodes)], crew.probes}
		joins.Go(func() error { return crew.call("Join", orders, &times[i]) })
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(progress, "Their credentials took %.1f s, and registering %.1f s. A node waited on average for %s.\n",
		identified.Sub(began).Seconds(), time.Since(identified).Seconds(), meanJoinTimes(times, f.Nodes))
	return f.watchAsAdmin(ctx)
}

// Begin starts the traffic of a calm cluster, which lasts until Audit.
func (f *Fleet) Begin(ctx context.Context) {
	f.inEachCrew(func(c *crewProcess) error { return c.call("Begin", struct{}{}, nil) })
	ctx, f.stopUpdating = context.WithCancel(ctx)
	f.updating.Go(func() { f.updateNodes(ctx) })
}

// RunAgents has an agent on each node read in a loop.
func (f *Fleet) RunAgents(o AgentOrders) {
	f.inEachCrew(func(c *crewProcess) error { return c.call("RunAgents", o, nil) })
}

// Backlog adds up that of all nodes.
func (f *Fleet) Backlog() (total Backlog) {
	var mu sync.Mutex
	f.inEachCrew(func(c *crewProcess) error {
		var b Backlog
		err := c.call("Backlog", struct{}{}, &b)
		mu.Lock()
		defer mu.Unlock()
		total.Add(b)
		return err
	})
	return total
}

// Flood has the nodes send the rollout's Events until then, and waits for their answers.
func (f *Fleet) Flood(until time.Time) {
	f.inEachCrew(func(c *crewProcess) error { return c.call("Flood", until, nil) })
}

// AwaitNotes returns once the next Take has all that the nodes have seen so far.
func (f *Fleet) AwaitNotes() {
	f.inEachCrew(func(c *crewProcess) error { return c.exchange(&f.recorder) })
}

// Take returns what was reported since the last call. It does not wait for nodes that are short of cores, so that a drill's seconds keep to the clock.
func (f *Fleet) Take() record.Sample {
	const patience = 300 * time.Millisecond
	f.exchangeWithin(patience)
	sample := f.recorder.Take()
	for name, tally := range sample.Flows {
		tally.LongestGap = 0 // Notes do not say when an answer came
		sample.Flows[name] = tally
	}
	return sample
}

// Close ends the nodes.
func (f *Fleet) Close() {
	f.stop()
	for _, c := range f.crews {
		_ = c.cmd.Wait() // it was killed
	}
	_ = f.LeaseStore.Close() // it only reads
}

// named returns a node's number and its crew, which is nil if the fleet has no such node.
func (f *Fleet) named(name string) (int, *crewProcess) {
	i, err := strconv.Atoi(strings.TrimPrefix(name, f.own("node-")))
	if err != nil || i < 0 || i >= f.Nodes {
		return 0, nil
	}
	return i, f.crews[i/f.crewSize()]
}

// call returns the context of one call. It outlasts ctx, so that a write's outcome is known when the drill ends.
func call(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), callLimit)
}

// Judge says what an error means for a write. Only a 429 promises that it was not applied.
func Judge(err error) (outcome record.Outcome, why string) {
	status, answered := errors.AsType[*apierrors.StatusError](err)
	switch {
	case err == nil:
		return record.Stored, ""
	case apierrors.IsTooManyRequests(err):
		return record.Refused, "429 TooManyRequests"
	case answered:
		return record.Unknown, fmt.Sprint(status.ErrStatus.Code, " ", status.ErrStatus.Reason)
	}
	for errors.Unwrap(err) != nil { // the wrappers name each object
		err = errors.Unwrap(err)
	}
	return record.Unknown, err.Error()
}

// annotatedNumber reads an annotation, or returns 0.
func annotatedNumber(object metav1.Object, key string) int64 {
	n, _ := strconv.ParseInt(object.GetAnnotations()[key], 10, 64)
	return n
}

// revision reads a resourceVersion, or returns 0.
func revision(object metav1.Object) int64 {
	n, _ := strconv.ParseInt(object.GetResourceVersion(), 10, 64)
	return n
}
