package etcdwire

import "encoding/binary"

// heldField takes the place of a value that the router holds, and has a reference of package held. No client sees it.
const heldField = 8

// A HeldValue is what a reference stands for.
type HeldValue struct {
	Value  []byte
	Packed bool
}

// HeldValues are those of one page, by the numbers that its references have been given.
type HeldValues []HeldValue

// Number overwrites kv's reference, in the page that it was parsed from, with its place in the page's HeldValues.
func (kv *KeyValue) Number(place int) { binary.LittleEndian.PutUint32(kv.Value, uint32(place)) }

// restore gives kv its value if it has a reference, and reports false if that has no number.
func (values HeldValues) restore(kv *KeyValue) bool {
	if !kv.Held {
		return true
	}
	if len(kv.Value) < 4 || int(binary.LittleEndian.Uint32(kv.Value)) >= len(values) {
		return false
	}
	v := values[binary.LittleEndian.Uint32(kv.Value)]
	kv.Value, kv.Packed, kv.Held = v.Value, v.Packed, false
	return true
}

// EachChange visits a WatchResponse's events as a replica sent them. prev is zero if there is none.
func EachChange(events []byte, visit func(kv, prev *KeyValue) error) (err error) {
	var e parsedEvent
	f := fields{rest: events}
	for err == nil && f.next() {
		if err = e.parse(f.data); err == nil {
			err = visit(&e.kv, &e.prev)
		}
	}
	if f.bad {
		return ErrMalformed
	}
	return err
}

// EachAnswer visits the answers to a shardapi.OpGets. kv is zero unless the key was found.
func EachAnswer(answers []byte, visit func(raw []byte, kv *KeyValue) error) (err error) {
	var kv KeyValue
	f := fields{rest: answers}
	for ; err == nil && f.next(); answers = f.rest {
		if err = kv.Parse(f.data); err == nil {
			err = visit(answers[:len(answers)-len(f.rest)], &kv)
		}
	}
	if f.bad {
		return ErrMalformed
	}
	return err
}

// LargestAnswer returns the size of the largest of the answers to a shardapi.OpGets.
func LargestAnswer(answers []byte) (size int) {
	for f := (fields{rest: answers}); f.next(); {
		size = max(size, len(f.data))
	}
	return size
}
