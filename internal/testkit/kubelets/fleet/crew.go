package fleet

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A Crew is the nodes of one process. A Fleet calls its methods, by net/rpc over that process's standard input and output.
//
// Real nodes share no heap. In one process for all, a collection would make thousands late together, and so would the page faults of doing without.
type Crew struct {
	Orders
	notes notebook
	nodes []*node

	watches, writes context.Context
	stopWriting     context.CancelFunc
	writing         sync.WaitGroup
}

// ServeCrew plays a crew until its fleet hangs up.
func ServeCrew(ctx context.Context, in io.Reader, out io.WriteCloser) error {
	c, server := &Crew{watches: ctx}, rpc.NewServer()
	c.writes, c.stopWriting = context.WithCancel(ctx)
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
	Fronts     []string
	First      int // the number of its first node
	Identities []Identity
}

// An Identity has a node's certificate or its token.
type Identity struct {
	TLS   rest.TLSClientConfig
	Token string
}

// share is the crew's part of the fleet's rates.
func (o *Orders) share() float64 { return float64(len(o.Identities)) / float64(o.Nodes) }

// Join registers the nodes, which then renew their Leases.
func (c *Crew) Join(o Orders, _ *struct{}) error {
	c.Orders, c.nodes = o, make([]*node, len(o.Identities))
	prepareHeap(len(c.nodes))
	group, joins := errgroup.WithContext(c.watches)
	group.SetLimit(o.Joining / o.crewsJoining())
	for i, identity := range o.Identities {
		group.Go(func() error {
			n, err := c.connect(o.NodeName(o.First+i), identity)
			if err != nil {
				return err
			}
			c.nodes[i] = n
			if err := n.register(joins); err != nil {
				return fmt.Errorf("register %s: %w", n.name, err)
			}
			c.writing.Go(func() { n.heartbeat.run(c.writes, c.RenewEvery) })
			return keepWatching(c.watches, c.notes.count, n.watches()...)
		})
	}
	return group.Wait()
}

// Begin starts the nodes' statuses and the quiet namespace's Events.
func (c *Crew) Begin(struct{}, *struct{}) error {
	c.writing.Go(func() { c.postStatuses(c.writes) })
	c.writing.Go(func() { c.sendQuietEvents(c.writes) })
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
