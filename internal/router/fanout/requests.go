package fanout

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A stream reads no further while this many requests wait to be handled.
	maxWaitingRequests = 128
	// A waiting request holds its key in its message, and at both ends of its range.
	requestCopies = 3
)

// The first two are etcd's words.
var (
	errEmptyRange     = errors.New("mvcc: watcher range is empty")
	errDuplicateID    = errors.New("mvcc: duplicate watch ID provided on the WatchStream")
	errStreamIsFull   = errors.New("keyspace: too many watches on this stream")
	errMergedRevision = status.Error(codes.InvalidArgument, "keyspace: this revision is that of a range over shards: list the watched keys alone, and watch from that revision")
	errMalformedCall  = status.Error(codes.InvalidArgument, "keyspace: malformed watch request")
)

// A request waits on its stream. The other fields are for creations.
type request struct {
	message pb.WatchRequest
	charge  int
	hub     *Hub // nil if the key has none
	name    interestName
	barrier *barrier
	refusal error
	due     time.Time // it is not answered sooner
}

// receive queues the client's requests. It starts each creation's barrier, so
// that creations sent together share one.
func (s *stream) receive() {
	for !s.full {
		body, ok, err := s.conn.TryRecv()
		if !ok {
			if err != nil && !errors.Is(err, io.EOF) { // a client that has finished sending still gets events
				s.conn.Abort(err)
			}
			return
		}
		r := &request{charge: requestCopies * len(body)}
		if proto.Unmarshal(body, &r.message) != nil {
			s.conn.Abort(errMalformedCall)
			return
		}
		if create := r.message.GetCreateRequest(); create != nil {
			r.route(create, s.client.Resolve)
			if s.refused {
				s.refused, r.due = false, time.Now().Add(refusalPause)
				time.AfterFunc(refusalPause, s.conn.Wake)
			}
		}
		if r.hub != nil {
			r.barrier = r.hub.awaitRevision(s)
		}
		s.requests = append(s.requests, r)
		s.full = !s.conn.Charge(r.charge) || len(s.requests) == maxWaitingRequests
	}
}

// handleRequests handles requests until one must wait. It reports whether that has made room for some that receive left unread.
func (s *stream) handleRequests() (unread bool) {
	for len(s.requests) > 0 && s.handle(s.requests[0]) {
		s.conn.Charge(-s.requests[0].charge)
		s.requests[0], s.requests = nil, s.requests[1:]
		unread, s.full = unread || s.full, false
	}
	if len(s.requests) == 0 {
		s.requests = nil
	}
	return unread
}

func (r *request) route(create *pb.WatchCreateRequest, resolve Resolver) {
	key, end := create.Key, create.RangeEnd
	if len(key) == 0 {
		key = []byte{0}
	}
	switch {
	case create.StartRevision < 0:
		r.refusal = rpctypes.ErrCompacted
	case create.StartRevision>>32 == shardapi.NoOneRevision>>32:
		r.refusal = errMergedRevision
	case len(end) > 0 && string(end) != "\x00" && bytes.Compare(key, end) >= 0:
		r.refusal = errEmptyRange
	}
	if r.refusal != nil {
		end = nil // the key's hub supplies the refusal's header
	}
	hub, keys, err := resolve(key, end)
	if err == nil {
		r.hub, r.name = hub, nameInterest(keys, create.PrevKv)
	} else if r.refusal == nil {
		r.refusal = err
	}
}

// handle reports false if the request must wait. Like etcd, it ignores one of an unknown kind.
func (s *stream) handle(r *request) bool {
	switch m := &r.message; {
	case m.GetCreateRequest() != nil:
		if time.Now().Before(r.due) {
			return false
		}
		reply := response{hub: r.hub, created: true}
		if r.hub != nil {
			s.use(r.hub)
			if !r.barrier.read.reached.Load() {
				return false
			}
			reply.revision = r.barrier.revision
		}
		s.create(r, reply)
	case m.GetCancelRequest() != nil:
		if w := s.watchers[m.GetCancelRequest().WatchId]; w != nil {
			s.drop(w)
			s.send(response{hub: w.hub, revision: w.hub.revision(), id: w.id, canceled: true})
		}
	case m.GetProgressRequest() != nil:
		s.requestProgress()
	}
	return true
}

func (s *stream) create(r *request, reply response) {
	w, err := s.newWatcher(r)
	if err != nil {
		s.refuse(r.message.GetCreateRequest(), reply, err)
		return
	}
	reply.id = w.id
	s.send(reply)
	// History may outlast a compaction for the sake of watches under way, but no new one may start in it.
	if compacted := r.barrier.compacted; w.start != 0 && w.start < compacted || r.barrier.movedOut {
		s.endAsCompacted(w, compacted)
		return
	}
	if isOfLaterEpoch(w.start, r.barrier.revision) {
		s.endAsCompacted(w, max(r.barrier.compacted, 1))
		return
	}
	if w.notify {
		s.scheduleNotices(w.hub)
	}
	s.deliver(w)
}

// isOfLaterEpoch reports whether a watch may come from a history that a restore with a slow clock has replaced, and so
// would wait for ever. One epoch ahead is a little less than RevisionsPerEpoch once the shard has taken writes.
func isOfLaterEpoch(start, revision int64) bool {
	return revision >= shardapi.RevisionsPerEpoch && start-revision > shardapi.RevisionsPerEpoch/2
}

// mayBeOfProxy knows the options of every watch by etcd's grpc-proxy. It passes on no end of a watch but a
// compaction, so its client would wait for ever on one that is refused.
func (s *stream) mayBeOfProxy(create *pb.WatchCreateRequest) bool {
	return create.PrevKv && create.ProgressNotify && create.WatchId == 0 && !s.conn.RequiresLeader() && s.conn.MayBeOfProxy()
}

// pastEveryWatch heads the end of a proxy's watch. The proxy keeps an ended watch until its last
// client has left, and joins to it every new one that starts after the revision of its last header.
const pastEveryWatch = shardapi.NoOneRevision

func (s *stream) endAsCompacted(w *watcher, compacted int64) {
	s.drop(w)
	notice := response{hub: w.hub, id: w.id, canceled: true, compacted: compacted}
	if w.mayBeOfProxy {
		notice.revision = pastEveryWatch
	}
	s.send(notice)
}

func (s *stream) freeID() int64 {
	for s.watchers[s.nextID] != nil {
		s.nextID++
	}
	s.nextID++
	return s.nextID - 1
}

// start returns a creation's first revision. One that had seen all of an imported etcd's changes goes on from where the shard opened.
func (r *request) start() int64 {
	asked, opening := r.message.GetCreateRequest().StartRevision, r.hub.opening.Load()
	if opening != nil && asked < opening.OpenedAt && opening.OpenedAt == r.barrier.compacted &&
		opening.Unchanged(shardapi.KeyRange{Start: []byte(r.name.start), End: []byte(r.name.end)}, asked) {
		return opening.OpenedAt
	}
	return asked
}

func (s *stream) newWatcher(r *request) (*watcher, error) {
	create := r.message.GetCreateRequest()
	switch {
	case r.refusal != nil:
		return nil, r.refusal
	case create.WatchId != 0 && s.watchers[create.WatchId] != nil:
		return nil, errDuplicateID
	case len(s.watchers) >= r.hub.limits.streamWatches:
		return nil, errStreamIsFull
	}
	start := r.start()
	w := &watcher{
		id:       create.WatchId,
		start:    start,
		created:  r.barrier.revision,
		stream:   s,
		hub:      r.hub,
		next:     cmp.Or(start, r.barrier.revision+1),
		noPut:    slices.Contains(create.Filters, pb.WatchCreateRequest_NOPUT),
		noDelete: slices.Contains(create.Filters, pb.WatchCreateRequest_NODELETE),
		fragment: create.Fragment,
		notify:   create.ProgressNotify,

		mayBeOfProxy:       s.mayBeOfProxy(create),
		startsAtCompaction: start == r.barrier.compacted,
	}
	if err := r.hub.add(w, r.name); err != nil {
		return nil, err
	}
	if w.id == 0 {
		w.id = s.freeID()
	}
	s.watchers[w.id] = w
	s.use(w.hub).watchers++
	return w, nil
}
