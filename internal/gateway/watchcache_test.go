package gateway

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/apicall"
)

// A mockStore has the objects that mock apiservers list and watch, in JSON.
type mockStore struct {
	mu      sync.Mutex
	changes []mockChange // the one at index i has the version firstVersion+i+1
	changed chan struct{}
	// asked has "USER URI" for each request of a caller, and open counts the watches of each user. The gateway's own has no name.
	asked     []string
	open      map[string]int
	ownLists  int
	forbidden map[string]bool // users
	listDelay time.Duration
	// oldest is where the apiservers' histories begin, if that is later than their starts. The store has none before compacted.
	oldest, compacted int
	restarted         chan struct{}
}

const firstVersion = 100

type mockChange struct{ resource, namespace, name, object string }

func newMockStore() *mockStore {
	return &mockStore{changed: make(chan struct{}), restarted: make(chan struct{}), open: map[string]int{}, forbidden: map[string]bool{}}
}

func locked[T any](s *mockStore, f func() T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f()
}

// restartAll ends every watch, and has the apiservers forget their histories, with what meanwhile changes.
func (s *mockStore) restartAll(restored bool, meanwhile ...mockChange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range meanwhile {
		s.putLocked(c.resource, c.namespace, c.name, 10)
	}
	s.oldest = firstVersion + len(s.changes)
	if restored {
		s.compacted = s.oldest
	}
	close(s.restarted)
	s.restarted = make(chan struct{})
}

func (s *mockStore) version() int {
	return locked(s, func() int { return firstVersion + len(s.changes) })
}

func (s *mockStore) watchesOf(user string) int { return locked(s, func() int { return s.open[user] }) }

func (s *mockStore) forbid(user string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forbidden[user] = true
}

// put changes an object, and returns its version.
func (s *mockStore) put(resource, namespace, name string, bytes int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.putLocked(resource, namespace, name, bytes)
}

func (s *mockStore) putLocked(resource, namespace, name string, bytes int) int {
	version := firstVersion + len(s.changes) + 1
	object := fmt.Sprintf(`{"metadata":{"name":%q,"namespace":%q,"resourceVersion":"%d"},"fromANewerRelease":%q}`, name, namespace, version, strings.Repeat("x", bytes))
	s.changes = append(s.changes, mockChange{resource, namespace, name, object})
	close(s.changed)
	s.changed = make(chan struct{})
	return version
}

// apiserver serves the store as one whose history begins now.
func (s *mockStore) apiserver() http.HandlerFunc {
	oldest := s.version()
	return func(w http.ResponseWriter, r *http.Request) {
		user, query := r.Header.Get("X-Remote-User"), r.URL.Query()
		name, _ := strings.CutPrefix(query.Get("fieldSelector"), "metadata.name=")
		namespace := apicall.Of(r.Method, r.URL.Path, "").Namespace
		selects := func(c mockChange) bool {
			return c.resource == path.Base(r.URL.Path) && cmp.Or(name, c.name) == c.name && cmp.Or(namespace, c.namespace) == c.namespace && !query.Has("labelSelector")
		}
		w.Header().Set("Content-Type", "application/json")
		forbidden := locked(s, func() bool {
			if user != "" {
				s.asked = append(s.asked, user+" "+r.RequestURI)
			} else if name == "" && (!query.Has("watch") || query.Has("sendInitialEvents")) {
				s.ownLists++
			}
			return s.forbidden[user]
		})
		switch {
		case forbidden:
			http.Error(w, "forbidden to "+user, http.StatusForbidden)
		case query.Has("watch"):
			s.watch(w, r, oldest, selects)
		case strings.Contains(r.Header.Get("Accept"), "PartialObjectMetadataList"):
			s.listMetadata(w, r, selects)
		default:
			objects, version := s.list(selects)
			if user == "" && name == "" {
				time.Sleep(s.listDelay)
			}
			fmt.Fprintf(w, `{"metadata":{"resourceVersion":"%d"},"items":[%s]}`, version, strings.Join(objects, ","))
		}
	}
}

// listMetadata gives one object in each page.
func (s *mockStore) listMetadata(w http.ResponseWriter, r *http.Request, selects func(mockChange) bool) {
	exact, err := strconv.Atoi(r.URL.Query().Get("resourceVersion"))
	if err == nil && exact < locked(s, func() int { return s.compacted }) {
		w.WriteHeader(http.StatusGone)
		return
	}
	objects, version := s.list(selects)
	page := metav1.PartialObjectMetadataList{ListMeta: metav1.ListMeta{ResourceVersion: fmt.Sprint(version)}}
	at, _ := strconv.Atoi(r.URL.Query().Get("continue"))
	if at < len(objects) {
		page.Items, page.Continue = make([]metav1.PartialObjectMetadata, 1), fmt.Sprint(at+1)
		_ = json.Unmarshal([]byte(objects[at]), &page.Items[0])
	}
	fmt.Fprintf(w, "k8s\x00%s", must((&runtime.Unknown{Raw: must(page.Marshal())}).Marshal()))
}

func (s *mockStore) list(selects func(mockChange) bool) (objects []string, version int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest := map[string]string{}
	for _, c := range s.changes {
		if selects(c) {
			latest[c.namespace+"/"+c.name] = c.object
		}
	}
	return slices.Sorted(maps.Values(latest)), firstVersion + len(s.changes)
}

func (s *mockStore) watch(w http.ResponseWriter, r *http.Request, oldest int, selects func(mockChange) bool) {
	user, query := r.Header.Get("X-Remote-User"), r.URL.Query()
	count := func(by int) int { s.open[user] += by; return 0 }
	locked(s, func() int { return count(1) })
	defer locked(s, func() int { return count(-1) })
	send := func(kind, object string) { fmt.Fprintf(w, "{\"type\":%q,\"object\":%s}\n", kind, object) }
	w.(http.Flusher).Flush()
	after, _ := strconv.Atoi(query.Get("resourceVersion"))
	if after == 0 {
		var objects []string
		objects, after = s.list(selects)
		for _, object := range objects {
			send("ADDED", object)
		}
	}
	if query.Has("sendInitialEvents") {
		send("BOOKMARK", fmt.Sprintf(`{"metadata":{"resourceVersion":"%d","annotations":{"k8s.io/initial-events-end":"true"}}}`, after))
	}
	restarted := locked(s, func() chan struct{} { oldest = max(oldest, s.oldest); return s.restarted })
	if after < oldest {
		send("ERROR", fmt.Sprintf(`{"message":"too old resource version: %d (%d)","code":410}`, after, oldest))
		return
	}
	seconds, _ := strconv.Atoi(cmp.Or(query.Get("timeoutSeconds"), "3600"))
	timeout := time.After(time.Duration(seconds) * time.Second)
	var nearlyOver <-chan time.Time
	if seconds > 2 {
		nearlyOver = time.After(time.Duration(seconds-2) * time.Second)
	}
	for {
		s.mu.Lock()
		news, changed := s.changes[min(after-firstVersion, len(s.changes)):], s.changed
		ended := restarted != s.restarted
		s.mu.Unlock()
		if ended {
			return
		}
		for _, c := range news {
			after++
			if selects(c) {
				send("MODIFIED", c.object)
			}
		}
		w.(http.Flusher).Flush()
		select {
		case <-changed:
		case <-restarted:
		case <-nearlyOver:
			send("BOOKMARK", fmt.Sprintf(`{"metadata":{"resourceVersion":"%d"}}`, after))
		case <-timeout:
			send("BOOKMARK", fmt.Sprintf(`{"metadata":{"resourceVersion":"%d"}}`, after))
			return
		case <-r.Context().Done():
			return
		}
	}
}

// A watchReader reads a watch in JSON.
type watchReader struct {
	*bufio.Reader
	io.Closer
}

func (c client) watch(path string, after int) watchReader {
	body := c.open(fmt.Sprintf("%s&watch=true&allowWatchBookmarks=true&resourceVersion=%d", path, after))
	return watchReader{bufio.NewReader(body), body}
}

// next returns an event's type and version, or "END" at a clean end between events, or else the error.
func (w watchReader) next() (kind string, version int) {
	line, err := w.ReadBytes('\n')
	if err == io.EOF && len(line) == 0 { //nolint:errorlint // as readers return it
		return "END", 0
	}
	var event struct {
		Type   string
		Object struct {
			Metadata struct {
				ResourceVersion int `json:",string"`
			}
		}
	}
	if err = cmp.Or(err, json.Unmarshal(line, &event)); err != nil {
		return err.Error(), 0
	}
	return event.Type, event.Object.Metadata.ResourceVersion
}

// nextUpTo is next, but passes the bookmarks before a version. One falls due in any watch that lasts 30 s, as they do on starved cores.
func (w watchReader) nextUpTo(wanted int) (kind string, version int) {
	for last := 0; ; last = version {
		if kind, version = w.next(); kind != "BOOKMARK" || version >= wanted || version < last {
			return kind, version
		}
	}
}

func (w watchReader) want(t testing.TB, kind string, version int) {
	t.Helper()
	passed := 0
	if kind == "MODIFIED" {
		passed = version
	}
	gotKind, gotVersion := w.nextUpTo(passed)
	if gotKind != kind || gotVersion != version {
		t.Fatalf("the watch brings %s at %d, not %s at %d", gotKind, gotVersion, kind, version)
	}
}
