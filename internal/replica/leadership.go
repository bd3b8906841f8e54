package replica

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/cpuload"
)

// placement tells the leadership policy what the cluster file implies.
func (p *process) placement() (placement consensus.Placement) {
	var better []*topology.Replica
	better, placement.InTheWay = p.Cluster.Latest().BetterLeaders(cmp.Or(p.group().Member(p.self.RaftID), p.self))
	for _, r := range better {
		placement.Better = append(placement.Better, r.RaftID)
	}
	return placement
}

// slownessLocked is unknown while the group is idle, since measuring would wake the process.
func (c *core) slownessLocked(n *consensus.Node) consensus.Slowness {
	if n.Idle() {
		return 0
	}
	return slownessOf(cpuload.RoomNow(), c.self.Shard.Class.Policy().Protected, c.self.Shard.Whole != nil)
}

// slownessOf leaves other processes out for a protected shard, which has the first call on its machine's cores.
func slownessOf(room cpuload.Room, protected, stripe bool) consensus.Slowness {
	// A leader leaves a taken machine, but not for a busy one.
	const taken, busy = 50, consensus.SlowMachine - 2
	if stripe {
		// Its peers' machines lead other stripes, so it would get only half of one. That pays only if over half of this one is withheld.
		room.Withheld /= 2
	}
	withheld := max(consensus.Slowness(100*room.Withheld), 1)
	switch {
	case !room.Known:
		return 0
	case room.Taken && !protected:
		return max(withheld, taken)
	case room.Busy && !protected:
		return max(withheld, busy)
	}
	return withheld
}

// sick returns, on a leader, what is slow on each replica that does not keep up.
func (p *process) sick() map[string]string {
	c, found := p.core.Load(), map[string]string{}
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range p.group().Replicas {
		if illness := c.node.IllnessOf(r.RaftID); illness != "" {
			found[r.ID] = string(illness)
		}
	}
	return found
}

// A sicknessCollector names each peer's machine as it is when scraped, since replicas move.
type sicknessCollector struct {
	*process
	gauge *prometheus.Desc
}

func (p *process) sicknessCollector() prometheus.Collector {
	return sicknessCollector{p, prometheus.NewDesc("finds_sick",
		"1 if this replica leads, and finds the peer much slower than the others.", []string{"peer", "peer_machine"}, nil)}
}

func (c sicknessCollector) Describe(to chan<- *prometheus.Desc) { to <- c.gauge }

func (c sicknessCollector) Collect(to chan<- prometheus.Metric) {
	sick := c.sick()
	for _, r := range c.group().Replicas {
		value := 0.0
		if sick[r.ID] != "" {
			value = 1
		}
		to <- prometheus.MustNewConstMetric(c.gauge, prometheus.GaugeValue, value, r.ID, r.Machine.Name)
	}
}
