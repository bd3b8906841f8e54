// Package fleet plays kubelets with client-go, and checks every answer that they get.
//
// Each node has a certificate, one HTTP/2 connection, watches of its Node and its pods, a Lease, and Events.
// The nodes are divided among processes, a Crew in each. In the Fleet's own process an administrator watches
// the Leases, Events and Nodes straight at an apiserver, and lists them at the end. It also watches the Leases at the store.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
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
	callLimit    = 10 * time.Second
	nodesPerCrew = 250
)

// Load says what the nodes send.
type Load struct {
	// Part begins the names of the nodes and namespaces, if several fleets share a cluster.
	Part       string        `json:"part,omitempty"`
	Nodes      int           `json:"nodes"`
	Joining    int           `json:"joining"` // how many nodes register at once
	RenewEvery time.Duration `json:"renew_every_ns"`
	PostEvery  time.Duration `json:"post_every_ns"` // how often a node posts its status
	EventRate  float64       `json:"events_per_s"`
	PatchShare float64       `json:"patch_share"` // of Event writes, once a node has Events to repeat
	Namespaces int           `json:"namespaces"`  // that flood
	QuietRate  float64       `json:"quiet_events_per_s"`
	// Impatient nodes send their next Event without waiting out a refusal's Retry-After, which client-go does.
	Impatient   bool `json:"impatient"`
	WatchEvents bool `json:"watch_events"`
	Tokens      bool `json:"tokens"` // in place of certificates

	// A kubelet has none of these.
	ReadLeases   bool `json:"read_leases"` // before each renewal
	JSON         bool `json:"json"`
	HTTP1        bool `json:"http1"`
	EventsAPI    bool `json:"events_api"`    // events.k8s.io/v1
	MessageBytes int  `json:"message_bytes"` // added to each Event's message
}

// own returns a name that no other part's fleet uses.
func (l Load) own(name string) string { return strings.TrimPrefix(l.Part+"-"+name, "-") }

// crewsJoining is how many crews register at once. They share Joining.
func (l Load) crewsJoining() int {
	const leastOfACrew = 8
	return max(1, min(l.Joining/leastOfACrew, (l.Nodes+nodesPerCrew-1)/nodesPerCrew))
}

// NodeName takes a number from 0 on.
func (l Load) NodeName(number int) string { return l.own("node-") + strconv.Itoa(number) }

// A Cluster is what the nodes join.
type Cluster struct {
	Admin           kubernetes.Interface
	APIServer       string // the administrator's
	LeaseStore      *clientv3.Client
	StorePrefix     string
	Fronts          []string // addresses, over which the nodes spread as behind a load balancer
	NodeCredentials func(node string) (files rest.TLSClientConfig, token string, err error)
}

// A Fleet is the nodes of one drill.
type Fleet struct {
	Load
	Cluster
	CrewCommand []string // runs ServeCrew
	ProbeCPUs   string   // for the first crew alone, as a list for taskset

	recorder     record.Recorder
	crews        []*crewProcess
	marked       []atomic.Bool // by node: it is not ready, or may be
	stop         context.CancelFunc
	updating     sync.WaitGroup
	stopUpdating context.CancelFunc
}

// Join registers the nodes, which then renew their Leases and send a few Events until Audit or Close.
// The caller must Close the fleet, also after an error.
func (f *Fleet) Join(ctx context.Context) error {
	ctx, f.stop = context.WithCancel(ctx)
	f.marked = make([]atomic.Bool, f.Nodes)
	for _, name := range f.namespaces() {
		if _, err := f.Admin.CoreV1().Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{}); err != nil {
			return fmt.Errorf("create a namespace: %w", err)
		}
	}
	if err := f.grantEventsAPI(ctx); err != nil {
		return fmt.Errorf("let nodes write to events.k8s.io: %w", err)
	}
	for first := 0; first < f.Nodes; first += nodesPerCrew {
		if err := f.startCrew(ctx); err != nil {
			return err
		}
	}
	if err := f.watchLeases(ctx); err != nil {
		return err
	}
	var joins errgroup.Group
	joins.SetLimit(f.crewsJoining())
	for i, crew := range f.crews {
		joins.Go(func() error { return f.order(crew, i*nodesPerCrew) })
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	if err := f.watchAsAdmin(ctx); err != nil {
		return err
	}
	f.inEachCrew(func(c *crewProcess) error { return c.call("Begin", struct{}{}, nil) })
	ctx, f.stopUpdating = context.WithCancel(ctx)
	f.updating.Go(func() { f.updateNodes(ctx) })
	return nil
}

// grantEventsAPI gives nodes a right that Kubernetes does not, if the load needs it.
func (f *Fleet) grantEventsAPI(ctx context.Context) error {
	if !f.EventsAPI {
		return nil
	}
	name := metav1.ObjectMeta{Name: "drill-events"}
	_, roleErr := f.Admin.RbacV1().ClusterRoles().Create(ctx, &rbacv1.ClusterRole{
		ObjectMeta: name, Rules: []rbacv1.PolicyRule{{APIGroups: []string{"events.k8s.io"}, Resources: []string{"events"}, Verbs: []string{"create", "patch"}}},
	}, metav1.CreateOptions{})
	_, err := f.Admin.RbacV1().ClusterRoleBindings().Create(ctx, &rbacv1.ClusterRoleBinding{
		ObjectMeta: name, RoleRef: rbacv1.RoleRef{Kind: "ClusterRole", Name: name.Name}, Subjects: []rbacv1.Subject{{Kind: rbacv1.GroupKind, Name: "system:nodes"}},
	}, metav1.CreateOptions{})
	return errors.Join(roleErr, err)
}

// order has a crew's nodes join.
func (f *Fleet) order(crew *crewProcess, first int) (err error) {
	o := Orders{f.Load, f.Fronts, first, make([]Identity, min(nodesPerCrew, f.Nodes-first))}
	for i := range o.Identities {
		if o.Identities[i].TLS, o.Identities[i].Token, err = f.NodeCredentials(f.NodeName(first + i)); err != nil {
			return err
		}
	}
	return crew.call("Join", o, nil)
}

// Flood has the nodes send the rollout's Events until then, and waits for their answers.
func (f *Fleet) Flood(until time.Time) {
	f.inEachCrew(func(c *crewProcess) error { return c.call("Flood", until, nil) })
}

// Take returns all that was seen since the last call.
func (f *Fleet) Take() record.Sample {
	f.inEachCrew(func(c *crewProcess) error { return c.exchange(&f.recorder) })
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
	return i, f.crews[i/nodesPerCrew]
}

// call returns the context of one call. It outlasts ctx, so that a write's outcome is known when the drill ends.
func call(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), callLimit)
}

// judge says what an error means for a write. Only a 429 promises that it was not applied.
func judge(err error) (outcome record.Outcome, why string) {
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

// revision reads a resourceVersion, or returns 0.
func revision(object metav1.Object) int64 {
	n, _ := strconv.ParseInt(object.GetResourceVersion(), 10, 64)
	return n
}
