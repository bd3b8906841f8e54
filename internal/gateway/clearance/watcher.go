package clearance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	watchTime = time.Second
	// A watch that has not ended this long after its time is left for another apiserver's, before the mirror goes stale.
	watchGrace  = 1500 * time.Millisecond
	listTimeout = time.Minute

	catchUpTimeout = 2 * time.Second
	// A consistent list is repeated at the next apiserver, since one may have met a silent router.
	repeatAfter, mostRepeats = 250 * time.Millisecond, 3
)

var (
	errNoneReady = errors.New("no apiserver is ready")
	errCutShort  = errors.New("a watch ended early")
	// errOutage means that neither the gateway nor its apiservers can read the rules. An apiserver would judge a forwarded
	// renewal by its caches, so the gateway goes on judging by those too. See journal/bugs/an-outage-of-the-rules-fails-renewals.md.
	errOutage = errors.New("the shard that holds the rules is down")
)

// A recipient is a mirror, as its watcher sees it.
type recipient interface {
	replace([]object)
	change(_ *object, exists bool)
	learn(began time.Time, err error)
	hold(time.Time)
	setHeld(time.Time)
	evidence(Resource) evidence
}

// A watcher feeds a mirror from the apiservers, while the store cannot.
//
// An informer cannot tell a quiet watch from a dead one. So a watcher asks for one short watch after another,
// and each that the apiserver ends on time shows that the mirror had all that this apiserver knew when it began.
// An apiserver that is cut off from the store ends watches on time too, so before each it must show that it is current.
type watcher struct {
	*source
	mirror recipient

	paths    []string    // of the resource in each version of the API. The one that was last found is first
	version  string      // from which to watch, or "" to list
	inTurn   []APIServer // the one that failed last is at the end
	inOutage bool
}

// startWatcher goes on from a revision of the store, or lists for 0. Once stop has returned, the mirror is left alone.
func startWatcher(ctx context.Context, from *source, to recipient, revision int64) (stop func()) {
	w := &watcher{source: from, mirror: to, paths: versionsOf(from.path)}
	if revision > 0 && from.place.Load() == inTheStore {
		w.version = strconv.FormatInt(revision, 10)
	}
	for _, i := range rand.Perm(len(from.servers)) {
		w.inTurn = append(w.inTurn, from.servers[i])
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { w.run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (w *watcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		err := w.advance(ctx)
		w.mirror.learn(began, err)
		if errors.Is(err, errNoneReady) {
			w.mirror.hold(began)
		}
		if errors.Is(err, errNoneReady) || err != nil && w.mirror.evidence(Leases).fault() != nil {
			w.version = "" // the store may have been restored meanwhile
		}
		if err != nil || w.version == "" {
			pause.For(ctx, watchTime-time.Since(began))
		}
	}
}

// advance lists or watches once, at the healthiest apiserver that is ready and current, and has the resource.
func (w *watcher) advance(ctx context.Context) error {
	healthiestFirst := func(a, b APIServer) int { return cmp.Compare(b.Health(), a.Health()) }
	ready := slices.DeleteFunc(slices.SortedStableFunc(slices.Values(w.inTurn), healthiestFirst), func(s APIServer) bool { return !s.Ready() })
	err := errNoneReady
	for ; len(ready) > 0; ready = ready[1:] {
		var present witness
		switch present, err = w.catchUpInAnyVersion(ctx, ready); {
		case err == nil:
			return w.follow(ctx, present)
		case errors.Is(err, errOutage):
			return cmp.Or(w.followCache(ctx, ready[0]), errOutage)
		case !notFound(err):
			return err
		}
	}
	if notFound(err) && optional(w.path) {
		w.mirror.replace(nil)
		w.version = ""
		return nil
	}
	return err
}

func (w *watcher) catchUpInAnyVersion(ctx context.Context, servers []APIServer) (present witness, err error) {
	for range w.paths {
		present, err = w.catchUp(ctx, w.paths[0], servers)
		if !notFound(err) {
			break
		}
		w.paths = append(w.paths[1:], w.paths[0])
	}
	return present, err
}

func (w *watcher) follow(ctx context.Context, present witness) error {
	if had, _ := strconv.ParseInt(w.version, 10, 64); had > present.version || w.inOutage { // the store may have been restored
		w.version, w.inOutage = "", false
	}
	err := w.step(ctx, present.server, "")
	if err == nil {
		w.move(present.server, 0)
	} else {
		w.move(present.server, len(w.inTurn)-1)
	}
	return err
}

// followCache reads the apiservers' caches through an outage. It visits them in turn, since any may have had the last change.
// In a long outage they drop their caches. Their admission then keeps the rules that it had, and so does the mirror.
func (w *watcher) followCache(ctx context.Context, server APIServer) error {
	w.inOutage = true
	w.move(server, len(w.inTurn)-1)
	began := time.Now()
	err := w.step(ctx, server, "?resourceVersion=0")
	if err == nil {
		w.mirror.setHeld(began)
	} else if status, ok := errors.AsType[*upstream.StatusError](err); ok && status.NoCache {
		w.mirror.hold(began)
	}
	return err
}

func (w *watcher) move(server APIServer, to int) {
	at := slices.Index(w.inTurn, server)
	w.inTurn = slices.Insert(slices.Delete(w.inTurn, at, at+1), to, server)
}

// step ends when its apiserver stops being ready, so that a frozen one does not hold a list for all of its time.
func (w *watcher) step(ctx context.Context, server APIServer, listQuery string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for server.Ready() && pause.For(ctx, watchTime/4) {
		}
	}()
	if w.version == "" {
		return w.list(ctx, server, listQuery)
	}
	return w.watch(ctx, server)
}

func notFound(err error) bool { return hasStatus(err, http.StatusNotFound) }

func hasStatus(err error, code int) bool {
	status, ok := errors.AsType[*upstream.StatusError](err)
	return ok && status.Code == code
}

func (w *watcher) list(ctx context.Context, server APIServer, query string) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	body, err := server.Open(ctx, w.paths[0]+query)
	if err != nil {
		return err
	}
	defer body.Close()
	var list struct {
		Metadata metav1.ListMeta
		Items    []object
	}
	err = json.NewDecoder(body).Decode(&list)
	if err != nil {
		return err
	}
	if list.Metadata.ResourceVersion == "" {
		return fmt.Errorf("%s: the answer is not a list", w.path)
	}
	w.mirror.replace(list.Items)
	w.version = list.Metadata.ResourceVersion
	return nil
}

func (w *watcher) watch(ctx context.Context, server APIServer) error {
	ctx, cancel := context.WithTimeout(ctx, watchTime+watchGrace)
	defer cancel()
	began := time.Now()
	body, err := server.Open(ctx, fmt.Sprintf("%s?watch=true&timeoutSeconds=%d&resourceVersion=%s", w.paths[0], watchTime/time.Second, url.QueryEscape(w.version)))
	if err != nil {
		return err
	}
	defer body.Close()
	for changes := json.NewDecoder(body); ; {
		var change struct {
			Type   watch.EventType
			Object object
		}
		switch err := changes.Decode(&change); {
		case errors.Is(err, io.EOF) && time.Since(began) >= watchTime:
			return nil
		case err != nil:
			return fmt.Errorf("%s: %w: %w", w.path, errCutShort, err)
		case change.Type != watch.Added && change.Type != watch.Modified && change.Type != watch.Deleted:
			w.version = ""
			return fmt.Errorf("%s: %w", w.path, errCutShort)
		}
		w.mirror.change(&change.Object, change.Type != watch.Deleted)
		w.version = change.Object.Metadata.ResourceVersion
	}
}

// A witness is an apiserver whose cache has reached the store's present version.
type witness struct {
	server  APIServer
	version int64
}

// catchUp finds a witness, and gives the first apiserver a head start. It fails at once if that one lacks the resource.
func (w *watcher) catchUp(ctx context.Context, path string, servers []APIServer) (witness, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	type answer struct {
		witness
		err error
	}
	answers := make(chan answer, 1+mostRepeats)
	ask := func(server APIServer) {
		version, err := presentVersion(ctx, server, path)
		answers <- answer{witness{server, version}, err}
	}
	go ask(servers[0])
	refused := false
	for repeats, due, failure := 0, time.Tick(repeatAfter), context.DeadlineExceeded; ; {
		select {
		case a := <-answers:
			if failure = a.err; a.err == nil || a.server == servers[0] && notFound(a.err) {
				return a.witness, a.err
			}
			refused = refused || refusal(a.err)
		case <-due:
			if repeats++; repeats > 1 && !refused && w.down.Load() {
				return witness{}, errOutage
			}
			if repeats <= mostRepeats {
				go ask(servers[repeats%len(servers)])
			}
		case <-ctx.Done():
			return witness{}, fmt.Errorf("the present rules cannot be read: %w", failure)
		}
	}
}

// refusal reports whether an apiserver turned the gateway away, which says nothing of its store.
func refusal(err error) bool {
	status, ok := errors.AsType[*upstream.StatusError](err)
	return ok && status.Code < http.StatusInternalServerError && status.Code != http.StatusNotFound
}
