// Package mvcc holds every retained version of every key, outside the Go heap.
//
// A version is one block: a header, the key and the value. Three structures lead to it:
//
//   - the index, a counted B+tree from each key to its newest version;
//   - the chain from each version to the one that it replaced;
//   - the log, which lists the versions from the compaction revision on in the
//     order in which they were written.
//
// Revisions only have to rise; they need not be dense. What a Reader returns
// depends on the writes and on the compaction revision that its caller names,
// never on how far Reclaim has got.
//
// A DB has no lock. Readers may run beside each other but not beside a change,
// and they pause between short steps so that their caller can let the writer in.
// A Reader that has detached is the exception: see History.
package mvcc

import (
	"slices"

	"sync/atomic"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Totals are the sizes of a DB. Bytes are those of keys and values alone.
type Totals struct {
	Keys, LiveBytes int64
	HistoryBytes    int64 // of replaced versions and deletions that are still held
	// RetiredBytes is the memory, headers included, of every version that was ever
	// replaced and every deletion. Compaction does not lower it.
	RetiredBytes int64
}

// retiredHeaderBytes does not follow the real header, since replicas must agree on RetiredBytes whatever their build.
const retiredHeaderBytes = 64

const cacheLine = 64

// A DB is a multi-version map from keys to values.
type DB struct {
	reclaimWaits atomic.Bool     // see Hurry
	_            [cacheLine]byte // so that Readers do not share its line with the writer

	Totals
	History

	index   index
	leased  map[int64]*members // never an empty list
	trimmed int64              // see Reclaim
	cursor  *cursor            // the writer's, which is one of ahead
	ahead   [AheadKeys]cursor
	doomed  []arena.Ref
	sorter  sorter
	changed func(old, now *Version)
}

// New returns an empty DB, which calls changed whenever a key's live version does. Either may be nil, but not both.
func New(changed func(old, now *Version)) *DB {
	db := &DB{leased: map[int64]*members{}, changed: changed}
	db.index.init(&db.versions)
	db.Expect(0)
	return db
}

// Close frees the DB's memory. Nothing may use it afterwards.
func (db *DB) Close() {
	db.versions.Close()
	db.index.leaves.Close()
	db.log.memory.Close()
}

// MemoryBytes returns the memory that the DB holds outside the Go heap.
func (db *DB) MemoryBytes() int64 {
	return db.versions.Resident() + db.index.leaves.Resident() + db.log.memory.Resident()
}

// Written returns a number that rises by one with each version.
func (db *DB) Written() int64 { return db.log.end }

// Latest returns a key's live version, or nil. Only the writer may call it.
func (db *DB) Latest(key []byte) *Version {
	db.index.seek(db.cursor, key)
	if e := db.cursor.entry(); e.live() {
		return db.versions.at(e.ref())
	}
	return nil
}

// Write adds a version, which is a deletion if its Version is 0. Its Mod must be
// no lower than any before, and a deletion's key must be live.
func (db *DB) Write(kv *etcdwire.KeyValue) { db.Load(kv, kv.Mod) }

// Load is Write at the given revision, for a version whose Mod is another store's and may be any.
func (db *DB) Load(kv *etcdwire.KeyValue, revision int64) {
	ref, v := db.versions.add(kv, revision)
	db.log.push(ref, v)
	db.index.seek(db.cursor, v.Key())
	db.installAtCursor(ref, v)
}

// installAtCursor makes v its key's newest version.
func (db *DB) installAtCursor(ref arena.Ref, v *Version) {
	var was, is *Version
	if e := db.cursor.entry(); e != 0 {
		old := db.versions.at(e.ref())
		old.verifyKey()
		if e.live() {
			db.retire(old)
			db.LiveBytes, was = db.LiveBytes-old.Size(), old
		}
		db.chain(e.ref(), old, v)
	}
	if v.Deleted() {
		db.addHistory(v)
	} else {
		db.Keys++
		db.attach(ref, v)
		db.LiveBytes, is = db.LiveBytes+v.Size(), v
	}
	db.index.set(db.cursor, ref, v)
	if was != nil || is != nil {
		db.changed(was, is)
	}
}

func (db *DB) retire(v *Version) {
	db.Keys--
	db.addHistory(v)
	db.detach(v)
}

func (db *DB) addHistory(v *Version) {
	db.HistoryBytes += v.Size()
	db.RetiredBytes += v.Size() + retiredHeaderBytes
}

// chain records that v, which is in the log, replaces old.
func (db *DB) chain(oldRef arena.Ref, old, v *Version) {
	v.prev = oldRef
	old.mark(replaced)
	old.link = v.position
	if !old.is(logged) {
		return
	}
	if distance := v.position - old.position; v.position/skipSpan != old.position/skipSpan {
		v.skip = distance
	} else if old.skip != 0 {
		v.skip = distance + old.skip
	}
}

// DeleteRange deletes the live keys of a range, in order, and returns their number.
func (db *DB) DeleteRange(keys shardapi.KeyRange, revision int64) int64 {
	db.index.root.each(&db.index, keys, sieve{deletedBy: revision}, func(e entry) bool {
		if e.live() {
			db.doomed = append(db.doomed, e.ref())
		}
		return true
	})
	return db.deleteDoomed(revision)
}

// DeleteLeased deletes the keys of a lease, in order, and returns their number.
func (db *DB) DeleteLeased(lease, revision int64) int64 {
	db.doomed = db.leased[lease].appendTo(db.doomed)
	delete(db.leased, lease)
	db.sorter.sort(&db.versions, db.doomed)
	return db.deleteDoomed(revision)
}

// DeleteLeasedBut is DeleteLeased, but for the keys that are spared.
func (db *DB) DeleteLeasedBut(lease, revision int64, spared func(key []byte) bool) int64 {
	db.doomed = slices.DeleteFunc(db.leased[lease].appendTo(db.doomed), func(ref arena.Ref) bool { return spared(db.versions.at(ref).Key()) })
	db.sorter.sort(&db.versions, db.doomed)
	return db.deleteDoomed(revision)
}

func (db *DB) deleteDoomed(revision int64) int64 {
	const keptCapacity = 1 << 14
	n := len(db.doomed)
	db.eachAhead(db.doomed, fetchForSet, func(_ arena.Ref, v *Version) {
		v.verifyKey()
		ref, deletion := db.versions.add(&etcdwire.KeyValue{Key: v.Key(), Mod: revision}, revision)
		db.log.push(ref, deletion)
		db.installAtCursor(ref, deletion)
	})
	if db.doomed = db.doomed[:0]; n > keptCapacity {
		db.doomed, db.sorter = nil, sorter{}
	}
	return int64(n)
}
