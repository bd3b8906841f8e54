package shardclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A replica is one replica of the shard, as the Client knows it.
type replica struct {
	id       uint64
	member   *topology.Replica
	wanted   atomic.Pointer[context.Context] // its connections end with this
	hangUp   func()
	contact  contact
	dialedAt time.Duration // since when it has been dialed, while it has no connection
	knocks   knocks

	reads, bulk readLines
	chases      readLines
	feed        readLine
}

// A contact is what has been heard on the current write connection to a replica.
type contact struct {
	conn    *link.Conn // nil until its first beacon
	beacon  shardapi.Beacon
	heardAt time.Duration
	// reachedAt is when it was last known to hear the router too, as of that news' arrival.
	reachedAt time.Duration
	wokenAt   time.Duration // when it was first called since a beacon that said it dozes, or 0

	earlierRevision int64 // in the beacon before
	clock           session.PeerClock
	attendance      attendance
}

func (c *contact) hear(conn *link.Conn, beacon shardapi.Beacon, now time.Duration) {
	c.clock.Hear(beacon.Clock, now)
	c.earlierRevision = c.beacon.Revision
	c.conn, c.beacon, c.heardAt, c.wokenAt = conn, beacon, now, 0
	c.reachedAt = max(c.reachedAt, now-beacon.SilentFor)
}

// silentFrom returns from when a replica that has been asked nothing counts as silent.
func (c *contact) silentFrom() time.Duration {
	if c.beacon.Dozing {
		return c.heardAt + shardapi.DozeFor
	}
	return c.heardAt
}

// hearAnswer notes a frame that shows the link to work both ways.
func (c *contact) hearAnswer(now time.Duration) { c.heardAt, c.reachedAt = now, now }

// routes says where requests go. It is never changed once published.
type routes struct {
	history       history
	leader        *replica
	leaderLost    time.Duration   // when there was last a leader, while there is none
	grace         time.Duration   // how long after that requests still wait
	pace          time.Duration   // View.Pace
	news          shardapi.Beacon // the leader's, or else the most advanced replica's
	followers     []*replica      // healthy and readable
	followedUntil time.Duration   // for View.Followed
	listers       []*replica      // take bulk reads
	fallback      *replica        // the most advanced readable replica, healthy or not
	replaced      chan struct{}   // closed when requests should go elsewhere

	earlierRevision int64 // in the beacon before news
}

func (c *Client) forgiveSilenceLocked(now time.Duration) {
	for _, r := range c.replicas {
		r.contact.hearAnswer(now)
	}
	c.writer.Forgive(now)
}

// A history is the line of the shard's life that the Client takes for the present one.
type history struct {
	name      uint64
	known     bool // or else no replica is used
	confirmed bool // a majority has named it
}

// chooseHistoryLocked follows the majority. Until one has been heard, it follows a replica that is committing,
// which takes a majority too. One that is not may have been left behind by a restore or a recovery: see inquiry.
func (c *Client) chooseHistoryLocked(chosen history) history {
	most := 0
	for _, r := range c.replicas {
		b, count := r.contact.beacon, 0
		for _, other := range c.replicas {
			if other.contact.conn != nil && other.contact.beacon.History == b.History {
				count++
			}
		}
		if majority := count > len(c.replicas)/2 && c.focus.on == nil; b.Readable && count > most && (majority || !chosen.confirmed && b.Healthy) {
			chosen, most = history{b.History, true, majority}, count
		}
	}
	return chosen
}

// followedFor outlasts the moment of a new term in which no follower is healthy.
const followedFor = 3 * time.Second

// chooseRoutesLocked works out the routes from the latest beacons.
func (c *Client) chooseRoutesLocked(now time.Duration) {
	old := c.routes.Load()
	next := &routes{history: c.chooseHistoryLocked(cmp.Or(old.history, c.inquiry.found)), news: old.news, pace: c.writer.Pace(), replaced: old.replaced}
	if !next.history.known {
		c.inquireLocked(now)
	}
	usable := 0
	for _, r := range c.replicas {
		b := r.contact.beacon
		if !b.Readable || b.Voteless || !next.history.known || b.History != next.history.name || now-r.contact.silentFrom() > silentAfter {
			continue
		}
		usable++
		if b.Serving && (next.leader == nil || b.Term > next.leader.contact.beacon.Term) {
			next.leader = r
		}
		if !b.Serving && b.Healthy {
			next.followers = append(next.followers, r)
		}
		if next.fallback == nil || b.Index > next.fallback.contact.beacon.Index {
			next.fallback = r
		}
	}

	if next.followedUntil = old.followedUntil; len(next.followers) > 0 {
		next.followedUntil = now + followedFor
	}
	if c.focus.wanted {
		next.followers = c.focus.chooseHelper(next, now)
	}

	policy := c.options.Shard.Class.Policy()
	if next.listers = next.followers; !c.focus.wanted {
		next.listers = next.chooseListers(policy.Floods)
	}
	if next.grace = policy.QuorumWait; usable > cmp.Or(old.news.Voters, len(c.replicas))/2 {
		next.grace = policy.ElectionWait
	} else if c.deserted {
		next.grace = 0
	}

	var leader session.Leader
	if next.leader != nil {
		k := &next.leader.contact
		leader, next.fallback = session.Leader{Conn: k.conn, Term: k.beacon.Term, Clock: &k.clock, Stalled: k.beacon.Stalled, MarksKeys: k.conn.Version >= version.KeyReads}, next.leader
	}
	if next.fallback != nil {
		next.news, next.earlierRevision = next.fallback.contact.beacon, next.fallback.contact.earlierRevision
	}
	c.writer.Follow(leader, now, next.grace)
	next.leaderLost = c.writer.LeaderLost()

	moved := next.leader != old.leader || next.fallback != old.fallback ||
		next.news.Term != old.news.Term || !slices.Equal(next.followers, old.followers)
	if moved {
		next.replaced = make(chan struct{})
	}
	c.routes.Store(next)
	if moved {
		close(old.replaced)
	}
	if moved || c.dozing && !next.news.Dozing {
		c.tickSoonLocked()
	}
}

// chooseListers returns the followers, and then a leader whose link has room and no flood. It leaves out a replica on the machine that
// leads a critical shard. Each connection that carries a list keeps a least rate, so many of them fill that link however they are paced.
func (r *routes) chooseListers(floods bool) []*replica {
	critical := func(o *replica) bool { return o.contact.beacon.LinkCritical }
	others := slices.DeleteFunc(slices.Clone(r.followers), critical)
	if len(r.followers) > 0 && r.leader != nil && !critical(r.leader) && !floods && !r.leader.contact.beacon.LinkTaken {
		others = append(others, r.leader)
	}
	if len(others) == 0 {
		return r.followers
	}
	return others
}

// pickLister returns the one with the fewest bulk reads under way, so that a slow link gets fewer.
// Followers that are level take turns, and the leader gets a read only if they are all busier.
func (r *routes) pickLister(turn uint64) (best *replica) {
	leastLoad := int32(math.MaxInt32)
	followers := r.listers
	if last := len(followers) - 1; followers[last] == r.leader {
		followers = followers[:last]
	}
	for i := range uint64(len(followers)) {
		follower := followers[(turn+i)%uint64(len(followers))]
		if load := follower.bulk.load(); load < leastLoad {
			best, leastLoad = follower, load
		}
	}
	if len(followers) < len(r.listers) && r.leader.bulk.load() < leastLoad {
		return r.leader
	}
	return best
}
