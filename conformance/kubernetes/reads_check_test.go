package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/internal/wire/pause"
)

// A history is what an apiserver gave for one query: a list, and a watch from there on.
type history struct {
	query
	accept string
	first  []change

	mu      sync.Mutex
	changes []change
}

func (h *history) String() string {
	return fmt.Sprintf("%s?%s&%s by %s in %s", h.kind.path(h.namespace), h.labels, h.fields, h.user, h.accept)
}

func startHistory(ctx context.Context, t *testing.T, running *sync.WaitGroup, q query, accept string, apiserver *kubernetes.Clientset) *history {
	first, version, err := list(ctx, q.request(apiserver, accept, listConsistently, 0).MaxRetries(10)) // its cache may still be loading
	must(t, err)
	h := &history{query: q, accept: accept, first: first}
	running.Go(func() {
		for pause.For(ctx, 10*time.Millisecond) {
			err := follow(ctx, q.request(apiserver, accept, watchFrom, version), func(c change) bool {
				h.mu.Lock()
				defer h.mu.Unlock()
				version = c.version
				if c.kind != watch.Bookmark {
					h.changes = append(h.changes, c)
				}
				return true
			})
			if apierrors.IsResourceExpired(err) {
				t.Errorf("the apiserver's own watch of %v has a gap: %v", h, err)
				return
			}
		}
	})
	return h
}

// newest returns the version of the last change so far.
func (h *history) newest() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.changes) == 0 {
		return 0
	}
	return h.changes[len(h.changes)-1].version
}

// newestListed returns the version of the newest object that an apiserver lists now.
func (h *history) newestListed(t *testing.T, apiserver *kubernetes.Clientset) (newest int64) {
	items, _, err := list(t.Context(), h.request(apiserver, h.accept, listConsistently, 0))
	must(t, err)
	for _, item := range items {
		newest = max(newest, item.version)
	}
	return newest
}

// through returns how many changes there are up to a version, inclusive.
func (h *history) through(version int64) int {
	return sort.Search(len(h.changes), func(i int) bool { return h.changes[i].version > version })
}

// objectsAfter returns the objects after so many changes, as additions in the order of their names.
func (h *history) objectsAfter(count int) []change {
	objects := map[string]change{}
	for _, c := range slices.Concat(h.first, h.changes[:count]) {
		if c.kind == watch.Deleted {
			delete(objects, c.name)
		} else {
			c.kind = watch.Added
			objects[c.name] = c
		}
	}
	return slices.SortedFunc(maps.Values(objects), byName)
}

func byName(a, b change) int { return strings.Compare(a.name, b.name) }

// checkEvents wants every change after a version, in order, as far as the events go. A bookmark neither goes back nor passes a change.
func (h *history) checkEvents(got []change, from int64) error {
	next := h.through(from)
	for _, c := range got {
		switch {
		case c.kind == watch.Bookmark && (c.version < from || h.through(c.version) != next || c.endsInitial):
			return fmt.Errorf("after version %d came the bookmark %v, and the apiserver's next change is %v", from, c, h.changes[next:min(next+1, len(h.changes))])
		case c.kind == watch.Bookmark:
		case next == len(h.changes) || c != h.changes[next]:
			return fmt.Errorf("after version %d came %v, and the apiserver's next change is %v", from, c, h.changes[next:min(next+1, len(h.changes))])
		default:
			next++
		}
		from = c.version
	}
	return nil
}

// checkUnmarked is for a watch whose initial events have no marked end. They must be the objects at some version from least on.
func (h *history) checkUnmarked(got []change, least int64) error {
	for count := h.through(least); count <= len(h.changes); count++ {
		objects := h.objectsAfter(count)
		initial := got[:min(len(objects), len(got))] // a fault may have cut them short
		unmatched := slices.Clone(objects)
		for _, c := range initial {
			unmatched = slices.DeleteFunc(unmatched, func(object change) bool { return object == c })
		}
		if count > 0 {
			least = max(least, h.changes[count-1].version)
		}
		if len(unmatched) == len(objects)-len(initial) && h.checkEvents(got[len(initial):], least) == nil {
			return nil
		}
	}
	return errors.New("these are not the objects at any version that is new enough, and the changes since")
}

// answered reports whether it brought a list or an event.
func (x *read) answered() bool { return len(x.got) > 0 || !x.form.has("watch") && x.err == nil }

// check compares an answer with the history.
func (x *read) check() error {
	least := x.atLeast
	switch {
	case x.form.has("$V"):
		least = x.version
	case x.form.has("resourceVersion=0"):
		least = 0
	}
	checkObjects := func(objects []change, version int64) error {
		want := x.objectsAfter(x.through(version))
		if version < max(least, 1) || !slices.Equal(objects, want) {
			return fmt.Errorf("the objects are at version %d, which must be at least %d, and the apiserver then had %v", version, least, want)
		}
		return nil
	}
	end := slices.IndexFunc(x.got, func(c change) bool { return c.endsInitial })
	switch {
	case !x.answered():
		return nil
	case !x.form.has("watch"):
		return checkObjects(x.got, x.listed)
	case !x.form.has("allowWatchBookmarks") && slices.ContainsFunc(x.got, func(c change) bool { return c.kind == watch.Bookmark }):
		return errors.New("it did not ask for bookmarks")
	case x.form == watchFrom || x.form == watchWithoutMarks:
		return x.checkEvents(x.got, x.version)
	case end >= 0: // from 1.34 on, an apiserver marks it for watchAnyVersion too
		version := x.got[end].version
		return errors.Join(checkObjects(slices.SortedFunc(slices.Values(x.got[:end]), byName), version), x.checkEvents(x.got[end+1:], version))
	case x.form.has("sendInitialEvents") && slices.ContainsFunc(x.got, func(c change) bool { return c.kind != watch.Added }):
		return errors.New("the initial events have no end")
	}
	return x.checkUnmarked(x.got, least)
}

// brokenConnection matches the errors of a request whose caller gave up, or whose gateway or apiserver went away.
var brokenConnection = regexp.MustCompile(`context canceled|deadline exceeded|connection re(set|fused)|broken pipe|EOF|GOAWAY|http2: |stream error|closed network connection`)

// A restart lasts until the apiserver is ready. Before that it forbids everybody, since it has yet to read the roles.
type restart struct{ killed, ready time.Time }

// outcome names how a read ended, and says whether a fault explains that.
func (x *read) outcome(restarts []restart) (name string, explained bool) {
	status, isStatus := errors.AsType[*apierrors.StatusError](x.err)
	switch {
	case x.err == nil:
		return "answered", true
	case brokenConnection.MatchString(x.err.Error()):
		return "broken off", true
	case apierrors.IsForbidden(x.err):
		return "403", slices.ContainsFunc(restarts, func(r restart) bool { return x.sent.Before(r.ready) && x.ended.After(r.killed) })
	case isStatus:
		code := status.Status().Code
		return fmt.Sprint(code), slices.Contains([]int32{http.StatusGone, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, code)
	}
	return "failed", false
}

// A readRecord has every read that went to a gateway while objects changed.
type readRecord struct {
	auditLog string
	restarts []restart

	mu     sync.Mutex
	reads  []*read
	counts map[form]map[string]int // of lists, and of each type of event
}

func (r *readRecord) add(x *read) {
	r.mu.Lock()
	defer r.mu.Unlock()
	x.userAgent = fmt.Sprint("read/", len(r.reads))
	r.reads = append(r.reads, x)
}

func (r *readRecord) count(f form, what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts[f] == nil {
		r.counts[f] = map[string]int{}
	}
	r.counts[f][what]++
}

// awaitEveryKindOfAnswer keeps the comparison from passing on too little.
func (r *readsTest) awaitEveryKindOfAnswer() {
	for _, f := range forms {
		wanted := []string{"a list"}
		if f.has("watch") {
			wanted = []string{"ADDED", "MODIFIED", "DELETED"}
		}
		if f.has("allowWatchBookmarks") {
			wanted = append(wanted, "BOOKMARK")
		}
		for _, what := range wanted {
			eventually(r.t, patience, fmt.Sprintf("%s for %q", what, f), func() bool {
				r.record.mu.Lock()
				defer r.record.mu.Unlock()
				return r.record.counts[f][what] > 0
			})
		}
	}
}

func (r *readsTest) checkRecord() {
	const mostShown = 10
	outcomes, changes, wrong := map[string]int{}, 0, 0
	for _, x := range r.record.reads {
		outcome, explained := x.outcome(r.record.restarts)
		outcomes[outcome]++
		changes += len(x.got)
		err := x.check()
		if !explained {
			err = errors.Join(err, errors.New("no fault explains its end"))
		}
		if err != nil {
			wrong++
		}
		if err != nil && wrong <= mostShown {
			r.t.Errorf("%s: %q with version %d at gateway %d, for %v: %v\nIt ended with %v, after %v",
				x.sent.Format("15:04:05.000"), x.form, x.version, x.gateway, x.history, err, x.err, x.got[:min(len(x.got), 30)])
		}
	}
	r.t.Logf("%d reads brought %d objects and events, and %d were wrong. They ended: %v", len(r.record.reads), changes, wrong, outcomes)
}

// checkAuditLog wants an entry, with the right user, for each read that the policy logs and that brought something.
func (r *readsTest) checkAuditLog() {
	text, err := os.ReadFile(r.record.auditLog)
	must(r.t, err)
	logged := map[string]string{}
	for line := range strings.Lines(string(text)) {
		var entry struct {
			UserAgent string
			User      struct{ Username string }
			ObjectRef struct{ Resource, Namespace, Name string }
		}
		if json.Unmarshal([]byte(line), &entry) == nil { // a kill can cut a line short
			logged[entry.UserAgent] = fmt.Sprint(entry.User, entry.ObjectRef)
		}
	}
	for _, x := range r.record.reads {
		want := fmt.Sprintf("{%s} {%s %s %s}", x.user, x.kind.resource, x.namespace, strings.TrimPrefix(x.fields, "metadata.name="))
		if (x.kind == secretKind || x.kind == driverKind) && x.answered() && logged[x.userAgent] != want {
			r.t.Fatalf("for %q of %v, the audit log has %q", x.form, x.history, logged[x.userAgent])
		}
	}
}
