package rpc

import "iter"

// A connection gets streamSlots once so many streams are open, so that an idle one stays small.
const (
	busyStreams = 32
	streamSlots = 1 << 10
)

// A streamTable holds a connection's open streams. Calls begin and end in about the order of their IDs, so a slot
// for each ID in turn is memory that is already in the cache. A stream whose slot is taken goes in a map.
type streamTable struct {
	slots  *[streamSlots]streamSlot // or nil
	others map[uint32]*stream
	count  int
}

type streamSlot struct {
	id     uint32 // 0 if it is free
	stream *stream
}

// slot returns the place of an ID if it holds the wanted one, or else nil.
func (t *streamTable) slot(id, wanted uint32) *streamSlot {
	if t.slots != nil && t.slots[id/2%streamSlots].id == wanted {
		return &t.slots[id/2%streamSlots]
	}
	return nil
}

// get returns nil unless the stream is open.
func (t *streamTable) get(id uint32) *stream {
	if slot := t.slot(id, id); slot != nil {
		return slot.stream
	}
	return t.others[id]
}

func (t *streamTable) add(s *stream) {
	if t.count++; t.count == busyStreams && t.slots == nil {
		t.slots = new([streamSlots]streamSlot)
	}
	if slot := t.slot(s.id, 0); slot != nil {
		*slot = streamSlot{s.id, s}
	} else {
		t.others[s.id] = s
	}
}

func (t *streamTable) remove(s *stream) {
	t.count--
	if slot := t.slot(s.id, s.id); slot != nil {
		*slot = streamSlot{}
	} else {
		delete(t.others, s.id)
	}
}

// all allows streams to be removed meanwhile.
func (t *streamTable) all() iter.Seq[*stream] {
	return func(yield func(*stream) bool) {
		for i := 0; t.slots != nil && i < streamSlots; i++ {
			if s := t.slots[i].stream; s != nil && !yield(s) {
				return
			}
		}
		for _, s := range t.others {
			if !yield(s) {
				return
			}
		}
	}
}
