package mvcc

import (
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
)

// Packed reports whether Value is in the form of package packing.
func (v *Version) Packed() bool { return v.is(packed) }

// PlainSize is Size as a client would count it.
func (v *Version) PlainSize() int64 {
	return int64(v.keyLen()) + int64(etcdwire.PlainSize(v.Value(), v.Packed()))
}

// countUse notes that a version has come or gone.
func (vs *versions) countUse(v *Version, change int64) {
	if !v.Packed() {
		return
	}
	if vs.uses == nil {
		vs.uses = map[packing.ID]int64{}
	}
	id, _ := packing.Header(v.Value())
	if vs.uses[id] += change; change < 0 && vs.uses[id] == 0 {
		delete(vs.uses, id)
	}
}

// Uses reports whether any version that is held was packed with a dictionary.
func (db *DB) Uses(id packing.ID) bool { return db.versions.uses[id] > 0 }

// LiveAt returns the version that Written counted at a position, if it is live. It reports false if the log does not hold that position.
func (db *DB) LiveAt(position int64) (v *Version, logged bool) {
	if position < db.log.first || position >= db.log.end {
		return nil, false
	}
	if v = db.logged(position); v.Deleted() || v.is(replaced) {
		return nil, true
	}
	return v, true
}
