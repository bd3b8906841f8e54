package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/testkit/drill/ledger"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
)

// Before it resumes a watch, clientv3 waits 1.25 ms, and then a quarter longer each time, up to a limit.
const (
	firstResumePause   = 1250 * time.Microsecond
	longestResumePause = 100 * time.Millisecond
)

// progressPeriod is how often kube-apiserver asks for progress while it waits for a watch.
const progressPeriod = 100 * time.Millisecond

var errCompacted = errors.New("the watch's revision has been compacted")

// A Change is one watch event. It is valid only during the call that is given it.
type Change struct {
	KV, Prev etcdwire.KeyValue // Prev is zero for a create, and if the watch has NoPrev
	Deleted  bool
	Arrived  time.Time
}

// A Watch follows a prefix as a Kubernetes informer does: it lists, watches on
// a stream of its own, resumes when that breaks, and lists again if its
// revision has been compacted. It records as wrong any event that is out of
// order, repeated or outside the prefix. Set the exported fields, then call Start.
type Watch struct {
	Pool     *Pool
	Prefix   string
	Recorder *record.Recorder
	// Busy gives the stream the window that a stock client would grow for it, since a megabyte a round trip
	// cannot carry a flood. It also keeps the memory of responses for later ones.
	Busy bool
	// Prompt says that Handle never waits. It then runs on the connection's goroutine, while the response is still in the cache.
	Prompt bool
	// NoPrev leaves previous values out.
	NoPrev bool
	// List brings the watcher up to date by other means, and returns the revision that it reached.
	List func(context.Context) (int64, error)
	// Handle takes each event in turn. It never runs beside List.
	Handle func(*Change)

	reached atomic.Int64           // every change up to this revision is handled or listed
	asked   atomic.Int64           // when progress was last requested, in Unix nanoseconds
	stream  atomic.Pointer[stream] // the latest

	mu      sync.Mutex
	waiting []waiter
	listed  [][2]int64 // ranges of revisions, from exclusive to inclusive, that List stood in for
}

type waiter struct {
	revision int64
	reached  chan struct{}
}

// Start lists and returns once the store has created the watch, which then runs until ctx ends.
func (w *Watch) Start(ctx context.Context) error {
	if err := w.list(ctx); err != nil {
		return err
	}
	stream, err := w.open(ctx)
	if err != nil {
		return fmt.Errorf("watch %s: %w", w.Prefix, err)
	}
	go w.run(ctx, stream)
	return nil
}

// Reached returns the revision up to which the watcher is current.
func (w *Watch) Reached() int64 { return w.reached.Load() }

// Await reports whether the watch reaches a revision within a limit. It asks the store for progress meanwhile.
func (w *Watch) Await(revision int64, limit time.Duration) bool {
	const progressField = 3
	reached := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, waiter{revision, reached})
	w.mu.Unlock()
	w.wake()
	for began := time.Now(); ; {
		select {
		case <-reached:
			return true
		case <-time.After(progressPeriod):
		}
		if time.Since(began) > limit {
			return w.Reached() >= revision
		}
		if now, last := time.Now().UnixNano(), w.asked.Load(); now-last >= int64(progressPeriod) && w.asked.CompareAndSwap(last, now) {
			_ = (*w.stream.Load()).Send(etcdwire.AppendLength(nil, progressField, 0)) // a broken stream is opened again
		}
	}
}

// wake releases those who wait for what the watch has reached.
func (w *Watch) wake() {
	w.mu.Lock()
	defer w.mu.Unlock()
	reached := w.Reached()
	w.waiting = slices.DeleteFunc(w.waiting, func(one waiter) bool {
		if one.revision <= reached {
			close(one.reached)
		}
		return one.revision <= reached
	})
}

// Coverage says what the watch has done with a revision.
func (w *Watch) Coverage(revision int64) ledger.Coverage {
	if revision > w.Reached() {
		return ledger.Ahead
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, span := range w.listed {
		if span[0] < revision && revision <= span[1] {
			return ledger.Skipped
		}
	}
	return ledger.Passed
}

func (w *Watch) list(ctx context.Context) error {
	revision, err := w.List(ctx)
	if err != nil {
		return err
	}
	if revision < w.Reached() {
		w.Recorder.Wrong("a list of %s is at revision %d, after its watch had reached %d", w.Prefix, revision, w.Reached())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listed = append(w.listed, [2]int64{w.reached.Swap(revision), revision})
	return nil
}

func (w *Watch) open(ctx context.Context) (stream, error) {
	request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(w.Prefix), RangeEnd: PrefixEnd(w.Prefix), StartRevision: w.Reached() + 1, PrevKv: !w.NoPrev, ProgressNotify: true,
	}}})
	if err != nil {
		return nil, err
	}
	stream, err := w.Pool.newStream(ctx, pb.Watch_Watch_FullMethodName)
	if err != nil {
		return nil, err
	}
	if w.Busy {
		stream.Widen()
	}
	if err = stream.Send(request); err == nil {
		err = w.receive(stream)
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	w.stream.Store(&stream)
	return stream, nil
}

func (w *Watch) run(ctx context.Context, stream stream) {
	for {
		err := w.receiveAll(stream)
		stream.Close()
		ended, broken := time.Now(), ctx.Err() == nil && !errors.Is(err, errCompacted)
		if broken {
			w.Recorder.Count(record.WatchBreaks, 1)
		}
		for wait := firstResumePause; err != nil; wait = min(wait+wait/4, longestResumePause) {
			if !w.Pool.connected() {
				wait = longestResumePause // clientv3 would be waiting for a connection
			}
			if errors.Is(err, errCompacted) && w.list(ctx) == nil {
				w.Recorder.Count(record.Relists, 1)
			} else if !pause.For(ctx, wait) {
				return
			}
			stream, err = w.open(ctx)
		}
		if broken {
			w.Recorder.Flow(record.Resumes).Time(ended)
		}
	}
}

// receiveAll handles responses until one fails or the stream ends.
func (w *Watch) receiveAll(stream stream) (err error) {
	if !w.Prompt {
		for err == nil {
			err = w.receive(stream)
		}
		return err
	}
	var taking sync.Mutex // guards err, so that no response is handled after the return
	stream.Each(func(message []byte) {
		taking.Lock()
		defer taking.Unlock()
		if err != nil {
			return
		}
		if err = w.take(stream, message); err != nil {
			stream.Close()
		}
	})
	ended := stream.Wait()
	taking.Lock()
	defer taking.Unlock()
	err = cmp.Or(err, ended)
	return err
}

func (w *Watch) receive(stream stream) error {
	message, err := stream.Recv()
	if err != nil {
		return err
	}
	return w.take(stream, message)
}

// take handles one response. Events are read in place, and only the rest goes through the generated code.
func (w *Watch) take(stream stream, message []byte) error {
	defer w.wake()
	if w.Busy {
		defer stream.Reuse(message)
	}
	head, events := splitAtEvents(message)
	if len(events) > 0 && goesOn(head) {
		return w.handle(events)
	}
	var response pb.WatchResponse
	switch err := proto.Unmarshal(head, &response); {
	case err != nil:
		w.Recorder.Wrong("the watch of %s got a malformed response", w.Prefix)
		return err
	case response.CompactRevision != 0:
		return errCompacted
	case response.Canceled:
		return fmt.Errorf("canceled by the store: %q", response.CancelReason)
	case response.Created:
	case response.GetHeader().GetRevision() < w.Reached():
		w.Recorder.Wrong("the watch of %s was told of progress to revision %d, after %d", w.Prefix, response.GetHeader().GetRevision(), w.Reached())
	default:
		w.reached.Store(response.GetHeader().GetRevision())
	}
	return nil
}

// goesOn reports whether a response is well formed, and neither cancels its watch nor tells of a compaction.
func goesOn(head []byte) bool {
	const canceledField, compactRevisionField = 4, 5
	canceled, ok := etcdwire.Int(head, canceledField)
	compacted, _ := etcdwire.Int(head, compactRevisionField)
	return ok && canceled == 0 && compacted == 0
}

// splitAtEvents divides a WatchResponse before its events, which are its last field.
func splitAtEvents(message []byte) (head, events []byte) {
	const eventsField = 11
	for events = message; len(events) > 0; {
		field, _, n := protowire.ConsumeField(events)
		if n < 0 || field == eventsField {
			break
		}
		events = events[n:]
	}
	return message[:len(message)-len(events)], events
}

func (w *Watch) handle(events []byte) error {
	change, prefix := Change{Arrived: time.Now()}, []byte(w.Prefix)
	before := w.Reached()
	last := before
	defer func() { w.reached.Store(last) }()
	for len(events) > 0 {
		event, rest, err := etcdwire.NextEvent(events)
		if err = errors.Join(err, change.KV.Parse(event.KV), change.Prev.Parse(event.PrevKV)); err != nil {
			w.Recorder.Wrong("the watch of %s got a malformed event", w.Prefix)
			return err
		}
		events, change.Deleted = rest, event.Deleted
		switch {
		case event.Revision <= before || event.Revision < last:
			w.Recorder.Wrong("the watch of %s got revision %d after %d", w.Prefix, event.Revision, last)
		case !bytes.HasPrefix(event.Key, prefix):
			w.Recorder.Wrong("the watch of %s got %q", w.Prefix, event.Key)
		default:
			last = event.Revision
			w.Handle(&change)
		}
	}
	return nil
}
