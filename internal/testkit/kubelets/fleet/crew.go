package fleet

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/klog/v2"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A Crew is the nodes of one process. A Fleet calls its methods, by net/rpc over that process's standard input and output.
//
// Real nodes share no heap. In one process for all, a collection would make thousands late together, and so would the page faults of doing without.
type Crew struct {
	Orders
	notes    notebook
	nodes    []*node
	balancer balancer

	// Each of these ends before the one before it. Changes are what nodes do of their own accord.
	watches, writes, changes context.Context
	stopWriting, stopChanges context.CancelFunc
	writing                  sync.WaitGroup
}

// ServeCrew plays a crew until its fleet hangs up.
func ServeCrew(ctx context.Context, in io.Reader, out io.WriteCloser) error {
	// client-go would log each failure of thousands of watches, and slow them all down to one a millisecond.
	klog.SetSlogLogger(slog.New(slog.DiscardHandler))
	utilruntime.ErrorHandlers = nil
	c, server := &Crew{watches: ctx}, rpc.NewServer()
	c.writes, c.stopWriting = context.WithCancel(ctx)
	c.changes, c.stopChanges = context.WithCancel(c.writes)
	if err := server.Register(c); err != nil {
		return err
	}
	server.ServeConn(pipes{in, out})
	return nil
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// Orders say which nodes a crew plays.
type Orders struct {
	Load       // of the whole fleet
	Fronts     []Front
	First      int // the number of its first node
	Identities []Identity
	Probes     bool // the crew has cores of its own
}

// share is the crew's part of the fleet's rates.
func (o *Orders) share() float64 { return float64(len(o.Identities)) / float64(o.Nodes) }

// Join registers the nodes, which then renew their Leases.
func (c *Crew) Join(o Orders, times *JoinTimes) error {
	c.Orders, c.nodes = o, make([]*node, len(o.Identities))
	c.balancer.update(o.Fronts, o.crewCount())
	renewEvery := c.RenewEvery
	if o.Probes {
		renewEvery /= time.Duration(nodesPerCrew / o.crewSize()) // so that fewer probes give as many times
	}
	if o.Pods.PerNode == 0 {
		prepareHeap(leastHeapBytes + len(c.nodes)*heapBytesEach)
	}
	clock := &joinClock{times: JoinTimes{}}
	group, joins := errgroup.WithContext(c.watches)
	group.SetLimit(o.Joining / o.crewsJoining())
	for i, identity := range o.Identities {
		group.Go(func() error {
			n, err := c.newNode(o.First+i, identity)
			if err != nil {
				return err
			}
			c.nodes[i] = n
			lap := clock.start()
			if err := n.register(joins); err != nil {
				return fmt.Errorf("register %s: %w", n.name, err)
			}
			lap("its Node and Lease")
			c.writing.Go(func() { n.heartbeat.run(c.writes, renewEvery) })
			if err := c.startPrograms(joins, n, lap); err != nil {
				return fmt.Errorf("start %s: %w", n.name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	*times = clock.times
	c.writing.Go(func() { c.objectToMarks(c.writes) })
	return nil
}

// Begin starts the nodes' statuses, their pods' changes of readiness and the quiet namespace's Events.
func (c *Crew) Begin(struct{}, *struct{}) error {
	if c.Probes && c.Pods.PerNode > 0 {
		prepareHeap(leastHeapBytes + roomToGrow*liveBytes())
	}
	c.writing.Go(func() { c.postStatuses(c.changes) })
	c.writing.Go(func() { c.changeReadiness(c.changes) })
	c.writing.Go(func() { c.sendQuietEvents(c.changes) })
	return nil
}

// StopChanges ends what Begin has started. The nodes still renew their Leases, and send what they owe.
func (c *Crew) StopChanges(struct{}, *struct{}) error {
	c.stopChanges()
	return nil
}

// A Backlog counts what nodes have not caught up with.
type Backlog struct {
	Watches       int64 `json:"watches"` // that they need
	ClosedWatches int64 `json:"closed_watches"`
	// These have waited for longer than overdueAfter.
	Statuses int64 `json:"overdue_statuses"`
	Events   int64 `json:"overdue_events"`
}

const overdueAfter = 2 * time.Second

// Cleared reports whether the nodes have caught up.
func (b Backlog) Cleared() bool { return b.ClosedWatches+b.Statuses+b.Events == 0 }

// Add takes the backlog of other nodes.
func (b *Backlog) Add(o Backlog) {
	*b = Backlog{b.Watches + o.Watches, b.ClosedWatches + o.ClosedWatches, b.Statuses + o.Statuses, b.Events + o.Events}
}

// Backlog must follow Join.
func (c *Crew) Backlog(_ struct{}, b *Backlog) error {
	since := time.Now().Add(-overdueAfter)
	for _, n := range c.nodes {
		b.Add(Backlog{Statuses: n.kubelet.statuses.overdue(since), Events: n.kubelet.events.overdue(since)})
		for _, i := range n.informers.running() {
			b.Watches++
			if !i.closedSince().IsZero() {
				b.ClosedWatches++
			}
		}
	}
	return nil
}

// StopWriting returns once every write has been answered. Flood must have returned.
func (c *Crew) StopWriting(struct{}, *struct{}) error {
	c.stopWriting()
	c.writing.Wait()
	return nil
}

// News is what the administrator has seen of a crew's nodes.
type News struct {
	Events                   []Sighting
	Renewals, StoredRenewals []Sighting // at an apiserver and at the store. Their Number is a revision
	Marks                    []Sighting // of Nodes, which were acknowledged
	Fronts                   []Front    // or nil
}

// A Sighting is one version of a node's object.
type Sighting struct {
	Node   int
	Number int64
	Count  int32
	Quiet  bool
	Listed bool  // a renewal was, and no watch brought it
	At     int64 // in Unix nanoseconds: when an Event was seen, or what a listed Lease says
}

func (s Sighting) version() version { return version{int(s.Number), s.Count} }

// Exchange takes the news from the administrator's watches, and gives the notes since the last call.
func (c *Crew) Exchange(news News, notes *Notes) error {
	if news.Fronts != nil {
		c.balancer.update(news.Fronts, c.crewCount())
	}
	for _, s := range news.Events {
		flow := record.Events
		if s.Quiet {
			flow = record.Quiet
		}
		c.notes.deliver(flow, time.Unix(0, s.At).Sub(c.nodes[s.Node-c.First].ledger.deliver(s.version())))
	}
	for _, s := range news.Renewals {
		if n := c.nodes[s.Node-c.First]; !n.heartbeat.atAPIServer.add(s) {
			c.notes.wrong("the apiserver gave revision %d of the Lease %s twice, or after a later one", s.Number, n.name)
		}
	}
	for _, s := range news.StoredRenewals {
		if n := c.nodes[s.Node-c.First]; !n.heartbeat.atStore.add(s) {
			c.notes.wrong("the store gave revision %d of the Lease %s twice, or after a later one", s.Number, n.name)
		}
	}
	for _, s := range news.Marks {
		c.nodes[s.Node-c.First].markStored.Store(s.Number)
	}
	*notes = c.notes.take()
	return nil
}

// Owed counts the acknowledged writes that watches have not brought.
type Owed struct{ ByAPIServers, ByStore int64 }

func (o Owed) all() int64 { return o.ByAPIServers + o.ByStore }

// Undelivered must follow StopWriting.
func (c *Crew) Undelivered(_ struct{}, owed *Owed) error {
	for _, n := range c.nodes {
		if c.WatchEvents {
			owed.ByAPIServers += n.ledger.undelivered()
		}
		owed.ByAPIServers += n.heartbeat.atAPIServer.lacks(n.heartbeat.acknowledged)
		owed.ByStore += n.heartbeat.atStore.lacks(n.heartbeat.acknowledged)
		if n.markSeen.Load() < n.markStored.Load() {
			owed.ByAPIServers++
		}
	}
	return nil
}

// AuditLeases takes a list that began after StopWriting.
func (c *Crew) AuditLeases(list []Sighting, _ *struct{}) error {
	listed := map[int]time.Time{}
	for _, s := range list {
		listed[s.Node-c.First] = time.Unix(0, s.At)
	}
	for i, n := range c.nodes {
		n.heartbeat.check(listed[i])
	}
	return nil
}

// AuditEvents takes a list that began after StopWriting.
func (c *Crew) AuditEvents(list []Sighting, _ *struct{}) error {
	listed := make([]map[int]int32, len(c.nodes))
	for i := range listed {
		listed[i] = map[int]int32{}
	}
	for _, s := range list {
		listed[s.Node-c.First][int(s.Number)] = s.Count
	}
	for i, n := range c.nodes {
		n.ledger.audit(listed[i])
	}
	return nil
}
