package state

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A sweep takes the text of deleted values out of a shard's dictionaries:
//
//  1. The leader adds a trimmed copy of the newest dictionary, and gives routers time to take it up.
//  2. It logs OpSweep, which closes all older ones.
//  3. Each replica reads the versions that it had at that entry, and replaces the closed dictionaries with remnants of them.
//
// Invariant: every version that a store can still read unpacks to what was written.
//
// A remnant is made from the store's own versions, so it rests on no peer's word. No later version can take more of a closed
// dictionary: a write may not use one, and a put that keeps its value copies a version that was read. If one is added
// again, it comes whole and is preferred to its remnant. The versions that were not read had been compacted, and remnants
// wait until no grace, read or snapshot reaches back to those. No value is rewritten, so digests do not change.
//
// Replicas read the same versions, and so come to the same remnants. Only speed rests on that: a value
// is sent packed only to a router that holds its whole dictionary, or the very remnant that the replica would use.

// sweeps is the part of a store's dictionaries that sweeps need.
type sweeps struct {
	sweptAt   time.Duration // the clock at the last OpSweep
	sweep     *Sweep        // that entry's, until it has finished
	discarded bool          // text has left the store since a sweep last finished
}

// A Sweep is one replica's work for an OpSweep. Until Read ends, it keeps the store from freeing history.
type Sweep struct {
	versions         *Snapshot // of nothing but those that were not compacted
	closed, remnants packing.Set
	taken, read      bool
}

// ErrSweepOvertaken is returned for a sweep whose work a later one will do.
var ErrSweepOvertaken = errors.New("a later sweep has begun")

// beginSweep runs OpSweep.
func beginSweep(s *Store, body []byte) shardapi.Code {
	ds, r := &s.dictionaries, codec.NewReader(body)
	oldest := packing.ID(r.Uint())
	if r.Err() != nil {
		return shardapi.Malformed
	}
	ds.open, ds.sweptAt = slices.Clone(ds.open[max(0, slices.Index(ds.open.IDs(), oldest)):]), s.clock
	if ds.sweep != nil && !ds.sweep.taken {
		ds.sweep.versions.Close()
	}
	versions := &Snapshot{store: s, position: s.position, open: ds.open, dictionaries: ds.all()}
	versions.heldFrom = max(s.oldestHeld(), s.compacted)
	s.pins.add(versions.heldFrom)
	ds.sweep = &Sweep{versions: versions, closed: without(ds.all(), ds.open...)}
	return shardapi.OK
}

// TakeSweep returns the sweep that a store has begun and nobody has taken, or nil. The caller must Read it.
func TakeSweep(s *Store) *Sweep {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.dictionaries.sweep
	if w == nil || w.taken {
		return nil
	}
	w.taken = true
	return w
}

// Read finds the remnants while the store goes on applying. It calls goOn now and then, and ends at its error.
func (w *Sweep) Read(goOn func() error) error {
	defer w.versions.Close()
	if len(w.closed) > 0 {
		trimmer, err := w.versions.findUsedText(func(id packing.ID) bool { return w.versions.open.Find(id) == nil }, goOn)
		if err != nil {
			return err
		}
		w.remnants = trimmer.Remnants()
	}
	w.read = true
	return nil
}

// Finish puts the remnants in place, or reports that it is too soon for that. If
// discarded is true, earlier snapshots may have text that the store no longer holds.
func (w *Sweep) Finish() (done, discarded bool, err error) {
	s := w.versions.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.history.Lock()
	defer s.history.Unlock()
	ds := &s.dictionaries
	switch {
	case s.closed:
		return false, false, ErrClosed
	case ds.sweep != w:
		return false, false, ErrSweepOvertaken
	case !w.read || s.pins.horizon(s.oldestInGrace()) < w.versions.heldFrom:
		return false, false, nil
	}
	// One that has been added again is another object, and stays.
	others := slices.DeleteFunc(slices.Clone(ds.all()), func(d *packing.Dictionary) bool { return slices.Contains(w.closed, d) })
	ds.replace(slices.Concat(w.remnants, others))
	discarded, ds.discarded, ds.sweep = ds.discarded, false, nil
	return true, discarded, nil
}

// TrimNewest returns a copy of a store's newest dictionary with only the text that its live values would take
// if they were written again. It returns nil if that is all of it. It calls goOn now and then, and ends at its error.
func TrimNewest(s *Store, goOn func() error) (trimmed *packing.Dictionary, err error) {
	newest := s.Dictionaries().Find(s.Stats().Dictionary)
	if newest == nil {
		return nil, nil //nolint:nilnil // there is nothing to trim
	}
	trimmer := packing.NewTrimmer(packing.Set{newest})
	var from, packed []byte
	for values := liveValues(s, from); len(values) > 0; values = liveValues(s, from) {
		if err := goOn(); err != nil {
			return nil, err
		}
		for _, v := range values {
			var ok bool
			if packed, ok = newest.Pack(packed[:0], v.Key, v.Value); ok {
				_ = trimmer.Keep(v.Key, packed) // it has just been packed
			}
		}
		from = slices.Concat(values[len(values)-1].Key, []byte{0})
	}
	if trimmed = trimmer.Trimmed(newest); trimmed.ID() == newest.ID() {
		trimmed = nil
	}
	return trimmed, nil
}

// liveValues copies the first few from a key on. Each call is a read of its own, so a pass over them all holds no history.
func liveValues(s *Store, from []byte) (values []packing.Sample) {
	x, room := s.beginRead(nil), mvcc.StepBytes/unpackCost
	defer x.endRead()
	if !s.closed {
		x.reader.Scan(shardapi.KeyRange{Start: from}, mvcc.At(x.revision), func(v *mvcc.Version) bool {
			values = append(values, packing.Sample{Key: bytes.Clone(v.Key()), Value: bytes.Clone(x.value(v))})
			room -= int(v.PlainSize()) + KeyOverheadBytes
			return room > 0
		})
	}
	return values
}
