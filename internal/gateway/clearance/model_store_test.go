package clearance

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"strconv"
	"sync"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/store"
)

// A modelStore holds the rules, in JSON.
type modelStore struct {
	leasesApart bool // they are in a shard that is never down
	encrypted   bool // so that the gateway can read only the revisions

	mu          sync.Mutex
	down        bool
	revision    int64
	historyFrom int64
	objects     map[modelKey]modelObject
	history     []modelChange
	leases      map[string]store.Copy // the apiservers' own, which have a shard and revisions of their own
	leasesFault error
}

type modelKey struct{ resource, name string }

type modelObject struct {
	json     []byte
	revision int64
}

type modelChange struct {
	Type   watch.EventType
	Object json.RawMessage

	resource string
	revision int64
}

// set writes an object, or deletes it.
func (s *modelStore) set(key modelKey, o metav1.Object, exists bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revision++
	o.SetResourceVersion(strconv.FormatInt(s.revision, 10))
	text, _ := json.Marshal(o)
	change := modelChange{watch.Modified, text, key.resource, s.revision}
	s.objects[key] = modelObject{text, s.revision}
	if !exists {
		change.Type = watch.Deleted
		delete(s.objects, key)
	}
	s.history = append(s.history, change)
}

func (s *modelStore) backUp() map[modelKey]modelObject {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.objects)
}

// restore brings old objects back at their old revisions, in a new epoch.
func (s *modelStore) restore(backup map[modelKey]modelObject) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revision += 1000
	s.objects, s.historyFrom, s.history = maps.Clone(backup), s.revision, nil
}

func (s *modelStore) setDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down = down
}

// read calls f with the lock, or waits for ctx to end while the store is down.
func (s *modelStore) read(ctx context.Context, f func()) error {
	s.mu.Lock()
	down := s.down
	if !down {
		f()
	}
	s.mu.Unlock()
	if down {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (s *modelStore) Changes(ctx context.Context, resource string, since int64) (changes store.Changes, _ error) {
	err := s.read(ctx, func() {
		changes = store.Changes{Revision: s.revision, Written: map[string]store.Copy{}}
		for key, o := range s.objects {
			if key.resource != resource {
				continue
			}
			changes.Count++
			if s.encrypted {
				o.json = []byte("k8s:enc:aesgcm:v1:a:")
			}
			if o.revision > since || since < s.historyFrom {
				changes.Written[key.name] = store.Copy{Value: o.json, Revision: o.revision}
			}
		}
	})
	return changes, err
}

func (s *modelStore) Revision(ctx context.Context, _ string) (revision int64, _ error) {
	err := s.read(ctx, func() { revision = s.revision })
	return revision, err
}

func (s *modelStore) HasNamespaces(context.Context) (bool, error) { return true, nil }

func (s *modelStore) APIServerLeases(ctx context.Context) (leases map[string]store.Copy, fault error) {
	if s.leasesApart {
		s.mu.Lock()
		defer s.mu.Unlock()
		return maps.Clone(s.leases), s.leasesFault
	}
	err := s.read(ctx, func() { leases, fault = maps.Clone(s.leases), s.leasesFault })
	return leases, cmp.Or(err, fault)
}

func (s *modelStore) denyLeases() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leasesFault = store.ErrDenied
}

func (s *modelStore) setLease(name string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.down || s.leasesApart {
		s.leases[name] = store.Copy{Value: value, Revision: s.leases[name].Revision + 1}
	}
}

func (s *modelStore) listLocked(resource string) any {
	var items []json.RawMessage
	for key, o := range s.objects {
		if key.resource == resource {
			items = append(items, o.json)
		}
	}
	return map[string]any{"metadata": metav1.ListMeta{ResourceVersion: strconv.FormatInt(s.revision, 10)}, "items": items}
}

// since returns the body of a watch.
func (s *modelStore) since(resource string, revision int64) (body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if revision < s.historyFrom {
		return []byte(`{"type": "ERROR"}`)
	}
	for _, change := range s.history {
		if change.resource == resource && change.revision > revision {
			text, _ := json.Marshal(change)
			body = append(body, text...)
		}
	}
	return body
}
