// Package shardclient is a router's way into one Raft group. It follows the leader by the replicas' beacons,
// drives a session.Writer for writes, and sends reads again, so that a leader change is a pause and no error.
//
// A Client is safe for concurrent use.
package shardclient

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/readstamps"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// A replica that has sent nothing for this long is not used.
	silentAfter = time.Second

	// The housekeeper's ticks. A router has many Clients of a wide shard, so theirs are slower.
	busyTick, wideTick, idleTick = 5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond
	dozingTick                   = time.Second
)

// Options configure a Client.
type Options struct {
	Cluster *topology.Cluster
	Shard   *topology.Shard
	Trust   *trust.Store
	Log     *slog.Logger
	// RestAfter, unless it is 0, makes the Client connect only when it is used, and hang up once unused for this long.
	RestAfter time.Duration
	// Keyless says that no call will name a key. The Client then claims none, and stays good after a split that Cluster does not show.
	Keyless bool
	// Tenure is nil unless the Client is a router's.
	Tenure Tenure
	// Seat, unless it is 0, numbers a router among those of the shard, so that they spread evenly over followers.
	Seat int
	// Docket is shared by the Clients that write to the groups of one striped shard. A Client of the ordering group alone makes its own.
	Docket *session.Docket
	// Reports says that the Client only carries a stripe's reports to its ordering group. No read need settle those.
	Reports bool
	// OwnBytes bounds the values that the Client keeps of its writes and gets, so that replicas need not send them. With 0 it keeps none.
	OwnBytes int64
	// Stamps, unless it is nil, is shared with the other routers of the machine.
	Stamps *readstamps.Table
	// Epoch, for a stripe, asks its ordering group in which epoch it serves.
	Epoch func(context.Context) (epoch uint64, known bool)
	// Order, for a stripe, is the client of its ordering group. Writes and linearizable reads wait no longer for that than its own do.
	Order interface{ View() View }
}

// A View is what the Client last heard of its shard.
type View struct {
	Leader, Term, Index uint64 // Leader is 0 if there is none
	Healthy             bool   // the leader is committing
	Followed            bool   // the Client reaches no leader, but a follower has lately been applying one's entries
	Resting             bool   // the Client is not connected, since nobody uses it, so its figures are old
	LeaderlessFor       time.Duration
	Grace               time.Duration // for which requests wait without a leader
	Pace                time.Duration // shardapi.Grant.Pace
	Revision            int64
	Bytes, BudgetBytes  int64
}

// Overdue reports whether the group has had no leader for so long that requests no longer wait for one.
func (v View) Overdue() bool { return v.LeaderlessFor > v.Grace }

// A Client talks to the replicas of one shard.
type Client struct {
	options Options
	started time.Time
	links   sync.WaitGroup // keep the write connections
	routes  atomic.Pointer[routes]
	busy    chan struct{} // tells the housekeeper that writes are waiting
	turn    atomic.Uint64 // spreads bulk reads over followers
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	rest    rest
	feeder  feeder
	holding holding
	stamps  sharedStamps

	dictionaries dictionaries
	inbox        inbox
	writingUntil atomic.Int64 // see writingFor
	linearizable atomic.Int64 // reads under way

	mu       sync.Mutex // guards these, and each replica's contact
	replicas []*replica // only the housekeeper changes them
	writer   *session.Writer
	ticking  bool // the housekeeper is on its busy tick
	deserted bool // see SetDeserted
	dozing   bool // it is on its slowest, since the leader dozes
	lookout  lookout
	focus    focus
	inquiry  inquiry
}

// New returns a Client and starts connecting to the shard's replicas.
func New(o Options) *Client {
	if o.Docket == nil && len(o.Shard.Stripes) > 0 && !o.Reports {
		o.Docket = session.NewDocket(time.Now)
	}
	c := &Client{options: o, started: time.Now(), busy: make(chan struct{}, 1)}
	c.ctx, c.stop = context.WithCancel(context.Background())
	stripes := 0
	if o.Shard.Whole != nil {
		stripes = o.Shard.Edition.Stripes
	}
	if o.OwnBytes > 0 {
		c.holding.own = held.NewOwn(o.OwnBytes / int64(max(stripes, 1)))
	}
	if o.Stamps != nil {
		c.stamps.group = o.Stamps.Group(o.Cluster.ID, o.Shard.Name)
	}
	c.writer = session.NewWriter(session.Options{
		NewID: rand.Uint64, Epoch: c.started, Stripes: stripes, OwnPace: ownPace(o.Shard.Class, stripes), Heard: c.heard,
		Docket: o.Docket, Permitted: func() { go c.update(c.writer.Tick) },
	}, 0)
	c.routes.Store(&routes{grace: o.Shard.Class.Policy().QuorumWait, replaced: make(chan struct{})})
	for _, r := range o.Shard.Replicas {
		c.replicas = append(c.replicas, &replica{id: r.RaftID, member: r})
	}
	c.focus = newFocus(o)
	c.inbox.empty = c.emptyInbox
	c.rest.over = make(chan struct{}, 1)
	c.rest.resting.Store(o.RestAfter > 0)
	c.running.Go(c.run)
	return c
}

// ForCommand is New for an operator's command, which has no log.
func ForCommand(cluster *topology.Cluster, shard *topology.Shard, store *trust.Store) *Client {
	return New(Options{Cluster: cluster, Shard: shard, Trust: store, Log: slog.New(slog.DiscardHandler)})
}

// Close ends all connections and answers every write that is still waiting, once none of them can be appended.
func (c *Client) Close() {
	c.stop()
	c.running.Wait()
	for closed := false; !closed; {
		if c.update(func(now time.Duration) { closed = c.writer.Close(now) }); !closed {
			time.Sleep(busyTick)
		}
	}
}

// View returns the latest news of the shard. It never blocks.
func (c *Client) View() View {
	resting := c.rest.resting.Load() // first, since waking renews the routes before it clears this
	r := c.routes.Load()
	v := View{
		Resting: resting, Pace: r.pace,
		Term: r.news.Term, Index: r.news.Index,
		Revision: r.news.Revision, Bytes: r.news.Bytes, BudgetBytes: r.news.BudgetBytes,
	}
	if resting {
		return v
	}
	if r.leader == nil {
		now := c.now()
		v.LeaderlessFor, v.Grace, v.Followed = now-r.leaderLost, r.grace, now < r.followedUntil
	} else {
		v.Leader, v.Healthy = r.leader.id, r.news.Healthy
	}
	return v
}

func (c *Client) orderIsOverdue() bool {
	return c.options.Order != nil && c.options.Order.View().Overdue()
}

// SettlesByKey reports whether the leader takes Read.ByKey into account. It never blocks.
func (c *Client) SettlesByKey() bool { return c.routes.Load().news.Stamp != 0 }

// QueueStats describes the writes that are waiting for room at the leader.
func (c *Client) QueueStats() [admission.Levels]admission.LevelStats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writer.Stats(c.now())
}

func (c *Client) now() time.Duration { return time.Since(c.started) }

func (c *Client) hello(r *replica, purpose link.Purpose) link.Hello {
	cluster, shard := c.options.Cluster, c.options.Shard
	hello := link.Hello{Cluster: cluster.ID, Lineage: cluster.Kin.Lineage(), Shard: shard.Name, To: r.id, FromAddress: c.tenure().Name(), Purpose: purpose}
	if !c.options.Keyless {
		hello.Claim = string(cluster.Ownership(shard).Append(nil))
	}
	if c.options.Tenure != nil {
		hello.Layout = string(cluster.Layout(shard).Append(nil))
	}
	return hello
}

// update runs change under the lock, then tells callers of the writes that it ended.
func (c *Client) update(change func(now time.Duration)) {
	c.mu.Lock()
	c.updateAndUnlock(change)
}

func (c *Client) updateAndUnlock(change func(now time.Duration)) {
	var few [4]session.Ended
	change(c.now())
	done := c.writer.TakeEnded(few[:0])
	c.mu.Unlock()
	for _, e := range done {
		e.Caller.Done(e.Reply)
	}
}

// keepHouse does what is due by time alone: it drops silent replicas, sheds, and times writes out.
// It returns when the Client is closed or goes to rest.
func (c *Client) keepHouse() {
	timer := time.NewTimer(idleTick)
	defer timer.Stop()
	for last, dozed, rests := c.now(), false, false; !rests; {
		select {
		case <-c.ctx.Done():
			return
		case <-c.busy:
			timer.Reset(pause.ToBeat(busyTick))
			continue
		case <-timer.C:
		}
		c.update(func(now time.Duration) {
			if slept := now - last; slept > silentAfter/2 && (!dozed || slept > dozingTick+silentAfter/2) {
				c.forgiveSilenceLocked(now) // this process was paused; the replicas' news is still unread
			}
			if last = now; c.dozing {
				c.lookout.unusedAt = now
			}
			c.followMembersLocked(now)
			c.chooseRoutesLocked(now)
			if c.orderIsOverdue() {
				c.writer.GiveUp(now)
			}
			c.writer.Tick(now)
			c.complainLocked(now)
			c.refreshDictionariesLocked(now)
			rests = c.restIfUnusedLocked(now)
			routes := c.routes.Load()
			c.ticking = c.writer.HasWork() || routes.awaitsWaking()
			c.dozing = !c.ticking && routes.leader != nil && routes.news.Dozing
			switch dozed = c.dozing; {
			case dozed:
				timer.Reset(pause.ToBeat(dozingTick))
			case !c.ticking:
				timer.Reset(pause.ToBeat(idleTick))
			case c.focus.wanted:
				timer.Reset(pause.ToBeat(wideTick))
			default:
				timer.Reset(pause.ToBeat(busyTick))
			}
		})
	}
}

// listen takes beacons and answers from a replica until the connection ends.
func (c *Client) listen(r *replica, conn *link.Conn) {
	defer c.update(func(now time.Duration) {
		r.contact, r.dialedAt = contact{}, now
		c.chooseRoutesLocked(now)
	})
	answers := answerBatch{client: c, from: r, conn: conn}
	var pieces []byte
	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return
		}
		switch kind {
		case shardapi.FrameBeacon:
			beacon, err := shardapi.ParseBeacon(payload)
			if err != nil {
				return
			}
			if beacon.Serving && beacon.Healthy && !c.hasOneReplica() {
				c.tenure().HearLeader()
			}
			answers.handOver()
			c.update(func(now time.Duration) {
				r.contact.hear(conn, beacon, now)
				r.contact.attendance.countResent(conn.Resent(), now)
				c.chooseRoutesLocked(now)
				c.writer.HearStamp(conn, beacon.Term, beacon.Stamp, now)
				c.writer.Pump(now)
			})
		case shardapi.FramePresent:
			present, err := shardapi.ParsePresent(payload)
			if err != nil {
				return
			}
			answers.handOver()
			c.update(func(now time.Duration) {
				r.contact.hearPresent(present.Slack, now)
				r.contact.attendance.countResent(conn.Resent(), now)
			})
		case shardapi.FrameGrant:
			grant, err := shardapi.ParseGrant(payload)
			if err != nil {
				return
			}
			answers.handOver()
			c.update(func(now time.Duration) {
				c.writer.Granted(conn, grant)
				c.writer.Pump(now)
			})
		case shardapi.FrameRecall:
			stamp, err := shardapi.ParseStamp(payload)
			if err != nil {
				return
			}
			answers.handOver()
			c.update(func(now time.Duration) {
				c.writer.Recalled(conn, stamp, now)
				c.tickSoonLocked()
			})
		case shardapi.FramePermit:
			permit, err := shardapi.ParsePermit(payload)
			if err != nil || c.options.Docket == nil {
				return
			}
			answers.handOver()
			c.update(func(time.Duration) {
				c.options.Docket.Permitted(conn, permit)
				c.tickSoonLocked()
			})
		case shardapi.FramePiece:
			piece, err := shardapi.ParsePiece(payload)
			if err != nil {
				return
			}
			pieces = append(pieces, piece.Body...)
			answers.handOver()
			c.update(func(now time.Duration) {
				r.contact.hearAnswer(now)
				c.writer.Arriving(piece.Seq)
				c.writer.Pump(now)
			})
		case shardapi.FrameWriteAnswer, shardapi.FrameLastPiece:
			answer, err := shardapi.ParseWriteAnswer(payload)
			if err != nil {
				return
			}
			if kind == shardapi.FrameLastPiece {
				answer.Reply.Body, pieces = append(pieces, answer.Reply.Body...), nil
			}
			answers.add(answer)
		}
	}
}
