package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// postStatuses has nodes at random patch their Node's status. A gateway forwards those, beside the flood.
func (c *Crew) postStatuses(ctx context.Context) {
	arrive(ctx, float64(len(c.nodes))/c.PostEvery.Seconds(), func(due time.Time) {
		c.beginPost(ctx, c.nodes[rand.IntN(len(c.nodes))], due)
	})
}

// objectToMarks has each node that is marked as not ready say that it is ready, as often as a kubelet does.
func (c *Crew) objectToMarks(ctx context.Context) {
	for pause.For(ctx, repairEvery) {
		for _, n := range c.nodes {
			if n.notReady.Load() {
				c.beginPost(ctx, n, time.Now())
			}
		}
	}
}

func (c *Crew) beginPost(ctx context.Context, n *node, due time.Time) {
	c.notes.offer(record.NodeStatus, due)
	c.writing.Go(func() {
		outcome, why := Judge(n.postStatus(ctx, due))
		c.notes.finish(record.NodeStatus, due, outcome, why)
	})
}

func (n *node) postStatus(ctx context.Context, at time.Time) error {
	ctx, cancel := call(ctx)
	defer cancel()
	stored, err := n.core.Nodes().PatchStatus(ctx, n.name, fmt.Appendf(nil,
		`{"status":{"$setElementOrder/conditions":[{"type":"Ready"}],"conditions":[{"lastHeartbeatTime":%q,"status":"True","type":"Ready"}]}}`, at.UTC().Format(time.RFC3339)))
	if err == nil && (stored.Name != n.name || len(stored.Status.Conditions) == 0 || stored.Status.Conditions[0].LastHeartbeatTime.Unix() != at.Unix()) {
		n.notes.wrong("the status that %s posted at %v was answered with %v", n.name, at, stored)
	}
	return err
}
