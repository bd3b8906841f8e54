package replica

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// placement tells the leadership policy what the cluster file implies.
func (p *process) placement() (placement consensus.Placement) {
	var better []*topology.Replica
	better, placement.InTheWay = p.Cluster.BetterLeaders(p.self)
	for _, r := range better {
		placement.Better = append(placement.Better, r.RaftID)
	}
	return placement
}

// hearUnreached passes on which replicas a router cannot reach, or answers its roll call.
func (c *core) hearUnreached(from *router, payload []byte) error {
	replicas, err := shardapi.ParseUnreached(payload)
	if err != nil {
		return err
	}
	c.drive(func(n *consensus.Node) {
		if replicas == shardapi.RollCall {
			from.conn.Send(shardapi.FramePresent, shardapi.Present{Slack: time.Duration(n.Status().SlackTicks) * tickEvery}.Append)
		} else {
			n.Unreached(consensus.Set(replicas))
		}
	})
	return nil
}

// sick returns, on a leader, what is slow on each replica that does not keep up.
func (p *process) sick() map[string]string {
	c, found := p.core.Load(), map[string]string{}
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range p.self.Shard.Replicas {
		if illness := c.node.IllnessOf(r.RaftID); illness != "" {
			found[r.ID] = string(illness)
		}
	}
	return found
}

func (p *process) registerSickness(factory promauto.Factory) {
	for _, r := range p.self.Shard.Replicas {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "finds_sick", Help: "1 if this replica leads, and finds the peer much slower than the others.",
			ConstLabels: prometheus.Labels{"peer": r.ID, "peer_machine": r.Machine.Name},
		}, func() float64 {
			if p.sick()[r.ID] != "" {
				return 1
			}
			return 0
		})
	}
}
