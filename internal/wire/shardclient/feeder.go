package shardclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A feed is as large as its shard's log, so where it comes from decides which machine's link fills first.
// Each beacon says how much its machine is sending, for all shards, and a feed moves to where that is least.

const (
	// A feed stays for at least moveAfter, so that beacons can show its last move.
	// It then takes only one chance to move in moveChances, so that routers do not all move together.
	moveAfter   = 750 * time.Millisecond
	moveChances = 2
	// A replica that has failed the feed is passed over for shunFor.
	shunFor = 2 * time.Second
	// A feed that has lost ground in so many polls in a row is on a full link.
	losingPolls = 2
	// Changes reach a follower later than the leader, so its machine counts as this much busier, in bytes a second.
	followerHandicap = 4 << 20
	// A machine that is meant to lead a bulk shard counts as this much busier, since a flood comes faster than feeds move.
	floodHandicap = 24 << 20
	// Once a bulk shard's feed brings floodRate, its flood shows in the machines' loads. Those then say more than who leads or relays.
	floodRate = 2 << 20
)

// A rank orders replicas as sources of a feed. Load only breaks ties.
type rank int

const (
	sound  rank = iota
	busy        // it leads a bulk or crowded shard on another machine, or its feed was late
	taken       // the log needs its link, and followers would fall behind
	behind      // it could not reach a revision that the leader had
)

// An offer is a replica that can send changes.
type offer struct {
	from          *replica
	leads, nearby bool // nearby is on the router's own machine
	leadsFlood    bool // it leads a bulk shard
	crowded       bool // it leads a critical shard, or an ordering group, that has many routers
	linkTaken     bool
	sentPerSecond int64 // by its machine
	awaitsFlood   bool  // its machine is meant to lead a bulk shard
}

// load is how busy the way from the replica counts as, in bytes a second.
func (o offer) load() int64 {
	switch {
	case o.nearby:
		return 0
	case o.awaitsFlood:
		return o.sentPerSecond + floodHandicap
	}
	return o.sentPerSecond
}

// A feeder chooses the replica that a router reads changes from.
type feeder struct {
	mu         sync.Mutex
	current    *replica
	movedAt    time.Duration
	lapses     map[*replica]lapse
	lastBehind *replica

	unsent int64 // the revisions that its replica had, and had not sent, when the last poll ended
	losing int   // polls in a row after which those were more

	// What the feed itself adds to its machine's load.
	bytesPerSecond, receivedBytes int64
	measuredAt                    time.Duration
}

type lapse struct {
	rank  rank
	until time.Duration
}

// pickFeeder returns the replica to ask for new changes or frontiers, or for older changes if q is bulk; or nil.
func (c *Client) pickFeeder(r *routes, q Read) *replica {
	offers := c.offers(r)
	switch {
	case len(offers) == 0:
		return r.fallback
	case q.Bulk:
		return c.feeder.idlest(offers, c.now())
	case c.options.Shard.Class.Policy().FedByLeader || q.Op == shardapi.OpFrontier:
		if !c.options.Cluster.Latest().Crowded(c.options.Shard) {
			return r.fallback
		}
		spareLeader(offers, q.Op == shardapi.OpFrontier)
	}
	var received int64
	c.mu.Lock()
	replicas := c.replicas
	c.mu.Unlock()
	for _, o := range replicas {
		received += o.feed.receivedBytes()
	}
	return c.feeder.pick(offers, received, c.now(), rand.N(moveChances) == 0)
}

func (c *Client) offers(r *routes) (offers []offer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range c.replicas {
		if o.contact.conn == nil || o != r.leader && !slices.Contains(r.followers, o) {
			continue
		}
		offers = append(offers, offer{
			from: o, leads: o == r.leader, nearby: !o.contact.conn.Remote(),
			leadsFlood: o == r.leader && c.options.Shard.Class.Policy().Floods, linkTaken: o.contact.beacon.LinkTaken,
			awaitsFlood: meantToLeadFlood(c.options.Cluster.Latest(), o.member.Machine), sentPerSecond: o.contact.beacon.SentPerSecond,
		})
	}
	return offers
}

// spareLeader has feeds spread over the followers, while those keep up. A feed that is
// small costs the leader's cores and not its link, so it leaves even a leader that is nearby.
func spareLeader(offers []offer, small bool) {
	rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	for i := range offers {
		o := &offers[i]
		o.crowded = o.leads
		if o.leads && small {
			o.nearby = false
		}
	}
}

func meantToLeadFlood(c *topology.Cluster, m *topology.Machine) bool {
	return slices.ContainsFunc(c.Shards, func(s *topology.Shard) bool { return s.Class.Policy().Floods && s.Replicas[0].Machine.Name == m.Name })
}

// pick chooses the feed's replica. receivedBytes is all that feeds have brought. The feed moves for load's sake only if chance is set.
func (f *feeder) pick(offers []offer, receivedBytes int64, now time.Duration, chance bool) *replica {
	f.mu.Lock()
	defer f.mu.Unlock()
	if elapsed := now - f.measuredAt; elapsed >= moveAfter/4 {
		f.bytesPerSecond = int64(float64(max(0, receivedBytes-f.receivedBytes)) / elapsed.Seconds())
		f.receivedBytes, f.measuredAt = receivedBytes, now
	}
	if f.losing >= losingPolls && chance {
		f.leaveFullLinkLocked(offers, now)
	}
	if f.bytesPerSecond >= floodRate && slices.ContainsFunc(offers, func(o offer) bool { return o.leadsFlood }) {
		offers = byLoadAlone(offers)
	}
	stays := !chance || now-f.movedAt < moveAfter
	best := f.bestLocked(offers, now, func(o offer) (load int64) {
		switch load = o.load(); {
		case o.from == f.current && stays:
			return -1
		case o.from == f.current:
			load = max(0, load-load/8-f.bytesPerSecond) // a move must gain more than the figures' noise
		}
		if !o.leads {
			load += followerHandicap
		}
		return load
	})
	if best != f.current {
		f.current, f.movedAt, f.losing = best, now, 0
	}
	return best
}

// byLoadAlone lets a flood's feed leave a link that other shards fill for one that the flood does, which gives way to it.
func byLoadAlone(offers []offer) (plain []offer) {
	for _, o := range offers {
		plain = append(plain, offer{from: o.from, leads: o.leads && o.nearby, nearby: o.nearby, sentPerSecond: o.sentPerSecond})
	}
	return plain
}

// leaveFullLinkLocked sends the feed to another follower, however busy that looks: what fills its link may be a flood,
// which gives way. A leader's own log does not. A flood's feed goes by load alone.
func (f *feeder) leaveFullLinkLocked(offers []offer, now time.Duration) {
	if slices.ContainsFunc(offers, func(o offer) bool { return o.leadsFlood || o.nearby && o.from == f.current }) {
		return
	}
	for _, o := range offers {
		if failed := f.lapses[o.from]; failed.rank > busy && now < failed.until {
			continue
		}
		if delete(f.lapses, o.from); o.leads || o.from == f.current {
			f.shunLocked(o.from, busy, now)
		}
	}
}

func (f *feeder) shunLocked(r *replica, as rank, now time.Duration) {
	if f.lapses == nil {
		f.lapses = map[*replica]lapse{}
	}
	f.lapses[r] = lapse{as, now + shunFor}
}

// idlest chooses the replica for a catch-up read. It avoids the leader, whose cores the writes need, unless its link has far more room.
func (f *feeder) idlest(offers []offer, now time.Duration) *replica {
	f.mu.Lock()
	defer f.mu.Unlock()
	rand.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	return f.bestLocked(offers, now, func(o offer) (load int64) {
		if load = o.load(); o.leads {
			load += followerHandicap
		}
		return load
	})
}

// bestLocked goes by rank, then prefers this machine, where a read crosses no link, and then goes by load.
func (f *feeder) bestLocked(offers []offer, now time.Duration, load func(offer) int64) *replica {
	// Where the leader's link is why followers are behind, a feed on it would keep them so. They are then tried in turn.
	excused := slices.ContainsFunc(offers, func(o offer) bool { return o.leads && o.linkTaken })
	order := func(o offer) (order int) {
		r := sound
		if o.linkTaken && !o.nearby {
			r = taken
		} else if (o.leadsFlood || o.crowded) && !o.nearby {
			r = busy
		}
		if failed := f.lapses[o.from]; now < failed.until {
			if excused && o.from != f.lastBehind {
				failed.rank = busy
			}
			r = max(r, failed.rank)
		}
		if order = 2 * int(r); !o.nearby {
			order++
		}
		return order
	}
	return slices.MinFunc(offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(order(a), order(b)), cmp.Compare(load(a), load(b)))
	}).from
}

// judge lowers a replica's rank for a while if its reply shows that it is behind or late. It is late if it
// has not reached earlierRevision, which the leader announced in its last beacon but one, and has sent all that it has.
func (f *feeder) judge(from *replica, reply shardapi.Reply, earlierRevision int64, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch reply.Code {
	case shardapi.Resend:
		f.shunLocked(from, behind, now)
		f.lastBehind = from
	case shardapi.OK:
		if changes, err := shardapi.ParseChanges(reply.Body); err == nil {
			f.noteUnsentLocked(reply.Revision - changes.Through)
		}
		if reply.Revision < earlierRevision && f.unsent == 0 {
			f.shunLocked(from, busy, now)
		}
	}
}

func (f *feeder) noteUnsentLocked(revisions int64) {
	if f.losing++; revisions <= f.unsent {
		f.losing = 0
	}
	f.unsent = revisions
}
