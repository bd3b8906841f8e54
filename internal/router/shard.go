package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/fanout"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// listBytes is the memory that the lists and other large reads of one shard may hold, apart from one response of any size.
const listBytes = 512 << 20

// writeReplyBytes is the same for the large replies to its writes. They have their own, so that no write waits for a list.
const writeReplyBytes = 256 << 20

// mostPageWait is how long a list that has begun waits for a later page's turn or memory. Refusing that wastes the earlier pages.
const mostPageWait = 2 * time.Minute

// maxPageReads sizes a shard's pageTurns.
const maxPageReads, rationedPageReads = 32, 4

// maxGets bounds a shard's small reads in flight, which its connections carry in order of arrival.
// rationedGets are 10,000 a second across zones.
const maxGets, rationedGets = 1024, 128

// maxBatchedGets is maxGets for those that go in batches. They are 200,000 a second at 40 ms each.
// Stripes divide them, down to leastBatchedGets.
const maxBatchedGets, leastBatchedGets = 8192, 128

// maxScans bounds a shard's reads in flight that scan many keys.
const maxScans = 2

// maxStatusReads bounds a shard's Status calls that wait for its revision. Others give the last that the router has heard of.
const maxStatusReads = 64

// headerBytes is room for any response header.
const headerBytes = 48

// A shard is a router's side of one shard. Nothing in it is shared with another.
type shard struct {
	*topology.Shard
	router    *router
	stop      context.CancelFunc
	client    stripes.Shard
	groups    map[string]*shardclient.Client // the Raft groups behind client, by name
	hub       *fanout.Hub
	meter     *traffic.Meter
	pageTurns *pageTurns
	lists     *readroom.Pool
	nextPages nextPages
	listTries *readroom.Pool // counts the lists that are being tried as small reads
	readers   *readers
	renewals  *quota.Renewals
	scans     *readroom.Pool // counts reads, not bytes
	getWays   []getWay
	spareWays []getWay      // to the Spares, through spares
	spares    stripes.Shard // nil unless its stripes are changing
	gets      getTurns
	txnReads  getTurns      // apart, so that no write is refused for the gets that wait
	ration    *quota.Ration // nil unless the shard rations work

	promptGets     getTurns // for the claims that are prompt
	writeReplies   *readroom.Pool
	statusReads    *semaphore.Weighted
	lastAdvisories atomic.Pointer[shardapi.Advisories]
	movedOut       atomic.Bool  // as read with those
	loading        atomic.Bool  // likewise
	probes         atomic.Int32 // see answerProbe

	waitingLists, waitingOthers atomic.Int64 // calls that hold a goroutine
}

func (r *router) connect(of *topology.Shard, store *trust.Store) *shard {
	log := r.log.With("shard", of.Name)
	s := &shard{Shard: of, router: r, lists: readroom.NewPool(listBytes), readers: newReaders(), scans: readroom.NewPool(maxScans)}
	pages, turns := maxPageReads, maxGets
	if of.Class.Policy().RationsWork {
		pages, turns = rationedPageReads, rationedGets
		s.ration = quota.NewRation(r.laneSize(), rand.Uint64())
	}
	for _, kind := range []*getTurns{&s.gets, &s.promptGets, &s.txnReads} {
		*kind = newGetTurns(turns, len(of.Stripes))
	}
	s.statusReads, s.renewals = semaphore.NewWeighted(maxStatusReads), quota.NewRenewals(time.Now())
	s.nextPages = nextPages{byRequest: map[string]*nextPage{}, spareBytes: int(r.historyBytes)}
	s.writeReplies, s.listTries, s.pageTurns = readroom.NewPool(writeReplyBytes), readroom.NewPool(pages), newPageTurns(pages)
	s.groups = map[string]*shardclient.Client{}
	options := shardclient.Options{Cluster: r.cluster, Shard: of, Tenure: r.tenure, Trust: store, Stamps: r.stamps, OwnBytes: r.historyBytes / 4}
	place := slices.Index(r.cluster.RoutersOf(of), r.self)
	options.Seat = 1 + place + place/2 // an apiserver has a pair, and may favour the first
	s.client = stripes.Connect(options, func(o shardclient.Options) *shardclient.Client {
		o.Log = r.log.With("shard", o.Shard.Name)
		group := shardclient.New(o)
		s.groups[o.Shard.Name] = cmp.Or(s.groups[o.Shard.Name], group) // each edition has a client of the shard's own group
		return group
	})
	first, next := stripes.Editions(s.client)
	if s.getWays = s.newGetWays(first, s.KeyGroups()); next != nil {
		s.spares, s.spareWays = next, s.newGetWays(next, s.Spares)
	}
	s.meter = traffic.NewMeter(of.Name, s.client.QueueStats)
	s.hub = fanout.NewHub(fanout.Options{
		Source: s.client, Header: s.appendHeader, MoveState: s.readMoveState, EndStale: s.endFencedWatches, KeepHistory: s.keepHistory,
		ProgressInterval: r.cluster.WatchProgressInterval, HistoryBytes: r.historyBytes, Log: log,
	})
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	go s.keepRevisionsRising(ctx, r.runDir)
	return s
}

func (s *shard) close() {
	s.stop()
	s.hub.Close()
	s.client.Close()
}

func (s *shard) appendHeader(b []byte, revision int64) []byte {
	return etcdwire.AppendHeader(b, s.router.clusterID, s.router.memberID, revision, s.client.View().Term)
}

func (s *shard) header(revision int64) []byte {
	return s.appendHeader(make([]byte, 0, headerBytes), revision)
}

// lastRevision is the newest revision that the router has heard of. An empty etcd is at 1.
func (s *shard) lastRevision() int64 { return max(s.client.View().Revision, 1) }

// respond makes an etcd response of a reply.
func (s *shard) respond(reply shardapi.Reply) (response, error) {
	if err := errorOf(reply); err != nil {
		return response{}, err
	}
	return response{parts: [][]byte{s.header(reply.Revision), reply.Body}}, nil
}

// readLatest is a linearizable read.
func (s *shard) readLatest(ctx context.Context, op shardapi.Op, body []byte) shardapi.Reply {
	return s.client.Read(ctx, shardclient.Read{Op: op, Body: body, Linearizable: true})
}

// read makes a client's read. One that scans many keys takes its turn with others of that kind, by what it costs.
// A get of large values takes a turn as a list's page does, or as a scan on a shard that rations work.
func (s *shard) read(ctx context.Context, t admission.Ticket, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	read.Cheap = true
	reply, buffer := s.ask(ctx, t.Flow, read)
	if reply.Code == shardapi.Underpriced && !read.Bulk && s.ration == nil {
		read.Bulk = true
		reply, buffer = s.ask(ctx, t.Flow, read)
	}
	if reply.Code != shardapi.Underpriced {
		return reply, buffer
	}
	turn, err := s.scans.Enter(ctx, t.Costly(reply.Work), 1)
	if err != nil {
		o := outcomeOf(err)
		return shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter}, nil
	}
	defer turn.Leave()
	read.Cheap, read.Bulk = false, true
	quoted := reply.Work
	reply, buffer = s.ask(ctx, t.Flow, read)
	turn.Hold(cmp.Or(reply.Work, quoted)) // which Leave bills. A read that was called off does not tell its work
	return reply, buffer
}

// answerLatest answers a client's linearizable read.
func (s *shard) answerLatest(ctx context.Context, t admission.Ticket, op shardapi.Op, body []byte) (response, error) {
	reply, _ := s.read(ctx, t, shardclient.Read{Op: op, Body: body, Linearizable: true})
	return s.respond(reply)
}

// ask puts a read to a replica. A serializable one goes to the leader after all if it names a revision that the replica has not reached.
func (s *shard) ask(ctx context.Context, flow admission.Flow, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if read.Bulk {
		patience := mostPageWait
		if read.Op == shardapi.OpRange || read.Op == shardapi.OpReadTxn {
			patience = admission.MaxWait
		}
		patient, cancel := context.WithTimeout(ctx, patience)
		endTurn, err := s.pageTurns.take(patient, flow, read.LikelyBytes)
		if cancel(); err != nil && ctx.Err() == nil {
			return shardapi.Reply{Code: shardapi.Refused, RetryAfter: crowdedRetryAfter}, nil
		} else if err != nil {
			return shardapi.Reply{Code: shardapi.Unknown}, nil
		}
		defer endTurn()
	}
	reply, buffer := s.client.Borrow(ctx, read)
	if reply.Code == shardapi.FutureRevision && !read.Linearizable {
		read.Linearizable = true
		return s.client.Borrow(ctx, read)
	}
	return reply, buffer
}

// housekeeping is the ticket of a write that Keyspace makes for itself.
func housekeeping() admission.Ticket {
	return admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}
}
