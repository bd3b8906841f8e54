package shardclient

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

const (
	// Dialing costs more than many seconds of beacons do, and an overloaded leader gives cause for doubt again and again.
	focusAfter, refocusAfter = 3 * time.Second, 30 * time.Second
	// Even an idle leader's beacons come more often than this.
	focusedSilence = 600 * time.Millisecond
)

// A focus has a Client hang up on a group's followers while all is well, so that it pays for one connection and one
// replica's beacons. At any doubt of the leader it dials them again, which takes far less time than an election.
type focus struct {
	wanted  bool
	on      *replica // the leader, or nil while the Client is connected to all
	doubtAt time.Duration
	wait    time.Duration // from then, if that is longer than focusAfter
}

func (f *focus) lost(r *routes) bool { return f.on != nil && f.on != r.leader }

// refocusLocked keeps all connections while any replica is out of reach, since the others must go on hearing of that.
func (c *Client) refocusLocked(members []*topology.Replica, now time.Duration) {
	f, routes := &c.focus, c.routes.Load()
	if !f.wanted {
		return
	}
	doubted := func(r *replica) bool {
		return r.contact.conn == nil || now > min(c.lookout.dueAt(r), r.contact.heardAt+focusedSilence)
	}
	if routes.leader == nil || !routes.news.Healthy || !slices.Contains(members, routes.leader.member) || slices.ContainsFunc(c.replicas, doubted) {
		f.on, f.doubtAt = nil, now
	} else if now-f.doubtAt >= max(f.wait, focusAfter) {
		f.on, f.wait = routes.leader, refocusAfter
	}
}
