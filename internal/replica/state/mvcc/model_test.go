package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A trial runs random work on a DB and on a model, which is a list of all writes.
type trial struct {
	*testing.T
	*rand.Rand
	db                *DB
	writes            []etcdwire.KeyValue
	live              map[string]etcdwire.KeyValue
	revision, horizon int64
	keys              int
	reader            Reader
}

func (t *trial) key() []byte {
	n := t.IntN(t.keys)
	if t.IntN(4) == 0 {
		n = t.IntN(2) // hot keys, whose chains are long
	}
	if n%3 == 0 { // short keys that are prefixes of each other
		return fmt.Appendf(nil, "%b", n)
	}
	return fmt.Appendf(nil, "/registry/pods/namespace-%d/a-long-name-that-keys-share-%d\x00", n%7, n)
}

func (t *trial) keyRange() shardapi.KeyRange {
	keys := shardapi.KeyRange{Start: t.key(), End: t.key()}
	switch t.IntN(5) {
	case 0:
		keys.End = nil
	case 1:
		keys.End = append(bytes.Clone(keys.Start[:len(keys.Start)-1]), 0xff)
	}
	return keys
}

func (t *trial) record(kv etcdwire.KeyValue) {
	t.writes = append(t.writes, kv)
	if t.live[string(kv.Key)] = kv; kv.Version == 0 {
		delete(t.live, string(kv.Key))
	}
}

func (t *trial) recordDeletes(match func(etcdwire.KeyValue) bool) (n int64) {
	for _, key := range slices.Sorted(maps.Keys(t.live)) {
		if match(t.live[key]) {
			t.record(etcdwire.KeyValue{Key: []byte(key), Value: []byte{}, Mod: t.revision})
			n++
		}
	}
	return n
}

func (t *trial) write() {
	t.revision += 1 + t.Int64N(8)/7*100 // revisions may be sparse
	for range 1 + t.IntN(3) {
		kv := etcdwire.KeyValue{Key: t.key(), Value: []byte{}, Mod: t.revision}
		if old, ok := t.live[string(kv.Key)]; !ok || t.IntN(3) > 0 {
			kv.Value = bytes.Repeat([]byte{byte(t.revision)}, t.IntN(3)*100)
			kv.Create, kv.Version, kv.Lease = max(old.Create, 1), old.Version+1, t.Int64N(20)
		}
		t.db.Write(&kv)
		t.record(kv)
	}
}

func (t *trial) deleteMany() {
	t.revision++
	keys, lease := t.keyRange(), 1+t.Int64N(19)
	t.expect("DeleteRange", t.db.DeleteRange(keys, t.revision),
		t.recordDeletes(func(kv etcdwire.KeyValue) bool { return shardapi.RangesHold([]shardapi.KeyRange{keys}, kv.Key) }))
	t.expect("DeleteLeased", t.db.DeleteLeased(lease, t.revision),
		t.recordDeletes(func(kv etcdwire.KeyValue) bool { return kv.Lease == lease }))
}

func (t *trial) expect(what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s at revision %d, horizon %d:\n got %.300s\nwant %.300s", what, t.revision, t.horizon, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func detached(v *Version) etcdwire.KeyValue {
	kv := v.KeyValue()
	kv.Key, kv.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value)
	return kv
}

func (t *trial) pastRevision() int64 { return t.horizon + t.Int64N(t.revision-t.horizon+1) }

func (t *trial) checkRanges() {
	revision := t.pastRevision()
	then := map[string]etcdwire.KeyValue{}
	for _, kv := range t.writes {
		if kv.Mod <= revision {
			then[string(kv.Key)] = kv
		}
	}
	names := slices.Sorted(maps.Keys(then))
	for range 3 { // later rounds count from what the first has remembered
		keys := t.keyRange()
		var got, want []etcdwire.KeyValue
		for _, name := range names {
			if kv := then[name]; kv.Version > 0 && shardapi.RangesHold([]shardapi.KeyRange{keys}, kv.Key) {
				want = append(want, kv)
			}
		}
		t.reader.Scan(keys, At(revision), func(v *Version) bool { got = append(got, detached(v)); return true })
		t.expect("Scan", got, want)
		t.expect("Count", t.reader.Count(keys, At(revision)), int64(len(want)))
		t.expect("Get", t.reader.Get(keys.Start, At(revision)) != nil, then[string(keys.Start)].Version > 0)
	}
}

func (t *trial) checkChanges() {
	ranges := []shardapi.KeyRange{t.keyRange()}
	from, last := t.pastRevision(), t.revision
	var got, want []etcdwire.KeyValue
	for _, kv := range t.writes {
		if kv.Mod >= from && shardapi.RangesHold(ranges, kv.Key) {
			want = append(want, kv)
		}
	}
	for from <= last {
		room := 1 + t.IntN(500)
		from = 1 + t.reader.Changes(ranges, from, last, func(v *Version) bool {
			got = append(got, detached(v))
			room--
			return room > 0
		})
	}
	t.reader.Reset(t.db)
	t.expect("Changes", got, want)
}

type ranked struct {
	kv   etcdwire.KeyValue
	rank int64
}

func (t *trial) dump(r *Reader, revision int64) (all []ranked) {
	r.Dump(t.horizon, revision, func(v *Version, rank int64) { all = append(all, ranked{detached(v), rank}) })
	return all
}

// reload replaces the DB with one loaded from its dump, which must not depend on pauses.
func (t *trial) reload() {
	revision := t.revision
	paused := t.dump(&t.reader, revision)
	var still Reader
	still.Reset(t.db)
	t.expect("Dump", paused, t.dump(&still, revision))

	db := New(func(_, _ *Version) {})
	restorer := NewRestorer(db, t.horizon, t.revision)
	for _, v := range t.dump(&still, t.revision) {
		t.expect("Add", restorer.Add(&v.kv, v.kv.Mod, v.rank), nil)
	}
	t.expect("Finish", restorer.Finish(), nil)
	t.db.Close()
	t.db = db
	t.reader.Reset(db)
}

// Every read is checked against the model while writes, reclaiming and the
// moving of blocks go on in its pauses, and writes alone once it has detached.
func TestAgreesWithModel(tt *testing.T) {
	for seed, keys := range []int{5, 300, 20_000} {
		tt.Run(fmt.Sprint(keys, " keys"), func(tt *testing.T) {
			tt.Parallel()
			t := &trial{T: tt, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), keys: keys, revision: 1, horizon: 1}
			t.db, t.live = New(func(_, _ *Version) {}), map[string]etcdwire.KeyValue{}
			defer func() { t.db.Close() }()
			t.reader.Reset(t.db)
			t.reader.Pause = func() {
				t.write()
				if t.db.Reclaim(t.horizon, 200); t.revision%16 == 0 {
					t.db.Settle()
				}
				t.reader.Copied(StepBytes - t.IntN(200*visitCost) - 1)
			}
			for round := range 16 {
				if t.reader.Detach = nil; round%3 != 0 {
					t.reader.Detach = func() {
						t.write()
						t.reader.Copied(detachedStepBytes - StepBytes)
					}
				}
				for range t.IntN(3000) {
					t.write()
				}
				switch t.IntN(6) {
				case 0:
					t.deleteMany()
				case 1, 2:
					t.horizon = min(t.pastRevision()+t.Int64N(5000), t.revision)
				}
				if round%8 == 7 {
					t.reload()
				}
				t.checkRanges()
				t.checkChanges()
				t.expect("Keys", t.db.Keys, int64(len(t.live)))
			}
			t.revision++
			t.db.DeleteRange(shardapi.KeyRange{}, t.revision)
			for t.db.Reclaim(t.revision+1, 1000) {
				continue
			}
			t.expect("what is left", []int64{t.db.Keys, t.db.LiveBytes, t.db.HistoryBytes, int64(len(t.db.leased))}, []int64{0, 0, 0, 0})
			t.expect("index width", len(t.db.index.root.children), 1)
		})
	}
}

func filled(tb testing.TB, keys int) *DB {
	db := New(func(_, _ *Version) {})
	tb.Cleanup(db.Close)
	for i, n := range rand.New(rand.NewPCG(1, 2)).Perm(keys) {
		db.Write(&etcdwire.KeyValue{Key: fmt.Appendf(nil, "/pods/%06d", n), Value: make([]byte, 300), Mod: int64(i + 1), Version: 1})
	}
	return db
}

func TestMemoryReturnsAfterScatteredDeletes(t *testing.T) {
	const keys = 100_000
	db := filled(t, keys)
	full := db.MemoryBytes()
	for n := range keys {
		if n%20 != 0 {
			db.Write(&etcdwire.KeyValue{Key: fmt.Appendf(nil, "/pods/%06d", n), Mod: keys + 1})
		}
	}
	for db.Reclaim(keys+2, 1000) {
		continue
	}
	if left := db.MemoryBytes(); left > full/12 {
		t.Errorf("a twentieth of the keys hold %d of %d bytes", left, full)
	}
	for db.Settle(); db.Reclaim(keys+2, 10); {
		continue
	}
	if leaves := db.index.homes.used(); leaves*leafKeys*5/8 > keys/20 {
		t.Errorf("%d leaves hold %d keys", leaves, keys/20)
	}
	var r Reader
	r.Reset(db)
	n := 0
	r.Scan(shardapi.KeyRange{}, At(keys+2), func(v *Version) bool {
		if want := fmt.Sprintf("/pods/%06d", n*20); string(v.Key()) != want || db.Latest(v.Key()) != v {
			t.Fatalf("found %q, want %q", v.Key(), want)
		}
		n++
		return true
	})
	if n != keys/20 {
		t.Errorf("%d keys are left, want %d", n, keys/20)
	}
}

// The work that a Reader counts is the number of versions that it has looked at.
func TestReadsCostWhatTheyReturn(t *testing.T) {
	const keys, rewrites = 50_000, 50_000
	db := filled(t, keys)
	for i := range rewrites {
		db.Write(&etcdwire.KeyValue{Key: []byte("/hot"), Mod: int64(keys + 1 + i), Version: 1})
	}
	var r Reader
	costs := func(what string, most int, read func()) {
		r.Reset(db)
		if read(); r.work/visitCost > most {
			t.Errorf("%s looked at %d versions, want at most %d", what, r.work/visitCost, most)
		}
	}
	costs("a count now", 0, func() { r.Count(shardapi.KeyRange{Start: []byte("/pods/01")}, At(keys+rewrites)) })
	r.Pause = func() {} // the first page counts in steps
	r.Count(shardapi.KeyRange{Start: []byte("/pods/")}, At(keys/2))
	r.Pause = nil
	costs("a later page's count", nodeChildren*leafKeys, func() { r.Count(shardapi.KeyRange{Start: []byte("/pods/01")}, At(keys/2)) })
	costs("an old version of a hot key", skipSpan+rewrites/skipSpan+2, func() { r.Get([]byte("/hot"), At(keys+1)) })
	costs("a count from before updates alone", 0, func() { r.Count(shardapi.KeyRange{}, At(keys+1)) })
	costs("the changes of ten keys", probeVersions+100, func() {
		ranges := []shardapi.KeyRange{{Start: []byte("/pods/00001"), End: []byte("/pods/00002")}}
		if through := r.Changes(ranges, 1, keys+rewrites, func(*Version) bool { return true }); through != keys+rewrites {
			t.Errorf("Changes ended at %d", through)
		}
	})
}

func TestRepackingASmallIndexKeepsItsKeys(t *testing.T) {
	const keys = 1000
	db := filled(t, keys)
	db.DeleteRange(shardapi.KeyRange{Start: []byte("/pods/000100")}, keys+1)
	for range 2 {
		for db.Settle(); db.Reclaim(keys+2, 10); {
			continue
		}
	}
	db.Write(&etcdwire.KeyValue{Key: []byte("/pods/new"), Mod: keys + 2, Version: 1})
	var r Reader
	r.Reset(db)
	if n := r.Count(shardapi.KeyRange{}, At(keys+2)); n != 101 || db.Latest([]byte("/pods/000099")) == nil || db.index.mostLeaves > 4 {
		t.Errorf("%d keys are left, and there have been %d leaves since the repack", n, db.index.mostLeaves)
	}
}

func TestHowFullLeavesAre(t *testing.T) {
	const keys = 60_000
	for _, c := range []struct {
		name  string
		key   func(i int) []byte
		least int
	}{
		{"each object's in order", func(i int) []byte { return fmt.Appendf(nil, "/pod-%02d.%06d", i%40, i) }, leafKeys * 4 / 5},
		{"pairs in order, each before the last", func(i int) []byte { return fmt.Appendf(nil, "/%06d.%d", keys-i/2, i%2) }, leafKeys / 3},
		{"runs in order, each before the last", func(i int) []byte { return fmt.Appendf(nil, "/%06d.%02d", keys-i/24, i%24) }, leafKeys / 3},
	} {
		db := filled(t, 1000)
		for i := range keys {
			db.Write(&etcdwire.KeyValue{Key: c.key(i), Mod: int64(1001 + i), Version: 1})
		}
		if mean := int(db.Keys) / db.index.homes.used(); mean < c.least {
			t.Errorf("%s: a leaf has %d keys, want at least %d", c.name, mean, c.least)
		}
	}
}

func TestRestorerRefusesRanksThatMakeNoLog(t *testing.T) {
	type version struct{ mod, rank int64 }
	for name, versions := range map[string][]version{
		"a gap":            {{1, 1}, {3, 3}},
		"a distant rank":   {{1, 1}, {2, maxRank}},
		"a repeat and gap": {{1, 1}, {1, 1}, {3, 3}},
		"falling":          {{2, 1}, {1, 2}},
	} {
		db := filled(t, 0)
		restorer := NewRestorer(db, 1, 3)
		for i, v := range versions {
			if err := restorer.Add(&etcdwire.KeyValue{Key: []byte{byte(i)}, Mod: v.mod, Create: v.mod, Version: 1}, v.mod, v.rank); err != nil {
				t.Fatal(err)
			}
		}
		if err := restorer.Finish(); !errors.Is(err, ErrInconsistent) || db.MemoryBytes() > 1<<20 {
			t.Errorf("%s: got %v, with %d bytes of memory", name, err, db.MemoryBytes())
		}
	}
}
