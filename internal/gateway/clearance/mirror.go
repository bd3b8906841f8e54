package clearance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	readEvery = 500 * time.Millisecond
	// The reads of the store, a watch and an apiserver's probes have all timed out by then.
	outageShowsWithin = 2 * Freshness
	// Package pulse ends a process that stalls for longer. After a longer pause, a rule may have changed before the outage began.
	longestSparedStall = 15 * time.Second
)

var errNotLocated = errors.New("the store is not known to hold them")

// A mirror keeps what matters of each object of one resource.
//
// It reads the changes from the store, and each read shows that it is current, whatever becomes of the apiservers.
// Only while that fails does a watcher feed it from an apiserver. That is so if the resource is in another store, the gateway is
// denied its keys, their shard is down, or a value is encrypted. An encrypted value is needed only once: its revision then shows that it is unchanged.
type mirror[V any] struct {
	*source
	digest func(*object) (_ V, matters bool)
	stalls *stalls

	// These belong to run.
	revision    int64  // of the last read of the store
	stopWatcher func() // nil unless one runs. Nothing else changes the objects meanwhile

	mu       sync.RWMutex
	versions map[string]string       // the resourceVersion of every object, by its key after the resource's prefix
	kept     map[string]map[string]V // by namespace and name
	current  evidence
	// held is when it last had the newest rules that the gateway could get. It is zero while the store shows a change that it lacks.
	held time.Time
}

// startMirror returns a mirror of the collection at a path of the API, which works until ctx ends.
func startMirror[V any](ctx context.Context, o Options, at string, digest func(*object) (V, bool)) *mirror[V] {
	m := &mirror[V]{source: &source{path: at, store: o.Store, servers: o.APIServers}, digest: digest, stalls: watchStalls(ctx), versions: map[string]string{}, kept: map[string]map[string]V{}}
	go m.keepLocating(ctx)
	go m.run(ctx)
	return m
}

// evidence lets renewals go on by the last rules while nobody can show newer ones. Events stop, since a cut looks the same as that outage.
func (m *mirror[V]) evidence(resource Resource) evidence {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if resource == Leases && m.held.After(m.current.at) {
		return evidence{m.held, m.current.err}
	}
	return m.current
}

func (m *mirror[V]) learn(began time.Time, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current.learn(began, err); err == nil {
		m.held = began
	}
}

// hold takes a time at which there was nothing newer to be had. Rules that were not good until about then, or until a short stall of the gateway, stay stale.
func (m *mirror[V]) hold(at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if at.Sub(m.held)-min(m.stalls.since(m.held), longestSparedStall) < outageShowsWithin {
		m.held = at
	}
}

// setHeld takes the time of a read from an apiserver's cache, or zero.
func (m *mirror[V]) setHeld(at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = at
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

func (m *mirror[V]) run(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		err := m.readStore(ctx)
		if err == nil {
			m.learn(began, nil)
		} else if m.stopWatcher == nil {
			m.stopWatcher = startWatcher(ctx, m.source, m, m.revision)
			m.revision = 0
		}
		pause.For(ctx, readEvery-time.Since(began))
	}
}

// readStore makes the mirror equal to the store, and stops any watcher.
func (m *mirror[V]) readStore(ctx context.Context) error {
	changes, err := m.changes(ctx, m.revision)
	if err == nil && !changes.Whole() && m.countWith(changes) != changes.Count { // some were deleted
		changes, err = m.changes(ctx, 0)
	}
	if err != nil {
		return err
	}
	changed, err := m.decode(changes)
	if err == nil && m.stopWatcher != nil {
		m.stopWatcher()
		m.stopWatcher = nil
		changed, err = m.decode(changes) // since the watcher may have changed more
	}
	if err != nil {
		m.setHeld(time.Time{})
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if changes.Whole() {
		m.keepOnlyLocked(func(key string) bool { return changes.Written[key].Revision > 0 })
	}
	for _, o := range changed {
		m.setLocked(o)
	}
	m.revision = changes.Revision
	return nil
}

// countWith returns how many objects there would be after the changes, if none was deleted.
func (m *mirror[V]) countWith(changes store.Changes) int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	count := len(m.versions)
	for key := range changes.Written {
		if m.versions[key] == "" {
			count++
		}
	}
	return count
}

// decode returns the objects that the mirror does not have at the same revision.
func (m *mirror[V]) decode(changes store.Changes) (changed []*object, _ error) {
	for key, written := range changes.Written {
		version := strconv.FormatInt(written.Revision, 10)
		m.mu.RLock()
		had := m.versions[key]
		m.mu.RUnlock()
		if had == version {
			continue
		}
		o, err := decodeStored(written.Value)
		if err != nil || o.key() != key {
			return nil, fmt.Errorf("the stored value of %s/%s cannot be read", m.path, key)
		}
		o.Metadata.ResourceVersion = version
		changed = append(changed, o)
	}
	return changed, nil
}

// decodeStored takes any version of a kind, in protobuf or JSON.
func decodeStored(value []byte) (*object, error) {
	typed, _, err := scheme.Codecs.UniversalDeserializer().Decode(value, nil, nil)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(typed)
	if err != nil {
		return nil, err
	}
	o := new(object)
	return o, json.Unmarshal(text, o)
}

func (o *object) key() string { return path.Join(o.Metadata.Namespace, o.Metadata.Name) }

// replace takes a list from a watcher.
func (m *mirror[V]) replace(all []object) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keepOnlyLocked(func(string) bool { return false })
	for i := range all {
		m.setLocked(&all[i])
	}
}

// change takes one change from a watcher.
func (m *mirror[V]) change(o *object, exists bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if exists {
		m.setLocked(o)
	} else {
		m.removeLocked(o.key())
	}
}

func (m *mirror[V]) keepOnlyLocked(exists func(key string) bool) {
	for key := range m.versions {
		if !exists(key) {
			m.removeLocked(key)
		}
	}
}

func (m *mirror[V]) setLocked(o *object) {
	m.removeLocked(o.key())
	m.versions[o.key()] = o.Metadata.ResourceVersion
	v, matters := m.digest(o)
	if !matters {
		return
	}
	if m.kept[o.Metadata.Namespace] == nil {
		m.kept[o.Metadata.Namespace] = map[string]V{}
	}
	m.kept[o.Metadata.Namespace][o.Metadata.Name] = v
}

func (m *mirror[V]) removeLocked(key string) {
	namespace, name := path.Split(key)
	namespace = strings.TrimSuffix(namespace, "/")
	delete(m.versions, key)
	delete(m.kept[namespace], name)
	if len(m.kept[namespace]) == 0 {
		delete(m.kept, namespace)
	}
}
