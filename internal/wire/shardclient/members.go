package shardclient

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// followMembersLocked gives the Client a connection to each of the shard's present members that it needs, and to no other. The Client must be awake.
func (c *Client) followMembersLocked(now time.Duration) {
	members := c.options.Shard.Members()
	if c.refocusLocked(members, now); c.focus.on != nil {
		members = c.focus.members()
	}
	if slices.EqualFunc(c.replicas, members, func(r *replica, m *topology.Replica) bool { return r.member == m }) {
		return
	}
	before := c.replicas
	c.replicas = make([]*replica, len(members))
	for i, m := range members {
		if j := slices.IndexFunc(before, func(r *replica) bool { return r.member == m }); j >= 0 {
			c.replicas[i] = before[j]
		} else {
			c.replicas[i] = &replica{id: m.RaftID, member: m, dialedAt: now}
			c.connect(c.replicas[i])
		}
	}
	for _, r := range before {
		if !slices.Contains(c.replicas, r) {
			r.hangUp()
		}
	}
}

// connect keeps a connection to a replica until it leaves the shard, or the Client rests. Only the housekeeper's goroutine calls it.
func (c *Client) connect(r *replica) {
	var ctx context.Context
	ctx, r.hangUp = context.WithCancel(*c.rest.awake.Load())
	r.wanted.Store(&ctx)
	refused := func(err error) {
		c.options.Log.Error("cannot connect to a replica", "replica", r.member.ID, "error", err)
		c.tenure().Refused(err)
		if !c.options.Keyless && strings.Contains(err.Error(), shardapi.ErrOldLayout.Error()) {
			c.tenure().Outdate()
		}
	}
	c.links.Go(func() {
		hello := func() link.Hello { return c.hello(r, link.Writes) }
		link.Maintain(ctx, r.member, c.options.Trust.ClientTLSTo(c.options.Cluster.PassesFor(r.member)), hello, refused, func(conn *link.Conn) {
			defer c.options.Trust.HoldDialed(conn.TLS, conn.Close)()
			c.listen(r, conn)
		})
	})
}
