package state

import (
	"hash/maphash"
	"sync"
	"time"

	"keyspace/internal/etcdwire"
	"keyspace/internal/state/mvcc"
)

// tenants counts live bytes by tenant. It knows a tenant by a 64-bit hash, so
// that the collector has nothing to scan however many there are.
type tenants struct {
	seed    maphash.Seed
	pending []resize // the writer's

	mu    sync.Mutex
	bytes map[uint64]int64 // never 0
}

type resize struct {
	tenant uint64
	delta  int64
}

func (t *tenants) init() { t.seed, t.bytes = maphash.MakeSeed(), map[uint64]int64{} }

func (t *tenants) of(key []byte) uint64 { return maphash.Bytes(t.seed, etcdwire.Tenant(key)) }

func (t *tenants) note(key []byte, delta int64) {
	const maxPending = 1024
	tenant := t.of(key)
	if last := len(t.pending) - 1; last >= 0 && t.pending[last].tenant == tenant {
		t.pending[last].delta += delta
	} else if t.pending = append(t.pending, resize{tenant, delta}); len(t.pending) == maxPending {
		t.publish()
	}
}

func (t *tenants) publish() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.pending {
		if t.bytes[r.tenant] += r.delta; r.delta <= 0 && t.bytes[r.tenant] == 0 {
			delete(t.bytes, r.tenant)
		}
	}
	t.pending = t.pending[:0]
}

// Tenant returns a key's tenant, under a hash that is this store's own, and its live bytes. It does not wait for a write.
func (s *Store) Tenant(key []byte) (tenant uint64, bytes int64) {
	t := &s.tenants
	tenant = t.of(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	return tenant, t.bytes[tenant]
}

// Footing returns what a put would find: the bytes of the key and its present value, and its lease's TTL. Each is 0 if absent.
func (s *Store) Footing(key []byte, lease int64) (keyBytes int64, ttl time.Duration) {
	x := s.beginRead(nil)
	defer x.endRead()
	if s.closed {
		return 0, 0
	}
	if v := x.reader.Get(key, mvcc.At(s.revision)); v != nil {
		keyBytes = v.Size()
	}
	l, _ := s.leases.get(lease)
	return keyBytes, time.Duration(l.ttl) * time.Second
}
