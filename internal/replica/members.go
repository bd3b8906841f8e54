package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
)

const maxStepBytes = 4 << 10

// group returns the replica's Raft group as the newest cluster file has it.
func (p *process) group() *topology.Shard {
	return cmp.Or(p.Cluster.Latest().Shard(p.self.Shard.Name), p.self.Shard)
}

// A peerKeeper keeps a core's peers the same as its Node's, and the Node in step with the cluster file. The core's lock guards it.
type peerKeeper struct {
	file  *topology.Cluster // the last that the Node was told of
	edits int               // the Node's PeerEdits when the peers were last made
}

func (k *peerKeeper) keepUp(c *core) {
	if latest := c.Cluster.Latest(); latest != k.file {
		k.file = latest
		c.node.List(c.group().Listed(), c.placement())
	}
	edits := c.node.PeerEdits()
	if edits == k.edits {
		return
	}
	k.edits = edits
	members := c.node.Peers()
	for id, p := range c.peers {
		if !slices.ContainsFunc(members, func(m roster.Member) bool { return m.ID == id && m.Address == p.Address }) {
			p.part()
			delete(c.peers, id)
		}
	}
	for _, m := range members {
		if c.peers[m.ID] != nil {
			continue
		}
		shard := c.self.Shard
		p := &peer{Replica: &topology.Replica{ID: shard.ReplicaID(m.ID), RaftID: m.ID, Shard: shard, Machine: &topology.Machine{Name: m.Machine}, Address: m.Address}}
		p.ctx, p.part = context.WithCancel(c.ctx)
		c.peers[m.ID] = p
		c.spawnLocked(func() { c.keepConnected(p) })
	}
}

// serveMembers answers a leader's roster.Report, which is as current as a linearizable read.
func serveMembers(c *core, w http.ResponseWriter, r *http.Request) (err error) {
	if r.FormValue("shard") != c.self.Shard.Name {
		return fmt.Errorf("this is replica %s", c.self.ID)
	}
	current, present := make(chan bool, 1), make(chan consensus.Set, 1)
	c.drive(func(n *consensus.Node) {
		n.Read(func(ok bool) { current <- ok })
		n.CallRoll(func(members consensus.Set) { present <- members })
	})
	select {
	case ok := <-current:
		if !ok {
			return consensus.ErrNotServing
		}
	case <-r.Context().Done():
		return r.Context().Err()
	}
	var report roster.Report
	select {
	case members := <-present:
		c.drive(func(n *consensus.Node) { report, err = n.Members(members) })
	case <-r.Context().Done():
		err = r.Context().Err()
	}
	if err != nil {
		return err
	}
	for _, id := range report.In(roster.Voter) {
		if report.Health[id] == roster.Well && c.store.Load().Stats().Dispute.Suspends(id) {
			report.Health[id] = roster.Behind // so that no sound voter is given up for it
		}
	}
	return json.NewEncoder(w).Encode(report)
}

// changeMembers has a leader begin the roster.Step in the request.
func changeMembers(c *core, r *http.Request) error {
	var step roster.Step
	err := json.NewDecoder(io.LimitReader(r.Body, maxStepBytes)).Decode(&step)
	if err == nil {
		c.drive(func(n *consensus.Node) { err = n.ChangeMembers(step) })
	}
	return err
}
