package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// repeating is how many of its latest Events a node repeats: those of a few pods that crash in a loop.
	repeating = 8
	// staleAfter is how long an Event may wait for its node's earlier ones before the node drops it.
	staleAfter = time.Second
	// clientRetries is how often client-go sends a call again that was answered with Retry-After.
	clientRetries = 10
)

// FloodNamespace takes a number below FloodNamespaces. The first has the pods that crash.
func (l Load) FloodNamespace(number int) string { return fmt.Sprint(l.own("rollout-"), number) }

// AppNamespaces returns those of the healthy pods.
func (l Load) AppNamespaces() (names []string) {
	const most = 4
	for i := range min(most, l.Pods.PerNode) {
		names = append(names, fmt.Sprint(l.own("apps-"), i))
	}
	return names
}

// Namespaces returns all that the fleet makes.
func (l Load) Namespaces() (names []string) {
	for i := range l.FloodNamespaces {
		names = append(names, l.FloodNamespace(i))
	}
	return append(append(names, l.AppNamespaces()...), l.QuietNamespace())
}

// QuietNamespace is that of a tenant who has no part in the trouble.
func (l Load) QuietNamespace() string { return l.own("quiet") }

// Flood has the nodes send the rollout's Events until then, and waits for their answers.
// The nodes' rates are uneven: the busiest tenth send a third of all.
func (c *Crew) Flood(until time.Time, _ *struct{}) error {
	ctx, cancel := context.WithDeadline(c.writes, until)
	defer cancel()
	weights, total := make([]float64, len(c.nodes)), 0.0
	for i := range weights {
		weights[i] = rand.ExpFloat64()
		total += weights[i]
	}
	var nodes sync.WaitGroup
	for i, n := range c.nodes {
		nodes.Go(func() {
			n.flood(ctx, c.FloodNamespace((c.First+i)%c.FloodNamespaces), c.EventRate*c.share()*weights[i]/total)
		})
	}
	nodes.Wait()
	return nil
}

// arrive calls send at random moments, at the given rate a second, until ctx ends. It also calls it for those that were overdue then.
func arrive(ctx context.Context, rate float64, send func(due time.Time)) {
	for due := time.Now(); ; {
		due = due.Add(time.Duration(min(rand.ExpFloat64()/rate, 1e6) * float64(time.Second)))
		if wait := time.Until(due); wait > 0 && !pause.For(ctx, wait) {
			return
		}
		send(due)
	}
}

// flood sends one Event at a time, as client-go's recorder does.
func (n *node) flood(ctx context.Context, namespace string, rate float64) {
	var recent []int // Events that exist, the latest last
	arrive(ctx, rate, func(due time.Time) {
		now := time.Now()
		n.notes.offer(record.Events, due)
		if now.Sub(due) > staleAfter || ctx.Err() != nil {
			n.notes.finish(record.Events, due, record.Unsent, "its node was still waiting for an earlier Event")
			return
		}
		var v version
		if len(recent) > 0 && rand.Float64() < n.load.PatchShare {
			v = n.ledger.repeat(recent[max(rand.IntN(len(recent)), rand.IntN(len(recent)))], now)
		} else {
			v = n.ledger.create(now)
		}
		err := n.sendMadeUpEvent(ctx, namespace, v, 0)
		outcome, why := Judge(err)
		n.ledger.answer(v, outcome)
		n.notes.finish(record.Events, now, outcome, why)
		if err == nil && v.count == 1 {
			recent = append(recent[max(0, len(recent)+1-repeating):], v.event)
		} else if err == nil {
			n.notes.count(Patches)
		}
		if seconds, asked := apierrors.SuggestsClientDelay(err); asked && !n.load.Impatient {
			pause.For(ctx, time.Duration(seconds)*time.Second)
		}
	})
}

// Patches counts the flood's stored writes that repeated an Event.
const Patches = "events stored by a patch"

// sendQuietEvents has nodes at random create Events of a sound namespace, on the connections that carry the flood.
func (c *Crew) sendQuietEvents(ctx context.Context) {
	arrive(ctx, c.QuietRate*c.share(), func(due time.Time) {
		c.notes.offer(record.Quiet, due)
		n := c.nodes[rand.IntN(len(c.nodes))]
		c.writing.Go(func() {
			v := n.ledger.create(due)
			outcome, why := Judge(n.sendMadeUpEvent(ctx, c.QuietNamespace(), v, clientRetries))
			n.ledger.answer(v, outcome)
			c.notes.finish(record.Quiet, due, outcome, why)
		})
	})
}
