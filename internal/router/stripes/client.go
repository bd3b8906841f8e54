// Package stripes is the way into a striped shard. Its Client answers as
// shardclient's does for a shard of one Raft group.
//
// A stripe's revisions are the shard's own (see package state), so nothing is translated here. A request for one key
// goes to the stripe that the key hashes to, and one with no key to the ordering group. Ranges (ranges.go)
// and changes (changes.go) are read from every stripe and merged.
package stripes

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// A range delete waits this long for a stripe.
	maxOutage  = 3 * time.Second
	retryPause = 20 * time.Millisecond
	sizesEvery = 250 * time.Millisecond
)

// A Shard is a client of one shard, striped or not. The methods are those of shardclient.Client.
type Shard interface {
	Submit(*session.Write)
	Do(context.Context, shardapi.Op, []byte, admission.Ticket) shardapi.Reply
	Read(context.Context, shardclient.Read) shardapi.Reply
	Borrow(context.Context, shardclient.Read) (shardapi.Reply, *link.Buffer)
	View() shardclient.View
	QueueStats() [admission.Levels]admission.LevelStats
	Close()
}

// Connect returns a client of the shard in o. It calls connect for each of the shard's Raft groups, with that group's options.
func Connect(o shardclient.Options, connect func(shardclient.Options) *shardclient.Client) Shard {
	var serving Shard
	if len(o.Shard.Stripes) == 0 {
		serving = connect(o)
	} else {
		serving = connectEdition(o, o.Shard.Stripes, connect)
	}
	if o.Shard.Spares == nil {
		return serving
	}
	return newChanging(serving, connectEdition(o, o.Shard.Spares, connect))
}

func connectEdition(o shardclient.Options, groups []*topology.Shard, connect func(shardclient.Options) *shardclient.Client) *Client {
	o.Docket = session.NewDocket(time.Now)
	order := connect(o)
	var stripes []Shard
	for _, o.Shard = range groups {
		o.Epoch, o.Order = epochOf(o.Shard, order), order
		stripes = append(stripes, connect(o))
	}
	c := New(order, stripes, roundGap(o.Docket, groups[0]))
	c.edition, c.feedGathering = groups[0].Edition.Number, groups[0].Class.Policy().FeedGathering
	return c
}

// epochOf returns a stripe's shardclient.Options.Epoch. It takes the word of a leader that commits, as a Client does for its own group.
func epochOf(stripe *topology.Shard, order Shard) func(context.Context) (uint64, bool) {
	return func(ctx context.Context) (uint64, bool) {
		led := order.View().Healthy
		reply := order.Read(ctx, shardclient.Read{Op: shardapi.OpStripeEpoch, Body: shardapi.Report{Edition: stripe.Edition, Stripe: stripe.Stripe}.Append(nil)})
		r := codec.NewReader(reply.Body)
		epoch := r.Uint()
		return epoch, led && order.View().Healthy && reply.Code == shardapi.OK && r.Err() == nil
	}
}

// ForCommand is Connect for an operator's command, which has no log.
func ForCommand(cluster *topology.Cluster, shard *topology.Shard, store *trust.Store) Shard {
	return Connect(shardclient.Options{Cluster: cluster, Shard: shard, Trust: store, Log: slog.New(slog.DiscardHandler)}, shardclient.New)
}

// A Client talks to the groups of one striped shard. It is safe for concurrent use.
type Client struct {
	order    Shard
	stripes  []Shard
	edition  uint64
	changing *Changing // nil unless another edition is to follow

	frontiers     *frontierFeed
	feedGathering time.Duration // its class's

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	bytes, budgetBytes atomic.Int64   // of all stripes
	pace               atomic.Int64   // the longest of theirs
	itemBytes          atomic.Int64   // about the size of a listed key-value
	settledIn          atomic.Int64   // the last round's time
	stripedBy          atomic.Int64   // a revision that the shard is known to have written with stripes, or 0
	unranked           []atomic.Int64 // for each stripe, shardapi.RankPage.Unranked, or 0 until it is known
	calm               calm
	resting            restingTails
	silent             []atomic.Bool // for each stripe, whether it failed to answer the last request for its changes
	settler            *rounds.Asker[settlement]
	keyPacer           *rounds.Asker[struct{}] // see KeyRound
}

// New returns a Client, which takes over the clients of the groups. Its rounds of reads begin at least gap apart.
func New(order Shard, stripes []Shard, gap func(pace time.Duration) time.Duration) *Client {
	c := &Client{order: order, stripes: stripes, settler: rounds.NewAsker[settlement](), keyPacer: rounds.NewAsker[struct{}]()}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.silent, c.unranked = make([]atomic.Bool, len(stripes)), make([]atomic.Int64, len(stripes))
	c.itemBytes.Store(1 << 10)
	c.frontiers = newFrontierFeed(c)
	c.running.Go(c.addUpSizes)
	busyGap := func() time.Duration { return gap(time.Duration(c.pace.Load())) }
	paced := func() time.Duration { return max(busyGap(), topology.GapAfter(time.Duration(c.settledIn.Load()))) }
	c.running.Go(func() { c.keyPacer.RunPaced(c.ctx, busyGap, 1, func() (nothing struct{}) { return nothing }) })
	c.running.Go(func() { c.settler.RunPaced(c.ctx, paced, mostSettling, c.askToSettle) })
	return c
}

// Close ends all connections and answers every write that is still waiting.
func (c *Client) Close() {
	c.stop()
	c.running.Wait()
	for _, stripe := range c.stripes {
		stripe.Close()
	}
	c.order.Close()
}

// View is the ordering group's, without which nothing works, and has the sizes of all stripes. It never blocks.
func (c *Client) View() shardclient.View {
	v := c.order.View()
	v.Bytes, v.BudgetBytes = c.bytes.Load(), c.budgetBytes.Load()
	return v
}

// Stripes returns the clients of the groups that have the keys.
func (c *Client) Stripes() []Shard { return c.stripes }

// addUpSizes sums the stripes' sizes in the background, so that View, which every answer calls, need not.
func (c *Client) addUpSizes() {
	for pause.For(c.ctx, sizesEvery) {
		var bytes, budget, pace int64
		for _, stripe := range c.stripes {
			v := stripe.View()
			bytes, budget, pace = bytes+v.Bytes, budget+v.BudgetBytes, max(pace, int64(v.Pace))
		}
		c.bytes.Store(bytes)
		c.budgetBytes.Store(budget)
		c.pace.Store(pace)
	}
}

// QueueStats describes the writes that are waiting for room at any group.
func (c *Client) QueueStats() [admission.Levels]admission.LevelStats {
	sum := c.order.QueueStats()
	for _, stripe := range c.stripes {
		for i, level := range stripe.QueueStats() {
			sum[i].Waiting += level.Waiting
			sum[i].Served += level.Served
			sum[i].Waited += level.Waited
		}
	}
	return sum
}

var parsers = sync.Pool{New: func() any { return new(etcdwire.Request) }}

// stripeOf returns the number of the one stripe that has all the keys of a request, or why there is none.
func (c *Client) stripeOf(op shardapi.Op, body []byte) (int, shardapi.Code) {
	request := parsers.Get().(*etcdwire.Request)
	defer parsers.Put(request)
	if request.Parse(op, body) != nil {
		return 0, shardapi.Malformed
	}
	number := 0
	for i, span := range request.Spans() {
		own := topology.StripeOf(span.Key, len(c.stripes))
		if len(span.End) > 0 && !isOneKey(span.Key, span.End) || i > 0 && own != number {
			return 0, shardapi.AcrossStripes
		}
		number = own
	}
	if c.order.View().Overdue() && !request.Serializable() {
		return 0, shardapi.NoLeader
	}
	return number, shardapi.OK
}

// stripeOfGets goes by the first key, since all are of one stripe.
func (c *Client) stripeOfGets(q shardclient.Read) (int, shardapi.Code) {
	if q.Linearizable && c.order.View().Overdue() {
		return 0, shardapi.NoLeader
	}
	keys := codec.NewReader(q.Body)
	return topology.StripeOf(keys.Bytes(), len(c.stripes)), shardapi.OK
}

func isOneKey(start, end []byte) bool {
	return len(end) == len(start)+1 && end[len(start)] == 0 && string(end[:len(start)]) == string(start) && len(start) > 0
}

// Submit starts a write. It never blocks, and may call Done before it returns.
func (c *Client) Submit(w *session.Write) {
	if w.Op == shardapi.OpCompact {
		go c.compactOnceLevel(w)
		return
	}
	if w.Op != shardapi.OpPut && w.Op != shardapi.OpTxn && w.Op != shardapi.OpDeleteRange {
		c.order.Submit(w)
		return
	}
	switch stripe, code := c.stripeOf(w.Op, w.Body); {
	case code == shardapi.OK:
		c.stripes[stripe].Submit(w)
	case code == shardapi.AcrossStripes && w.Op == shardapi.OpDeleteRange:
		c.deleteAcross(w)
	default:
		w.Caller.Done(shardapi.Reply{Code: code})
	}
}

// Do submits a write and waits for its outcome. If ctx ends first, that is Unknown.
func (c *Client) Do(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	switch op {
	case shardapi.OpAdvise:
		return c.advise(ctx, body, ticket)
	case shardapi.OpStep:
		return c.step(ctx, body, ticket)
	default:
		return shardclient.Await(ctx, c.Submit, op, body, ticket)
	}
}

// Read waits for the answer to a read. The caller owns the reply's body.
func (c *Client) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	reply, _ := c.Borrow(ctx, q)
	return reply
}

// Borrow is Read for a caller that will recycle the buffer that the body is in, if there is one.
func (c *Client) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if q.Stripe.Of == len(c.stripes) {
		return c.stripes[q.Stripe.Number].Borrow(ctx, q)
	} else if q.Stripe.Of != 0 {
		return shardapi.Reply{Code: shardapi.Restriped}, nil
	}
	switch q.Op {
	case shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpRangeAhead, shardapi.OpMoveRange:
		stripe, code := c.stripeOf(shardapi.OpRange, q.Body)
		if code == shardapi.AcrossStripes {
			return c.readRange(ctx, q), nil
		}
		return c.readOne(ctx, stripe, code, q)
	case shardapi.OpGets:
		stripe, code := c.stripeOfGets(q)
		return c.readOne(ctx, stripe, code, q)
	case shardapi.OpReadTxn:
		stripe, code := c.stripeOf(q.Op, q.Body)
		return c.readOne(ctx, stripe, code, q)
	case shardapi.OpChanges:
		page := c.readChanges(ctx, q)
		return page.Reply, page.buffer
	case shardapi.OpLeaseTimeToLive, shardapi.OpMoveTimeToLive:
		return c.timeToLive(ctx, q), nil
	case shardapi.OpHashKV:
		return c.hash(ctx, q), nil
	case shardapi.OpMoveState:
		return c.moveState(ctx, q), nil
	default:
		return c.order.Borrow(ctx, q)
	}
}

// ReadOrder asks the ordering group alone.
func (c *Client) ReadOrder(ctx context.Context, q shardclient.Read) shardapi.Reply {
	return c.order.Read(ctx, q)
}

// askAll asks every stripe at once. The outcome is the first failure, or else OK with the highest revision.
func (c *Client) askAll(ctx context.Context, ask func(ctx context.Context, number int) shardapi.Reply) (replies []shardapi.Reply, outcome shardapi.Reply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies = make([]shardapi.Reply, len(c.stripes))
	var asking sync.WaitGroup
	var failed sync.Once
	for i := range c.stripes {
		asking.Go(func() {
			if replies[i] = ask(ctx, i); replies[i].Code != shardapi.OK {
				failed.Do(func() { outcome = replies[i]; cancel() })
			}
		})
	}
	asking.Wait()
	outcome.Work = 0
	for _, reply := range replies {
		outcome.Revision, outcome.Work = max(outcome.Revision, reply.Revision), outcome.Work+reply.Work
	}
	return replies, outcome
}

func (c *Client) readAll(ctx context.Context, q shardclient.Read) (replies []shardapi.Reply, outcome shardapi.Reply) {
	return c.askAll(ctx, func(ctx context.Context, number int) shardapi.Reply { return c.stripes[number].Read(ctx, q) })
}

var malformed = shardapi.Reply{Code: shardapi.Malformed}
