package state

import (
	"bytes"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const maxFences = 64

// moves is the part of a store that takes keys in and gives them up, in an import, an export or a split. It alone changes the guard.
type moves struct {
	*keys
	leases       *leases
	dictionaries *dictionaries

	guard guard
}

// A guard keeps clients from keys that are moving in or out.
// Its Fences are replaced and never changed, so a snapshot may share them.
type guard struct {
	shardapi.MoveState
	loadedRevision int64               // the highest that a loaded key has had
	frozenAt       time.Duration       // when an OpFreeze stopped the time of leases, or 0
	reopening      shardapi.Reopening  // as in Run.Outcome
	owned          *shardapi.Ownership // nil until the first OpOwn; replaced and never changed
}

// frozen reports whether nothing at all may change but by a load.
func (g *guard) frozen() bool {
	return g.Loading || slices.ContainsFunc(g.Fences, func(f shardapi.Fence) bool { return len(f.Keys.Start)+len(f.Keys.End) == 0 })
}

// refusesLeaseRead keeps clients from leases that have moved out, or are still moving in.
func (g *guard) refusesLeaseRead(op shardapi.Op, body []byte) bool {
	if op != shardapi.OpLeaseTimeToLive && op != shardapi.OpLeaseLeases {
		return false
	}
	serving, _ := etcdwire.Int(body, shardapi.ServingField)
	return g.MovedOut() || g.Loading && (op == shardapi.OpLeaseLeases || serving != 0)
}

func (g *guard) refuses(request *etcdwire.Request) bool {
	if len(g.Fences) == 0 || g.Loading {
		return g.Loading
	}
	return slices.ContainsFunc(request.Spans(), g.refusesSpan)
}

func (g *guard) refusesSpan(s etcdwire.Span) bool {
	for _, f := range g.Fences {
		if (s.Put || s.Delete || f.Level >= shardapi.NoAccess) && overlaps(s, f.Keys) {
			return true
		}
	}
	return g.Loading
}

func overlaps(s etcdwire.Span, keys shardapi.KeyRange) bool {
	if len(keys.End) > 0 && bytes.Compare(s.Key, keys.End) >= 0 {
		return false
	}
	return bytes.Compare(s.Key, keys.Start) >= 0 || string(s.End) == "\x00" || bytes.Compare(s.End, keys.Start) > 0
}

func (g *guard) setFence(f shardapi.Fence) bool {
	fences := slices.DeleteFunc(slices.Clone(g.Fences), func(old shardapi.Fence) bool {
		return bytes.Equal(old.Keys.Start, f.Keys.Start) && bytes.Equal(old.Keys.End, f.Keys.End)
	})
	if f.Level > shardapi.Leaving || len(fences) == maxFences {
		return false
	}
	if f.Level != shardapi.Open {
		f.Keys = shardapi.KeyRange{Start: bytes.Clone(f.Keys.Start), End: bytes.Clone(f.Keys.End)}
		fences = append(fences, f)
	}
	g.Fences = fences
	return true
}

func (m *moves) fence(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	f, ok := shardapi.ReadFence(&r), false
	if m.changeFences(func() { ok = r.Err() == nil && m.guard.setFence(f) }); !ok {
		return shardapi.Malformed
	}
	return shardapi.OK
}

// beginLoad may be repeated with the same name, also after the load has ended.
func (m *moves) beginLoad(name string) shardapi.Code {
	switch {
	case name == "":
		return shardapi.Malformed
	case name == m.guard.Load:
	case m.guard.Loading || m.db.Keys > 0 || m.leases.byID.Len() > 0:
		return shardapi.NotEmpty
	default:
		m.guard.Load, m.guard.Loading = name, true
	}
	return shardapi.OK
}

// AwaitSplit begins the load in the store with which a split's shard is founded, so that none of its logs can pass for that of an open, empty shard.
func (s *Store) AwaitSplit() error {
	return s.change(func() { s.moves.beginLoad(shardapi.SplitLoad) })
}

// load writes a batch as one revision of the shard's own, which no client will
// ever see. So snapshots, replicas' hashes and compaction work as at any time.
func (m *moves) load(body []byte) shardapi.Code {
	if !m.guard.Loading {
		return shardapi.Fenced
	}
	batch, err := shardapi.ParseLoad(body)
	if err != nil {
		return shardapi.Malformed
	}
	kvs, err := etcdwire.ParseKeyValues(batch.KVs)
	if err != nil {
		return shardapi.Malformed
	}
	if code := m.checkLoad(batch.Leases, kvs); code != shardapi.OK {
		return code
	}
	for _, loaded := range batch.Leases {
		l, _ := m.leases.find(loaded.ID) // a lease or a part gets only a new time
		l.id, l.ttl, l.deadline = loaded.ID, loaded.TTL, after(m.clock, loaded.Remaining)
		m.leases.set(l)
	}
	for i := range kvs {
		if kv := &kvs[i]; kv.Version > 0 {
			m.guard.loadedRevision = max(m.guard.loadedRevision, kv.Mod)
			m.db.Load(kv, m.revision+1)
		} else if m.db.Latest(kv.Key) != nil {
			m.db.Write(&etcdwire.KeyValue{Key: kv.Key, Mod: m.revision + 1})
		}
	}
	m.advance()
	return shardapi.OK
}

func (m *moves) checkLoad(leases []shardapi.LoadedLease, kvs []etcdwire.KeyValue) shardapi.Code {
	exists := map[int64]bool{0: true}
	for _, l := range leases {
		if l.ID == 0 || l.TTL < 1 || l.TTL > maxTTL || l.Remaining < 0 {
			return shardapi.Malformed
		}
		exists[l.ID] = true
	}
	for _, kv := range kvs {
		if len(kv.Key) == 0 || len(kv.Key)+etcdwire.PlainSize(kv.Value, kv.Packed) > MaxLoadedBytes || kv.Version < 0 ||
			kv.Version > 0 && (kv.Create < 1 || kv.Create > kv.Mod || kv.Mod > maxStartRevision) {
			return shardapi.Malformed
		}
		if !m.dictionaries.mayStore(kv.Value, kv.Packed) {
			return shardapi.NoDictionary
		}
		if !exists[kv.Lease] && !m.leases.exists(kv.Lease) {
			return shardapi.LeaseNotFound
		}
	}
	return shardapi.OK
}

// MaxLoadedBytes bounds a loaded key and its value. It is what etcd's manual allows a request to be raised to.
const MaxLoadedBytes = 10 << 20

func (m *moves) endLoad(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	revision, unsure := r.Int(), shardapi.ReadUnsureCreates(&r)
	if r.Err() != nil || revision > maxStartRevision {
		return shardapi.Malformed
	}
	if m.guard.Loading {
		m.noteUnsureCreates(unsure)
		m.leases.dropEndedParts()
		if m.guard.Loading = false; !m.ofStripe { // a stripe follows its ordering group there
			m.restartAt(max(revision, m.guard.loadedRevision, m.revision+1))
		}
	}
	return shardapi.OK
}

func (x *execution) listOwnLeases(withParts bool) {
	x.eachLease(math.MinInt64, func(l lease) bool {
		if !l.isPart() && !l.closed || withParts && l.home != "" {
			x.out = shardapi.OwnLease{ID: l.id, TTL: l.ttl, Remaining: l.deadline - x.clock, Loaded: l.serial == 0}.Append(x.out)
		}
		return true
	})
}
