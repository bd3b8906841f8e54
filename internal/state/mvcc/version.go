package mvcc

import (
	"encoding/binary"
	"unsafe"

	"keyspace/internal/etcdwire"
	"keyspace/internal/state/arena"
)

// A Version is a key's state from revision Mod on. A pointer to one, and the
// slices that it returns, are good until the next Reclaim or Reader's pause.
type Version struct {
	Mod, Create, Version, Lease int64 // as in etcd; a deletion has only Mod

	prev                     arena.Ref // the version that this one replaced, while that is held
	keyLenAndFlags, valueLen uint32
	position                 uint32 // the low bits of its place in the log, while logged
	// link finds what points here. Once replaced, it is the position of the next
	// version, which stays in the log for longer than this one is held. Until
	// then, it is the index in the lease's list.
	link uint32
	// skip is the distance in the log back to the key's last version before this
	// one's span of skipSpan positions, or 0. It shortens walks down a hot key's chain.
	skip uint32
	home homeID // of the leaf that holds its key, until it is replaced
}

// A version's flags are above its key's length.
const (
	logged = (MaxKeyBytes + 1) << iota
	replaced
	// A loaded version came from another store. Its Mod orders it here, and the
	// revision that it had there follows its value.
	loaded
)

func (v *Version) is(flag uint32) bool { return v.keyLenAndFlags&flag != 0 }
func (v *Version) mark(flag uint32)    { v.keyLenAndFlags |= flag }
func (v *Version) unmark(flag uint32)  { v.keyLenAndFlags &^= flag }
func (v *Version) keyLen() uint32      { return v.keyLenAndFlags & MaxKeyBytes }

const (
	headerBytes  = int(unsafe.Sizeof(Version{}))
	trailerBytes = 8
	skipSpan     = 2048
)

func (v *Version) data() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(v), headerBytes)), v.keyLen()+v.valueLen)
}

// Key returns the version's key.
func (v *Version) Key() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(v), headerBytes)), v.keyLen())
}

// Value returns the version's value.
func (v *Version) Value() []byte { return v.data()[v.keyLen():] }

// Size returns the length of the key and the value together.
func (v *Version) Size() int64 { return int64(v.keyLen() + v.valueLen) }

// Deleted reports whether the version is a deletion.
func (v *Version) Deleted() bool { return v.Version == 0 }

func (v *Version) trailer() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(v), int64(headerBytes)+v.Size())), trailerBytes)
}

// Loaded reports whether the version came from another store.
func (v *Version) Loaded() bool { return v.is(loaded) }

// ModRevision returns the revision that clients are told.
func (v *Version) ModRevision() int64 {
	if v.is(loaded) {
		return int64(binary.LittleEndian.Uint64(v.trailer()))
	}
	return v.Mod
}

// KeyValue returns the version in etcd's form.
func (v *Version) KeyValue() etcdwire.KeyValue {
	return etcdwire.KeyValue{Key: v.Key(), Value: v.Value(), Create: v.Create, Mod: v.ModRevision(), Version: v.Version, Lease: v.Lease}
}

type versions struct{ arena.Arena }

// at returns nil for the zero Ref.
func (vs *versions) at(ref arena.Ref) *Version {
	if ref == 0 {
		return nil
	}
	return (*Version)(vs.At(ref))
}

// add makes a version of this revision. It is a loaded one if kv.Mod is another.
func (vs *versions) add(kv *etcdwire.KeyValue, revision int64) (arena.Ref, *Version) {
	size := headerBytes + len(kv.Key) + len(kv.Value)
	if kv.Mod != revision {
		size += trailerBytes
	}
	ref := vs.Alloc(size)
	v := vs.at(ref)
	*v = Version{
		Mod: revision, Create: kv.Create, Version: kv.Version, Lease: kv.Lease,
		keyLenAndFlags: uint32(len(kv.Key)), valueLen: uint32(len(kv.Value)),
	}
	data := v.data()
	copy(data[copy(data, kv.Key):], kv.Value)
	if kv.Mod != revision {
		v.mark(loaded)
		binary.LittleEndian.PutUint64(v.trailer(), uint64(kv.Mod))
	}
	return ref, v
}
