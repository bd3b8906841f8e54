package state

import (
	"hash/maphash"
	"sync"

	"keyspace/internal/etcdwire"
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

// TenantBytes returns the live bytes of the tenant that key belongs to, and the
// number of tenants that hold any. It does not wait for Apply.
func (s *Store) TenantBytes(key []byte) (held int64, tenants int) {
	t := &s.tenants
	tenant := t.of(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bytes[tenant], len(t.bytes)
}
