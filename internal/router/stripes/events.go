package stripes

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

type event struct {
	revision int64
	rank     int // see shardapi.Ranks; 0 if it has none
	key, raw []byte
}

func parseChanges(body []byte) (changes shardapi.Changes, events []event, err error) {
	changes, err = shardapi.ParseChanges(body)
	for rest := changes.Events; err == nil && len(rest) > 0; {
		var e etcdwire.Event
		if e, rest, err = etcdwire.NextEvent(rest); err == nil {
			if events == nil {
				events = make([]event, 0, min(len(changes.Events)/len(e.Raw), 1<<14)+1)
			}
			events = append(events, event{revision: e.Revision, key: e.Key, raw: e.Raw})
		}
	}
	return changes, events, err
}

// compareEvents puts the keys of a revision that several stripes share in order, as etcd deletes them, unless they have ranks.
func compareEvents(a, b *event) int {
	if a.revision != b.revision {
		return cmp.Compare(a.revision, b.revision)
	}
	return cmp.Or(cmp.Compare(a.rank, b.rank), bytes.Compare(a.key, b.key))
}

func upTo(events []event, revision int64) []event {
	return events[:sort.Search(len(events), func(i int) bool { return events[i].revision > revision })]
}

func bytesOf(events []event) (size int) {
	for i := range events {
		size += len(events[i].raw)
	}
	return size
}

// bytesAt returns the size of one revision's events.
func bytesAt(events []event, revision int64) int {
	return bytesOf(upTo(events, revision)[len(upTo(events, revision-1)):])
}

// A merge is the events of several stripes in order.
type merge struct {
	pieces  [][]byte // of the stripes' pages
	through int64
	several int64 // the first revision that has several events, or 0
	fits    bool  // or else the revision after through is too large for a reply
}

// mergeEvents takes lists that are complete through a revision. It ends early with the revision that reaches maxBytes,
// or before one that does not fit in a reply. It copies nothing.
func mergeEvents(lists [][]event, maxBytes int, through int64) merge {
	m := merge{through: through, fits: true}
	last, size, sizeBefore := int64(0), 0, 0
	for e := range merged(slices.Clone(lists), compareEvents) {
		if e.revision > last {
			if last, sizeBefore = e.revision, size; size >= max(maxBytes, 1) {
				m.through = last - 1
				break
			}
		} else if m.several == 0 {
			m.several = last
		}
		if size += len(e.raw); size-sizeBefore > maxWholeBytes {
			earlier := make([][]event, len(lists))
			for i, list := range lists {
				earlier[i] = upTo(list, last-1)
			}
			m = mergeEvents(earlier, maxBytes, last-1)
			m.fits = false
			break
		}
		m.add(e.raw)
	}
	return m
}

// add lengthens the last piece if the event follows it in memory.
func (m *merge) add(raw []byte) {
	if n := len(m.pieces); n > 0 {
		last := m.pieces[n-1]
		if after := last[len(last):cap(last)]; len(after) >= len(raw) && &after[0] == &raw[0] {
			m.pieces[n-1] = last[:len(last)+len(raw)]
			return
		}
	}
	m.pieces = append(m.pieces, raw)
}

// join copies the events after a reply's head.
func (m *merge) join(head []byte) ([]byte, *link.Buffer) {
	size := len(head)
	for _, piece := range m.pieces {
		size += len(piece)
	}
	body, buffer := link.Room(size)
	body = append(body, head...)
	for _, piece := range m.pieces {
		body = append(body, piece...)
	}
	return body, buffer
}
