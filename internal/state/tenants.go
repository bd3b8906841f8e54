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

// A Footing is what a put would find in the store.
type Footing struct {
	Tenant      uint64        // the key's, under a hash that is this store's own
	TenantBytes int64         // live
	KeyBytes    int64         // of the key and its present value; 0 if it has none
	TTL         time.Duration // of the put's lease; 0 if that is not known here
}

// Footing looks up a put's key and lease.
func (s *Store) Footing(key []byte, lease int64) Footing {
	t := &s.tenants
	f := Footing{Tenant: t.of(key)}
	t.mu.Lock()
	f.TenantBytes = t.bytes[f.Tenant]
	t.mu.Unlock()

	x := s.beginRead(nil)
	defer x.endRead()
	if s.closed {
		return f
	}
	if v := x.reader.Get(key, mvcc.At(s.revision)); v != nil {
		f.KeyBytes = v.Size()
	}
	l, _ := s.leases.get(lease)
	f.TTL = time.Duration(l.ttl) * time.Second
	return f
}
