package stripes

import (
	"bytes"
	"cmp"
	"encoding/binary"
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

// encodeChanges merges the events, and ends early with the revision that reaches maxBytes, or
// before one that does not fit in a reply. It returns the last revision that it has covered, and the first that has several events, or 0.
func encodeChanges(lists [][]event, maxBytes int, changes shardapi.Changes) (body []byte, buffer *link.Buffer, through, several int64, fits bool) {
	const headBytes, slack = 2 * binary.MaxVarintLen64, 4 << 10
	body, buffer = link.Room(headBytes + maxBytes + min(maxBytes, slack))
	body = body[:headBytes]
	last, lastBegan, fits := int64(0), headBytes, true
	for e := range merged(slices.Clone(lists), compareEvents) {
		if e.revision > last {
			if last, lastBegan = e.revision, len(body); len(body)-headBytes >= max(maxBytes, 1) {
				changes.Through = last - 1
				break
			}
		} else if several == 0 {
			several = last
		}
		if len(e.raw) > cap(body)-len(body) {
			size := 0
			for _, list := range lists {
				size += bytesAt(list, last)
			}
			if fits = size <= maxWholeBytes; !fits {
				body, changes.Through = body[:lastBegan], last-1
				break
			}
			body = slices.Grow(body, lastBegan+size-len(body))
		}
		body = append(body, e.raw...)
	}
	head := changes.Append(nil)
	body = body[headBytes-len(head):]
	copy(body, head)
	return body, buffer, changes.Through, several, fits
}
