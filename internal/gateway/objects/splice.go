package objects

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// The numbers of fields in Kubernetes' generated.proto files.
const (
	envelopeObject                              = 2
	objectMeta                                  = 1
	metaVersion, metaManaged                    = 6, 17
	managedManager, managedVersion, managedTime = 1, 3, 4
	eventMessage, eventLast, eventCount         = 4, 7, 8
)

// A message is protobuf as Kubernetes' generated code writes it: well formed, and with each field that is no pointer or list, even if that is empty.
type message []byte

// split returns the first field with a number, without its tag and length, and the bytes before and after it.
func (m message) split(number protowire.Number) (before, value, after message, kind protowire.Type) {
	for after = m; len(after) > 0; {
		found, kind, tag := protowire.ConsumeTag(after)
		end := tag + protowire.ConsumeFieldValue(found, kind, after[tag:])
		if before, value, after = m[:len(m)-len(after)], after[tag:end], after[end:]; found != number {
			continue
		}
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		return before, value, after, kind
	}
	return m, nil, nil, protowire.BytesType
}

func (m message) field(number protowire.Number) message {
	_, value, _, _ := m.split(number)
	return value
}

// appendWith appends the message with another value for one field.
func (m message) appendWith(b []byte, number protowire.Number, value []byte) []byte {
	before, _, after, kind := m.split(number)
	if b = protowire.AppendTag(append(b, before...), number, kind); kind == protowire.BytesType {
		b = protowire.AppendVarint(b, uint64(len(value)))
	}
	return append(append(b, value...), after...)
}

// objectIn returns the object of a stored value.
func objectIn(stored []byte) message { return message(stored[len(magic):]).field(envelopeObject) }

// appendStored appends a stored value with another object.
func appendStored(b, stored []byte, object message) []byte {
	b = append(slices.Grow(b, len(magic)+envelopeBytes+len(object)), magic...)
	return message(stored[len(magic):]).appendWith(b, envelopeObject, object)
}

// A workbench holds the messages that are made on the way to another, until it is cleared.
type workbench struct{ bytes []byte }

var workbenches = sync.Pool{New: func() any { return new(workbench) }}

func (w *workbench) clear() {
	w.bytes = w.bytes[:0]
	workbenches.Put(w)
}

// keep takes the result of appending to w.bytes, and returns what was appended.
func (w *workbench) keep(longer []byte) (added message) {
	added, w.bytes = longer[len(w.bytes):], longer
	return added
}

func (w *workbench) with(m message, number protowire.Number, value []byte) message {
	return w.keep(m.appendWith(w.bytes, number, value))
}

func (w *workbench) time(t metav1.Time) message {
	var b [32]byte
	n, _ := t.MarshalTo(b[:]) // it has room
	return w.keep(append(w.bytes, b[:n]...))
}
