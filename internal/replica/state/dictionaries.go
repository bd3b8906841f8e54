package state

import (
	"bytes"
	"slices"
	"sync/atomic"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A value stays as its router packed it. Its dictionary came through the log before it, is in
// every snapshot that has the value, and is held for as long as any version needs it.
//
// That last depends on when memory is freed, which differs between replicas. So a write may use only the
// newest few dictionaries, the open ones, which every replica holds.
const openDictionaries = 4

// dictionaries is the part of a store that holds them.
type dictionaries struct {
	db   *mvcc.DB
	open packing.Set                 // replaced and never changed
	held atomic.Pointer[packing.Set] // replaced under the store's lock, and read with none
	sweeps
}

func (ds *dictionaries) all() packing.Set { return *ds.held.Load() }

// Dictionaries returns all that the store holds. It never blocks.
func (s *Store) Dictionaries() packing.Set { return s.dictionaries.all() }

// hold returns nil if the bytes are not a dictionary.
func (ds *dictionaries) hold(stored []byte) *packing.Dictionary {
	d, err := packing.Parse(stored)
	if err == nil {
		ds.held.Store(new(append(without(ds.all(), d), d)))
	}
	return d
}

func without(set packing.Set, unwanted ...*packing.Dictionary) packing.Set {
	return slices.DeleteFunc(slices.Clone(set), func(d *packing.Dictionary) bool { return packing.Set(unwanted).Find(d.ID()) != nil })
}

func (ds *dictionaries) replace(held packing.Set) {
	ds.discarded = ds.discarded || len(without(ds.all(), held...)) > 0
	ds.held.Store(&held)
}

func (ds *dictionaries) add(body []byte) shardapi.Code {
	d := ds.hold(body)
	if d == nil {
		return shardapi.Malformed
	}
	open := append(without(ds.open, d), d)
	ds.open = open[max(0, len(open)-openDictionaries):]
	return shardapi.OK
}

func (ds *dictionaries) newest() packing.ID {
	if len(ds.open) == 0 {
		return 0
	}
	return ds.open[len(ds.open)-1].ID()
}

func (ds *dictionaries) dropUnused() {
	ds.replace(slices.DeleteFunc(slices.Clone(ds.all()), func(d *packing.Dictionary) bool {
		return ds.open.Find(d.ID()) == nil && !ds.db.Uses(d.ID()) && !slices.ContainsFunc(d.StandsFor(), ds.db.Uses)
	}))
}

// mayStore reports whether a value is plain, or has an open dictionary.
func (ds *dictionaries) mayStore(value []byte, packed bool) bool {
	if !packed {
		return true
	}
	id, _ := packing.Header(value)
	return ds.open.Find(id) != nil
}

// listDictionaries answers OpDictionaries.
func (x *execution) listDictionaries() {
	for _, d := range x.store.Dictionaries() {
		x.out = codec.AppendUint(x.out, uint64(d.ID()))
		if slices.Contains(x.askerHolds, d.ID()) {
			x.out = codec.AppendBytes(x.out, "")
		} else {
			x.out = codec.AppendBytes(x.out, d.Bytes())
		}
	}
}

// An unpacker is the part of an execution that deals with packed values.
type unpacker struct {
	askerHolds      []packing.ID
	askerTakesEdits bool
	askerIsBrief    bool
	brief           brief.Writer
	omit            func(kv *etcdwire.KeyValue, previous bool)
	omitting        etcdwire.KeyValue
	omitted         int       // bytes of the reply
	plain           [2][]byte // room for a value and for the one that it replaced
	forLink         []byte    // and for one that packForLink has packed
	damaged         bool      // a value did not unpack, so the reply must not be sent
}

// unpackCost is how many bytes can be copied in the time that one is unpacked.
const unpackCost = 4

func (x *execution) unpack(room *[]byte, key, packed []byte) []byte {
	var err error
	*room, err = x.store.Dictionaries().Unpack((*room)[:0], key, packed)
	x.damaged = x.damaged || err != nil
	x.reader.Copied(unpackCost * len(*room))
	return *room
}

// value returns a version's plain value, which is good until the next call.
func (x *execution) value(v *mvcc.Version) []byte {
	if !v.Packed() {
		return v.Value()
	}
	return x.unpack(&x.plain[0], v.Key(), v.Value())
}

// fitToAsker unpacks a value into room, unless the asker can.
func (x *execution) fitToAsker(room *[]byte, kv *etcdwire.KeyValue) {
	if !kv.Packed {
		return
	}
	id, _ := packing.Header(kv.Value)
	if len(x.askerHolds) > 0 && (slices.Contains(x.askerHolds, id) || slices.Contains(x.askerHolds, x.store.Dictionaries().For(id).ID())) {
		return
	}
	kv.Value, kv.Packed = x.unpack(room, kv.Key, kv.Value), false
}

// omitHeld leaves out a value that has been fitted to the asker, if that holds it.
func (x *execution) omitHeld(kv *etcdwire.KeyValue, previous bool) {
	if x.omit == nil {
		return
	}
	x.omitting = *kv // kv would else escape to the heap
	x.omit(&x.omitting, previous)
	saved := len(kv.Value) - len(x.omitting.Value)
	*kv, x.omitting, x.omitted = x.omitting, etcdwire.KeyValue{}, x.omitted+saved
	x.reader.Copied(saved)
}

// packForLink packs a large value that was stored before the shard had a dictionary, if it is to cross a link.
func (x *execution) packForLink(kv *etcdwire.KeyValue) {
	const leastBytes, packCost = 2 << 10, 2 * unpackCost
	if x.omit == nil || kv.Packed || kv.Held || len(kv.Value) < leastBytes {
		return
	}
	if d := x.store.Dictionaries().Find(x.store.stats.Load().Dictionary); d != nil && slices.Contains(x.askerHolds, d.ID()) {
		x.reader.Copied(packCost * len(kv.Value))
		if x.forLink, kv.Packed = d.Pack(x.forLink[:0], kv.Key, kv.Value); kv.Packed {
			kv.Value = x.forLink
		}
	}
}

// secretsSegment is in the key of every Kubernetes Secret, whatever the apiserver's prefix.
var secretsSegment = []byte("/secrets/")

// Sample returns some of the values that were written lately and are still live, newest first, to learn a dictionary from.
// It leaves Secrets out, since a dictionary keeps parts of its samples after they are deleted.
func (s *Store) Sample(mostBytes int) (samples []packing.Sample) {
	const (
		mostVersions, stepVersions = 64 << 10, 256
		stepBytes                  = mvcc.StepBytes / unpackCost
		mostValueBytes             = 32 << 10 // of one value, so that no few make up the whole
	)
	x := s.beginRead(nil)
	defer x.endRead()
	end, pausedAt := s.db.Written(), mostBytes
	for position := end - 1; position >= end-mostVersions && mostBytes > 0 && !s.closed; position-- {
		v, logged := s.db.LiveAt(position)
		if !logged {
			break
		}
		if v != nil && v.PlainSize()-int64(len(v.Key())) >= packing.MinValueBytes && !bytes.Contains(v.Key(), secretsSegment) {
			value := x.value(v)
			value = value[:min(len(value), mostValueBytes)]
			samples, mostBytes = append(samples, packing.Sample{Key: bytes.Clone(v.Key()), Value: bytes.Clone(value)}), mostBytes-len(value)
		}
		if position%stepVersions == 0 || pausedAt-mostBytes >= stepBytes {
			pausedAt = mostBytes
			x.pause()
		}
	}
	return samples
}
