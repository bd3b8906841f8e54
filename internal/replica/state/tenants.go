package state

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// Against a budget, each key counts this much beyond its own bytes, and each TTL lease this much.
const (
	KeyOverheadBytes = 100
	LeaseBytes       = 100
	StripeLeaseBytes = 50
)

// Used returns the bytes that count against the shard's budget.
func (s Stats) Used() int64 { return s.LiveBytes + KeyOverheadBytes*s.Keys + s.LeaseBytes*s.Leases }

// Unpacked is what Used would be if no value were packed.
func (s Stats) Unpacked() int64 { return s.Used() + s.PackedAway }

const (
	// A tenant's name is noted about once for each such part of the shard that it adds.
	nameParts = 1024
	mostNames = 8 * nameParts
)

// tenants counts the budget's bytes by tenant. It knows a tenant by a 64-bit hash, so that the
// collector has nothing to scan however many there are, and keeps the names of only the large ones.
type tenants struct {
	seed  maphash.Seed
	large largeKeys

	// These are the writer's.
	pending    []resize
	total      int64
	packedAway int64 // see Stats
	untilName  int64 // the growth after which a name is next noted
	dice       rand.PCG
	last       []byte // the tenant of the last key
	lastHash   uint64

	mu    sync.Mutex
	bytes map[uint64]int64 // never 0
	names map[uint64]string
}

type resize struct {
	tenant uint64
	delta  int64
}

func (t *tenants) init() {
	t.seed, t.bytes, t.names = maphash.MakeSeed(), map[uint64]int64{}, map[uint64]string{}
	t.large.seed = t.seed
}

func (t *tenants) of(key []byte) uint64 { return maphash.Bytes(t.seed, etcdwire.Tenant(key)) }

// ofNext is of for the writer. A flood's keys, a lease's and a snapshot's come in runs of one tenant.
func (t *tenants) ofNext(key []byte) uint64 {
	if name, ok := bytes.CutPrefix(key, t.last); !ok || len(t.last) == 0 || bytes.IndexByte(name, '/') >= 0 {
		t.last = append(t.last[:0], etcdwire.Tenant(key)...)
		t.lastHash = maphash.Bytes(t.seed, t.last)
	}
	return t.lastHash
}

func heldBytes(v *mvcc.Version) int64 {
	if v == nil {
		return 0
	}
	return v.Size() + KeyOverheadBytes
}

func packedAway(v *mvcc.Version) int64 {
	if v == nil {
		return 0
	}
	return v.PlainSize() - v.Size()
}

// note follows the change of a key from one live version to another.
func (t *tenants) note(old, now *mvcc.Version) {
	const maxPending = 1024
	t.large.count(old, -1)
	t.large.count(now, 1)
	t.packedAway += packedAway(now) - packedAway(old)
	delta := heldBytes(now) - heldBytes(old)
	if delta == 0 {
		return
	}
	key := cmp.Or(old, now).Key()
	tenant := t.ofNext(key)
	if last := len(t.pending) - 1; last >= 0 && t.pending[last].tenant == tenant {
		t.pending[last].delta += delta
	} else if t.pending = append(t.pending, resize{tenant, delta}); len(t.pending) == maxPending {
		t.publish()
	}
	t.total += delta
	if t.untilName -= max(delta, 0); t.untilName < 0 {
		t.untilName = rand.New(&t.dice).Int64N(1 + 2*t.total/nameParts)
		t.name(tenant, key)
	}
}

func (t *tenants) name(tenant uint64, key []byte) {
	const mostNameBytes = 160
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.names) >= mostNames {
		maps.DeleteFunc(t.names, func(other uint64, _ string) bool { return t.bytes[other] <= t.total/nameParts })
	}
	if _, known := t.names[tenant]; !known {
		name := etcdwire.Tenant(key)
		t.names[tenant] = string(name[:min(len(name), mostNameBytes)])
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

// Tenant returns a key's tenant, under a hash that is this store's own, and its bytes of the budget. It does not wait for a write.
func (s *Store) Tenant(key []byte) (tenant uint64, bytes int64) {
	t := &s.tenants
	tenant = t.of(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	return tenant, t.bytes[tenant]
}

// A Holder is a tenant and its bytes of the budget.
type Holder struct {
	Prefix string // from clients, so quote it for display
	Bytes  int64
}

// Holders returns up to n of the largest tenants, and the number of all. One that holds under a hundredth of the shard may be missed.
func (s *Store) Holders(n int) (largest []Holder, tenants int) {
	t := &s.tenants
	t.mu.Lock()
	for tenant, name := range t.names {
		if bytes := t.bytes[tenant]; bytes > 0 {
			largest = append(largest, Holder{name, bytes})
		}
	}
	tenants = len(t.bytes)
	t.mu.Unlock()
	slices.SortFunc(largest, func(a, b Holder) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Prefix, b.Prefix)) })
	return largest[:min(n, len(largest))], tenants
}

// Footing returns what a put would find: its key's bytes of the budget, those if it were not packed, and its lease's TTL. Each is 0 if absent.
func (s *Store) Footing(key []byte, lease int64) (keyBytes, plainBytes int64, ttl time.Duration) {
	x := s.beginRead(nil)
	defer x.endRead()
	if s.closed {
		return 0, 0, 0
	}
	if v := x.reader.Get(key, mvcc.At(s.revision)); v != nil {
		keyBytes, plainBytes = heldBytes(v), v.PlainSize()+KeyOverheadBytes
	}
	l, _ := s.leases.get(lease)
	return keyBytes, plainBytes, time.Duration(l.ttl) * time.Second
}
