package clearance

import (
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
)

var (
	errNoneReady = errors.New("no apiserver is ready")
	errCutShort  = errors.New("a watch ended early")
)

// A mirror keeps what matters of each object of one resource.
//
// An informer cannot tell a quiet watch from a dead one. So a mirror asks for one short watch after another,
// and each that the apiserver ends on time shows that the mirror had all that this apiserver knew when it began.
// An apiserver that is cut off from the store ends watches on time too, so before each it must show that it is current.
type mirror[V any] struct {
	*source
	// optional says that apiservers may have the resource turned off.
	optional bool
	digest   func(*object) (_ V, matters bool)

	version  string             // from which to watch, or "" to list
	servers  []*upstream.Server // the one that failed last is at the end
	inOutage bool
	hasLast  bool // it has read a cache in this outage, and has not gone stale since

	mu      sync.RWMutex
	kept    map[string]map[string]V // by namespace and name
	current evidence
}

func (m *mirror[V]) evidence() evidence {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.current
}

func (m *mirror[V]) named(name string) (v V, ok bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	v, ok = m.kept[""][name]
	return v, ok
}

func (m *mirror[V]) has(namespace string, wanted func(V) bool) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, v := range m.kept[namespace] {
		if wanted(v) {
			return true
		}
	}
	return false
}

func (m *mirror[V]) run(ctx context.Context, servers []*upstream.Server) {
	for _, i := range rand.Perm(len(servers)) {
		m.servers = append(m.servers, servers[i])
	}
	for ctx.Err() == nil {
		began := time.Now()
		err := m.advance(ctx)
		m.mu.Lock()
		if m.current.learn(began, err); errors.Is(err, errNoneReady) || err != nil && m.current.fault() != nil {
			m.version, m.hasLast = "", false // the store may have been restored meanwhile
		}
		m.mu.Unlock()
		if err != nil || m.version == "" {
			pause.For(ctx, watchTime-time.Since(began))
		}
	}
}

// advance lists or watches once, at the healthiest apiserver that is ready and current, and has the resource.
func (m *mirror[V]) advance(ctx context.Context) error {
	ready := slices.DeleteFunc(slices.SortedStableFunc(slices.Values(m.servers), upstream.HealthiestFirst), func(s *upstream.Server) bool { return !s.Ready() })
	err := errNoneReady
	for ; len(ready) > 0; ready = ready[1:] {
		var present witness
		switch present, err = m.catchUp(ctx, ready...); {
		case err == nil:
			return m.follow(ctx, present)
		case errors.Is(err, errOutage):
			return m.followCache(ctx, ready[0])
		case !notFound(err):
			return err
		}
	}
	if notFound(err) && m.optional {
		m.replace(nil, "")
		return nil
	}
	return err
}

func (m *mirror[V]) follow(ctx context.Context, present witness) error {
	if had, _ := strconv.ParseInt(m.version, 10, 64); had > present.version || m.inOutage { // the store may have been restored
		m.version, m.inOutage, m.hasLast = "", false, false
	}
	err := m.step(ctx, present.server, "")
	if err == nil {
		m.move(present.server, 0)
	} else {
		m.move(present.server, len(m.servers)-1)
	}
	return err
}

// followCache reads the apiservers' caches through an outage. It visits them in turn, since any may have had the last change.
// In a long outage they drop their caches. Their admission then keeps the rules that it had, and so does the mirror.
func (m *mirror[V]) followCache(ctx context.Context, server *upstream.Server) error {
	m.inOutage = true
	m.move(server, len(m.servers)-1)
	err := m.step(ctx, server, "?resourceVersion=0")
	if status, ok := errors.AsType[*upstream.StatusError](err); ok && status.NoCache && m.hasLast {
		pause.For(ctx, watchTime)
		return nil
	}
	m.hasLast = m.hasLast || err == nil
	return err
}

func (m *mirror[V]) move(server *upstream.Server, to int) {
	at := slices.Index(m.servers, server)
	m.servers = slices.Insert(slices.Delete(m.servers, at, at+1), to, server)
}

// step ends when its apiserver stops being ready, so that a frozen one does not hold a list for all of its time.
func (m *mirror[V]) step(ctx context.Context, server *upstream.Server, listQuery string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for server.Ready() && pause.For(ctx, watchTime/4) {
		}
	}()
	if m.version == "" {
		return m.list(ctx, server, listQuery)
	}
	return m.watch(ctx, server)
}

func notFound(err error) bool {
	status, ok := errors.AsType[*upstream.StatusError](err)
	return ok && status.Code == http.StatusNotFound
}

func (m *mirror[V]) list(ctx context.Context, server *upstream.Server, query string) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	body, err := server.Open(ctx, m.path+query)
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
		return fmt.Errorf("%s: the answer is not a list", m.path)
	}
	m.replace(list.Items, list.Metadata.ResourceVersion)
	return nil
}

func (m *mirror[V]) replace(all []object, version string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kept, m.version = map[string]map[string]V{}, version
	for i := range all {
		m.setLocked(&all[i], true)
	}
}

func (m *mirror[V]) watch(ctx context.Context, server *upstream.Server) error {
	ctx, cancel := context.WithTimeout(ctx, watchTime+watchGrace)
	defer cancel()
	began := time.Now()
	body, err := server.Open(ctx, fmt.Sprintf("%s?watch=true&timeoutSeconds=%d&resourceVersion=%s", m.path, watchTime/time.Second, url.QueryEscape(m.version)))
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
			return fmt.Errorf("%s: %w: %w", m.path, errCutShort, err)
		case change.Type != watch.Added && change.Type != watch.Modified && change.Type != watch.Deleted:
			m.version = ""
			return fmt.Errorf("%s: %w", m.path, errCutShort)
		}
		m.mu.Lock()
		m.setLocked(&change.Object, change.Type != watch.Deleted)
		m.mu.Unlock()
		m.version = change.Object.Metadata.ResourceVersion
	}
}

func (m *mirror[V]) setLocked(o *object, exists bool) {
	namespace, name := o.Metadata.Namespace, o.Metadata.Name
	switch v, matters := m.digest(o); {
	case !exists || !matters:
		if delete(m.kept[namespace], name); len(m.kept[namespace]) == 0 {
			delete(m.kept, namespace)
		}
	case m.kept[namespace] == nil:
		m.kept[namespace] = map[string]V{name: v}
	default:
		m.kept[namespace][name] = v
	}
}
