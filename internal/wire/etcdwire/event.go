package etcdwire

import "example.com/keyspace.git/internal/wire/shardapi"

// eventsField is the number of WatchResponse's events field.
const eventsField = 11

// An Event is one element of a WatchResponse's events.
type Event struct {
	Revision   int64
	Deleted    bool
	Key        []byte
	KV, PrevKV []byte // the content of each KeyValue message; PrevKV may be empty
	Raw        []byte // the whole field, tag included
}

// AppendEvent appends an element of a WatchResponse's events. The event is a
// deletion if kv has no Version. prev may be nil.
func AppendEvent(b []byte, kv, prev *KeyValue) []byte {
	prevSize := 0
	if prev != nil {
		prevSize = sizeBytes(prev.size())
	}
	b = kv.Append(beginEvent(b, kv.Version == 0, sizeBytes(kv.size())+prevSize), 2)
	if prev != nil {
		b = prev.Append(b, 3)
	}
	return b
}

// beginEvent appends all that comes before an event's key-values, which take size bytes.
func beginEvent(b []byte, deleted bool, size int) []byte {
	var eventType int64
	if deleted {
		eventType = 1
	}
	return AppendInt(AppendLength(b, eventsField, sizeInt(eventType)+size), 1, eventType)
}

// NextEvent reads the first of a run of events that AppendEvent wrote.
func NextEvent(b []byte) (e Event, rest []byte, err error) {
	outer := fields{rest: b}
	if !outer.next() || outer.tag != eventsField<<3|bytesField {
		return Event{}, nil, ErrMalformed
	}
	e.Raw = b[:len(b)-len(outer.rest)]
	f := fields{rest: outer.data}
	for f.next() {
		switch f.tag {
		case 1<<3 | varintField:
			e.Deleted = f.number != 0
		case 2<<3 | bytesField:
			e.KV = f.data
		case 3<<3 | bytesField:
			e.PrevKV = f.data
		}
	}
	var kv KeyValue
	if f.bad || kv.Parse(e.KV) != nil {
		return Event{}, nil, ErrMalformed
	}
	e.Key, e.Revision = kv.Key, kv.Mod
	return e, outer.rest, nil
}

// ParseChanges returns each changed key of a reply to OpChanges as it then was, and the revision that they run through.
func ParseChanges(body []byte) (changes []KeyValue, through int64, err error) {
	reply, err := shardapi.ParseChanges(body)
	for rest := reply.Events; err == nil && len(rest) > 0; {
		var event Event
		if event, rest, err = NextEvent(rest); err == nil {
			changes = append(changes, KeyValue{})
			err = changes[len(changes)-1].Parse(event.KV)
		}
	}
	return changes, reply.Through, err
}

// AppendHeadWithoutPrev appends what comes before KV, which ends the event, for a watcher that did not ask for prev_kv.
func (e Event) AppendHeadWithoutPrev(b []byte) []byte {
	return AppendLength(beginEvent(b, e.Deleted, sizeBytes(len(e.KV))), 2, len(e.KV))
}
