package shardclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

const (
	// Dialing costs more than many seconds of beacons do, and an overloaded leader gives cause for doubt again and again.
	focusAfter, refocusAfter = 3 * time.Second, 30 * time.Second
	// Even an idle leader's beacons come more often than this.
	focusedSilence = 600 * time.Millisecond
	// After a helper has failed a read, the leader takes them for this long.
	unhelpedFor = 500 * time.Millisecond
)

// A focus has a Client hang up on a group's followers while all is well, so that it pays for one connection and one
// replica's beacons. At any doubt of the leader it dials them again, which takes far less time than an election.
//
// Where leaders are on only some of the machines, it keeps one follower too, as a helper for gets and changes.
type focus struct {
	wanted  bool
	on      *replica // the leader, or nil while the Client is connected to all
	doubtAt time.Duration
	wait    time.Duration // from then, if that is longer than focusAfter

	helped        bool
	helper        *replica // or nil
	seat          int      // spreads routers over the followers
	unhelpedUntil time.Duration
}

func newFocus(o Options) focus {
	return focus{wanted: o.Reports || o.Shard.Wide(), helped: o.Shard.Wide() && !o.Shard.LeadersOnly(), seat: cmp.Or(o.Seat, rand.N(1<<16)) + o.Shard.Stripe}
}

// chooseHelper returns the one follower to use, or none.
func (f *focus) chooseHelper(r *routes, now time.Duration) []*replica {
	fit := slices.DeleteFunc(r.followers, func(o *replica) bool { return r.leader == nil || o.contact.beacon.Term != r.leader.contact.beacon.Term })
	if !f.helped || len(fit) == 0 || now < f.unhelpedUntil {
		f.helper = nil
		return nil
	}
	if f.on == nil || !slices.Contains(fit, f.helper) { // or every router would keep the follower that was ready first
		f.helper = fit[f.seat%len(fit)]
	}
	return []*replica{f.helper}
}

// dismissHelper takes the news that a replica has sent a read elsewhere, which it got under some routes.
func (c *Client) dismissHelper(r *replica, under *routes) {
	c.update(func(now time.Duration) {
		if f := &c.focus; r == f.helper && c.routes.Load().replaced == under.replaced {
			f.seat, f.unhelpedUntil = f.seat+1, now+unhelpedFor
			c.chooseRoutesLocked(now)
		}
	})
}

// members returns those that it keeps, while it is on a leader.
func (f *focus) members() []*topology.Replica {
	if f.helper == nil {
		return []*topology.Replica{f.on.member}
	}
	return []*topology.Replica{f.on.member, f.helper.member}
}

func (f *focus) lost(r *routes) bool { return f.on != nil && f.on != r.leader }

// refocusLocked keeps all connections while any replica is out of reach, since the others must go on hearing of that.
func (c *Client) refocusLocked(members []*topology.Replica, now time.Duration) {
	f, routes := &c.focus, c.routes.Load()
	if !f.wanted {
		return
	}
	doubted := func(r *replica) bool {
		return r.contact.conn == nil || r.contact.failsToWake(now) || now > min(c.lookout.dueAt(r), r.contact.silentFrom()+focusedSilence)
	}
	led := routes.leader != nil && routes.news.Healthy && slices.Contains(members, routes.leader.member)
	lacksHelp := f.helped && (f.helper == nil || !slices.Contains(members, f.helper.member))
	if !led || lacksHelp || slices.ContainsFunc(c.replicas, doubted) {
		f.on, f.doubtAt = nil, now
	} else if now-f.doubtAt >= max(f.wait, focusAfter) {
		f.on, f.wait = routes.leader, refocusAfter
	}
}
