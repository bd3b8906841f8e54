package served

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/watchlog"
	"example.com/keyspace.git/internal/gateway/watchstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// An apiserver sends a bookmark shortly before a watch's timeout. So a feed is a row of short watches, called rounds, each at an apiserver chosen anew.
	// The round after any change is brief. That soon brings the feed to a version from which an apiserver that has just started can go on.
	usualRound, briefRound = 10 * time.Second, 4 * time.Second
	askTimeout             = 3 * time.Second
	longestRest            = 5 * time.Second
)

var (
	errExpired    = errors.New("the apiserver no longer has the events after the feed's version")
	errWentBack   = errors.New("the store's version is below the feed's, so it has been restored")
	errServerSwap = errors.New("other apiservers are the healthiest now")
	errSilent     = errors.New("no apiserver has served the feed for minutes")
	errCutShort   = errors.New("the apiserver has ended the watch at once")
)

// A follower fills a feed's log. It runs on one goroutine.
type follower struct {
	feed      *Feed
	expired   []apiserver // that cannot go on from expiredAt
	expiredAt uint64
	place     watchstream.Place // of the log's last event
	restarts  int               // of the log, since a round last went well
	began     time.Time         // the log
}

func (w *follower) run(ctx context.Context) {
	length := briefRound
	for rest := time.Duration(0); ctx.Err() == nil && pause.For(ctx, rest); {
		err := w.round(ctx, length)
		wasBrief := length == briefRound
		length = briefRound
		switch {
		case err == nil:
			length, rest, w.expired, w.restarts = usualRound, 0, nil, 0
		case errors.Is(err, errMissed) && wasBrief: // which may be too short for the events that it has to catch up with
			length, rest = usualRound, 0
		case errors.Is(err, errServerSwap), errors.Is(err, errUnproven), errors.Is(err, errMissed), errors.Is(err, errExpired) && w.restarts < mostRestarts:
			rest = 0
		case errors.Is(err, errWentBack), errors.Is(err, errDisordered), errors.Is(err, errSilent):
			w.dropLog(err)
			rest = lately
		case w.feed.isOpen():
			rest = tickEvery / 10
		default:
			rest = min(2*rest+tickEvery/10, w.longestRest())
		}
		if ctx.Err() == nil {
			w.report(err)
		}
	}
}

// longestRest is short while callers wait for the feed's events.
func (w *follower) longestRest() time.Duration {
	_, hasLog := w.feed.version()
	if hasLog {
		return lately / 2
	}
	return longestRest
}

func (w *follower) report(err error) {
	refusal, refused := errors.AsType[*upstream.StatusError](err)
	switch {
	case refused && refusal.Code == http.StatusForbidden && !w.feed.forbidden.Swap(true):
		w.feed.server.Log.Warn("forwarding watches that the gateway could serve itself. That needs the roles in gateway-direct-rbac.yaml", "resource", w.feed.name, "error", err)
	case err == nil && w.feed.forbidden.Swap(false):
		w.feed.server.Log.Info("serving watches again", "resource", w.feed.name)
	}
}

func (w *follower) dropLog(why error) {
	if isRecent(&w.feed.openAt, longestSilence) {
		w.feed.server.Log.Warn("ending the watches that the gateway serves of a resource", "resource", w.feed.name, "because", why)
	}
	w.feed.replaceLog(nil)
	w.expired, w.place = nil, watchstream.Place{}
}

func (w *follower) silent() bool {
	return time.Since(w.began) > historyAge && !isRecent(&w.feed.aliveAt, historyAge)
}

// round follows one upstream watch to its end, and begins a new log first if there is none that an apiserver can continue.
func (w *follower) round(ctx context.Context, length time.Duration) error {
	f := w.feed
	if !f.isOpen() {
		f.markUnknown()
	}
	servers := f.server.healthiest()
	from, hasLog := f.version()
	if w.place.Rewinds() {
		from = w.place.ResumeAfter()
	}
	if from != w.expiredAt {
		w.expired = nil
	}
	able := without(servers, w.expired...)
	switch {
	case hasLog && w.silent():
		return errSilent
	case len(able) == 0 && w.place.Rewinds():
		w.place.ForgoRewind()
		return errExpired
	case len(able) == 0:
		return w.passExpiry(ctx, f.failed.choose(servers), from, errExpired)
	case len(able) < len(servers) && lasted(&f.missedSince, logPatience):
		return w.leaveLate(ctx, able, without(servers, able...), from)
	}
	server := f.failed.choose(able)
	if !hasLog {
		var err error
		server, from, err = f.longestHistory(ctx, f.failed.best(servers), w.restarts)
		if err != nil {
			return err
		}
		f.replaceLog(watchlog.New(from, f.byName))
		w.began = time.Now()
		w.restarts++
	}
	err := f.judge(ctx, server, servers, w.watch(ctx, server, servers, from, length, len(able) == 1))
	if errors.Is(err, errExpired) {
		w.expired, w.expiredAt = append(w.expired, server), from
	}
	return err
}

// leaveLate is for a log that only late apiservers can continue.
func (w *follower) leaveLate(ctx context.Context, late, others []apiserver, reached uint64) error {
	err := w.passExpiry(ctx, w.feed.failed.choose(others), reached, errBehind)
	for _, server := range late {
		w.feed.failed.note(server)
	}
	markNow(&w.feed.leftLateAt)
	return err
}

// passExpiry is for a log that no apiserver can continue. It crosses the gap if that may save callers their lists, and otherwise drops the log.
func (w *follower) passExpiry(ctx context.Context, server apiserver, reached uint64, why error) error {
	f := w.feed
	if !f.byName || f.openAt.Load() == nil {
		w.dropLog(why)
		return errExpired
	}
	g, err := f.readGap(ctx, server, reached)
	refusal, refused := errors.AsType[*upstream.StatusError](err)
	switch {
	case err == nil:
		f.crossGap(g)
		w.expired, w.place = nil, watchstream.Place{}
		w.restarts++
		return errExpired
	case errors.Is(err, errTooLarge), refused && refusal.Code == http.StatusGone:
		w.dropLog(err)
	}
	return err
}

func (w *follower) watch(ctx context.Context, server apiserver, servers []apiserver, from uint64, length time.Duration, alone bool) error {
	f := w.feed
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	began := time.Now()
	deadline := time.AfterFunc(briefRound+askTimeout, func() { end(context.DeadlineExceeded) })
	defer deadline.Stop()
	var opened atomic.Bool
	helpers.Go(func() { end(w.supervise(ctx, server, servers, length, &opened)) })
	helpers.Go(func() { end(f.prove(ctx, server, without(servers, server), from, alone)) })
	headCame := func() {
		opened.Store(true)
		deadline.Reset(length + askTimeout)
	}
	w.place.Rewind()
	err := f.readWatch(ctx, server, watchQuery(from, length), headCame, func(event watchstream.Event, frame []byte) error {
		if f.isOpen() {
			markNow(&f.aliveAt)
		}
		if version, _ := VersionOf(event.ResourceVersion); !w.place.Take(event, version) {
			return nil
		}
		return f.record(event, frame)
	})
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err == nil && time.Since(began) < lately:
		return errCutShort
	}
	return err
}

// supervise tells the feed that it is open and alive while that holds, and returns why the round must end.
// A refusal of the version comes just after the answer's head, so the feed counts as open only from a later tick.
func (w *follower) supervise(ctx context.Context, server apiserver, servers []apiserver, length time.Duration, opened *atomic.Bool) error {
	for tick, wasOpen := tickEvery/5, false; pause.For(ctx, tick); wasOpen = opened.Load() {
		// The head itself is a sign of life, also from an apiserver that is too busy to pass its checks.
		if wasOpen && (server.Ready() || tick != tickEvery) {
			markNow(&w.feed.aliveAt)
		}
		if wasOpen {
			tick = tickEvery
			markNow(&w.feed.openAt)
		}
		// A brief round at a healthy apiserver is left to come to its bookmark.
		now := w.feed.server.healthiest()
		if !slices.Contains(now, server) || length > briefRound && !slices.Equal(servers, now) {
			return errServerSwap
		}
	}
	return nil
}

func watchQuery(from uint64, length time.Duration) url.Values {
	return url.Values{
		"watch": {"true"}, "allowWatchBookmarks": {"true"},
		"resourceVersion": {strconv.FormatUint(from, 10)}, "timeoutSeconds": {strconv.Itoa(int(length / time.Second))},
	}
}

// An expiry is an errExpired that says from which version the apiserver could go on, or has 0.
type expiry struct{ oldest uint64 }

func (expiry) Error() string { return errExpired.Error() }
func (expiry) Unwrap() error { return errExpired }

var tooOld = regexp.MustCompile(`too old resource version: \d+ \((\d+)\)|resourceVersion for the provided watch is too old|has been compacted`)

// readWatch passes on a watch's events until it ends, or take fails. The frames are lent. No error has any of an event's text.
func (f *Feed) readWatch(ctx context.Context, server apiserver, query url.Values, opened func(), take func(watchstream.Event, []byte) error) error {
	response, err := f.get(ctx, server, query, "identity")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	opened()
	splitter, buffer := watchstream.Splitter{Encoding: f.encoding}, make([]byte, 32<<10)
	for {
		n, readErr := response.Body.Read(buffer)
		for data := buffer[:n]; len(data) > 0 && err == nil; {
			var frame []byte
			frame, data, err = splitter.Next(data)
			if frame != nil {
				err = f.takeFrame(frame, take)
			}
		}
		switch {
		case err != nil, errors.Is(readErr, io.EOF):
			return err
		case readErr != nil:
			return readErr
		}
	}
}

func (f *Feed) takeFrame(frame []byte, take func(watchstream.Event, []byte) error) error {
	event, err := f.encoding.Read(frame)
	if err != nil {
		return err
	}
	if event.Type != watch.Error {
		return take(event, frame)
	}
	found := tooOld.FindSubmatch(event.Object)
	if found == nil {
		return errors.New("the apiserver has ended the watch with an error")
	}
	oldest, _ := VersionOf(found[1])
	return expiry{oldest}
}

// get asks for the feed's objects as the gateway's own user.
func (f *Feed) get(ctx context.Context, server apiserver, query url.Values, acceptEncoding string) (*http.Response, error) {
	response, err := server.Get(ctx, f.uri(query), mediaTypes[f.encoding], acceptEncoding)
	if err != nil {
		return nil, err
	}
	encoding, known := watchstream.EncodingOf(response.Header.Get("Content-Type"))
	if !known || encoding != f.encoding {
		return nil, errors.Join(fmt.Errorf("the apiserver has not answered in %s", mediaTypes[f.encoding]), response.Body.Close())
	}
	return response, nil
}

// probeURI is that of a list of one object, which need not exist.
func (f *Feed) probeURI() string {
	return f.path(metav1.NamespacePublic) + "?fieldSelector=metadata.name%3D" + questionLabel
}

// storeVersion reads the store's present version through an apiserver.
func (f *Feed) storeVersion(ctx context.Context, server apiserver) (uint64, error) {
	return listVersion(ctx, server, f.probeURI())
}

// cacheVersion reads how far an apiserver's cache has come.
func (f *Feed) cacheVersion(ctx context.Context, server apiserver) (uint64, error) {
	return listVersion(ctx, server, f.probeURI()+"&resourceVersion=0")
}

func listVersion(ctx context.Context, server apiserver, uri string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var list struct{ Metadata metav1.ListMeta }
	err := server.Ask(ctx, http.MethodGet, uri, "", nil, &list)
	if err != nil {
		return 0, err
	}
	version, ok := VersionOf([]byte(list.Metadata.ResourceVersion))
	if !ok {
		return 0, errors.New("the apiserver's list has no version")
	}
	return version, nil
}
