package served

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/watchlog"
	"example.com/keyspace.git/internal/gateway/watchstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	tickEvery = 100 * time.Millisecond
	// A feed counts as open, or as alive, for this long after it was last seen to be. That bridges the change from one upstream watch to the next.
	lately = time.Second
	// A feed that no apiserver has served for this long ends its watches.
	longestSilence = time.Minute
	// A caller hears of a newer version each minute, so it can resume after a few minutes away. A feed is kept as long with no caller, and its log with no apiserver.
	historyAge = 5 * time.Minute
	// A single object's event is kept only for the callers that watch it already.
	namedFrameAge = 30 * time.Second
)

var errDisordered = errors.New("the apiserver has sent an event with no version, or out of order")

// A Feed has the events and the snapshots of one selection, in one encoding. It is safe for concurrent use.
type Feed struct {
	feedKey
	server   *Server
	wantedAt time.Time // the server's lock guards it

	// openAt is when an upstream watch was last seen to be open, and aliveAt when that also had an apiserver that showed signs of life.
	openAt, aliveAt atomic.Pointer[time.Time]
	// doubtedSince is nil while the feed is current, and missedSince unless its last rounds have missed the store's version. See proof.go.
	doubtedSince, missedSince atomic.Pointer[time.Time]
	leftLateAt                atomic.Pointer[time.Time] // when it last gave up a log that only late apiservers could continue
	failed                    failedProofs
	snapshots                 [forms]snapshots
	forbidden                 atomic.Bool // the gateway's user has been refused the resource, and no round has gone well since

	mu         sync.Mutex
	log        *watchlog.Log // or nil
	gap        *gap          // or nil. The log goes on from its end
	counted    int64         // the log's bytes, as the server and the room know them
	edition    int64         // rises with each event, and each new log
	goal       uint64        // the store's version in this round, until the log has come to it. Otherwise 0
	soundFloor uint64        // the version at which the log began, or last crossed a gap
	gathering  bool          // see gather.go
}

func startFeed(s *Server, key feedKey) *Feed {
	f := &Feed{feedKey: key, server: s}
	for form := range forms {
		f.snapshots[form] = snapshots{feed: f, form: form, fromCache: &snapshots{feed: f, form: form}}
	}
	f.markUnknown()
	ctx, stop := context.WithCancel(s.ctx)
	go func() {
		(&follower{feed: f}).run(ctx)
		f.replaceLog(nil)
		f.markCurrent() // so that nobody waits for it
	}()
	go func() {
		defer stop()
		f.tend(ctx)
	}()
	return f
}

func isRecent(at *atomic.Pointer[time.Time], within time.Duration) bool {
	last := at.Load()
	return last != nil && time.Since(*last) < within
}

func markNow(at *atomic.Pointer[time.Time]) { at.Store(new(time.Now())) }

func (f *Feed) isOpen() bool { return isRecent(&f.openAt, lately) }

func (f *Feed) isCurrent(within time.Duration) bool {
	return isRecent(&f.aliveAt, within) && f.doubtedSince.Load() == nil && !f.isBehind()
}

// tend keeps the log within its limits, ends the watches while the feed is silent or late, and returns when nobody wants the feed.
func (f *Feed) tend(ctx context.Context) {
	for pause.For(ctx, lately) {
		readers := 0
		f.mu.Lock()
		if f.log != nil {
			f.trimLocked()
			readers = f.log.Readers()
		}
		if readers > 0 {
			f.dismissIfStaleLocked()
		}
		f.mu.Unlock()
		if readers == 0 && f.server.retireIfUnwanted(f) {
			return
		}
	}
}

func (f *Feed) dismissIfStaleLocked() {
	var why string
	switch {
	case !isRecent(&f.aliveAt, longestSilence):
		why = "no apiserver has served it for a minute"
	case lasted(&f.missedSince, longestLag):
		why = "its own watch stays behind the store"
	case f.doubtedTooLong():
		why = "no apiserver has shown for five minutes that its cache is current"
	default:
		return
	}
	f.server.Log.Warn("ending the watches that the gateway serves of a resource, since "+why, "resource", f.name)
	f.log.Dismiss()
}

// trimLocked leaves the log half of what the other feeds do not use. So busy feeds get equal parts, and a new one always finds some.
func (f *Feed) trimLocked() {
	usedByOthers := f.server.logBytes.Load() - f.counted
	limits := watchlog.Limits{Bytes: (f.server.Bytes - usedByOthers) / 2, FrameAge: historyAge, ChangeAge: historyAge}
	if f.byName {
		limits.FrameAge = namedFrameAge
	}
	f.log.Trim(time.Now(), limits)
	if f.gap != nil && (f.log.Floor() > f.gap.to || time.Since(f.gap.at) > historyAge) {
		f.gap = nil
	}
	f.countLocked(f.log.Bytes() + f.gap.bytes())
}

func (f *Feed) countLocked(bytes int64) {
	f.server.logBytes.Add(bytes - f.counted)
	f.server.Room.Count(bytes - f.counted)
	f.counted = bytes
}

// replaceLog ends the watches of the present log. next may be nil.
func (f *Feed) replaceLog(next *watchlog.Log) {
	f.openAt.Store(nil)
	f.aliveAt.Store(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.log != nil {
		f.log.Close()
	}
	f.log, f.gap, f.soundFloor = next, nil, 0
	if next != nil {
		f.soundFloor = next.Floor()
	}
	f.edition++
	f.countLocked(0)
}

// version returns how far the log has come, if there is one.
func (f *Feed) version() (version uint64, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.log == nil {
		return 0, false
	}
	return f.log.Version(), true
}

// record takes an event other than an error. Only the follower calls it, while there is a log.
func (f *Feed) record(event watchstream.Event, frame []byte) error {
	version, ok := VersionOf(event.ResourceVersion)
	if !ok {
		return errDisordered
	}
	if f.large && event.Type != watch.Bookmark {
		frame = bothForms(frame)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.checkGoalLocked()
	if event.Type == watch.Bookmark {
		f.log.Advance(version)
		return nil
	}
	if !f.log.Append(time.Now(), objectKey(string(event.Namespace), string(event.Name)), version, frame) {
		return errDisordered
	}
	f.edition++
	f.gatherLocked()
	f.trimLocked()
	return nil
}

// currentEdition returns a number that changes whenever the objects do, or 0 if the feed cannot tell.
func (f *Feed) currentEdition() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isCurrent(lately) {
		return 0
	}
	return f.edition
}

// join places a watch after a version.
func (f *Feed) join(a *Answer, object string, after uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.gap != nil && after < f.gap.to && f.gap.unchanged(object, after) {
		after = f.gap.to
	}
	return f.takesLocked(after) && f.log.Join(&a.cursor, a, object, after)
}

// Recovering reports whether the feed may soon resume watches that the apiservers cannot.
func (f *Feed) Recovering() bool {
	_, hasLog := f.version()
	return hasLog && !f.isOpen()
}
