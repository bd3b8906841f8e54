// Package fleet plays kubelets with client-go, and checks every answer that they get.
//
// Each node has a certificate, one HTTP/2 connection, watches of its Node and its pods, a Lease, and Events.
// An administrator watches the Leases, Events and Nodes straight at an apiserver, and lists them at the end.
package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// NodeUpdates is the flow of an administrator's changes to Nodes, which their kubelets must see.
const NodeUpdates = "node updates"

const (
	// callLimit is how long a node waits for an answer. It is a kubelet's limit for a renewal.
	callLimit = 10 * time.Second
	// joining is how many nodes register at once.
	joining    = 64
	nodePrefix = "node-"
)

// Load says what the nodes send.
type Load struct {
	Nodes      int           `json:"nodes"`
	RenewEvery time.Duration `json:"renew_every_ns"`
	EventRate  float64       `json:"events_per_s"`
	PatchShare float64       `json:"patch_share"` // of Event writes, once a node has Events to repeat
	Namespaces int           `json:"namespaces"`  // that flood
	QuietRate  float64       `json:"quiet_events_per_s"`
	// Impatient nodes send their next Event without waiting out a refusal's Retry-After, which client-go does.
	Impatient   bool `json:"impatient"`
	WatchEvents bool `json:"watch_events"`
}

// A Cluster is what the nodes join.
type Cluster struct {
	Admin   kubernetes.Interface
	Fronts  []string // addresses, over which the nodes spread as behind a load balancer
	NodeTLS func(node string) (*tls.Config, error)
}

// A Fleet is the nodes of one drill.
type Fleet struct {
	Load
	Cluster
	Recorder record.Recorder

	nodes        []*node
	watching     sync.WaitGroup
	stopWatching context.CancelFunc
	writing      sync.WaitGroup
	stopWriting  context.CancelFunc
}

// Join registers the nodes, which then renew their Leases and send a few Events until Audit or Close.
// The caller must Close the fleet, also after an error.
func (f *Fleet) Join(ctx context.Context) error {
	watches, stopWatching := context.WithCancel(ctx)
	writes, stopWriting := context.WithCancel(watches)
	f.stopWatching, f.stopWriting = stopWatching, stopWriting
	for _, name := range f.namespaces() {
		if _, err := f.Admin.CoreV1().Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{}); err != nil {
			return fmt.Errorf("create a namespace: %w", err)
		}
	}
	f.nodes = make([]*node, f.Nodes)
	group, joins := errgroup.WithContext(ctx)
	group.SetLimit(joining)
	for i := 0; i < f.Nodes && joins.Err() == nil; i++ {
		group.Go(func() error {
			n, err := connect(fmt.Sprint(nodePrefix, i), f.Cluster, &f.Recorder)
			if err != nil {
				return err
			}
			f.nodes[i] = n
			if err := n.register(joins); err != nil {
				return fmt.Errorf("register %s: %w", n.name, err)
			}
			f.writing.Go(func() { n.heartbeat.run(writes, f.RenewEvery) })
			return f.watch(watches, n.watches()...)
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if err := f.watchAsAdmin(watches); err != nil {
		return err
	}
	f.writing.Go(func() { f.sendQuietEvents(writes) })
	f.writing.Go(func() { f.updateNodes(writes) })
	return nil
}

// watch opens the watches, and keeps them open in the background.
func (f *Fleet) watch(ctx context.Context, watches ...*watcher) error {
	for _, w := range watches {
		if err := w.open(ctx); err != nil {
			return fmt.Errorf("open a watch: %w", err)
		}
		f.watching.Go(func() { w.follow(ctx, &f.Recorder) })
	}
	return nil
}

// Close ends the nodes' calls and connections.
func (f *Fleet) Close() {
	f.stopWatching()
	f.writing.Wait()
	f.watching.Wait()
	for _, n := range f.nodes {
		if n != nil {
			n.transport.CloseIdleConnections()
		}
	}
}

// named returns nil if the fleet has no such node.
func (f *Fleet) named(name string) *node {
	i, err := strconv.Atoi(strings.TrimPrefix(name, nodePrefix))
	if err != nil || i < 0 || i >= len(f.nodes) {
		return nil
	}
	return f.nodes[i]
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
