package watchstream

import (
	"bytes"
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"k8s.io/apimachinery/pkg/watch"
)

type fieldNumber = protowire.Number

const (
	lengthBytes = 4         // before each event
	magic       = "k8s\x00" // before each object

	// The numbers of fields, in WatchEvent, RawExtension, Unknown, any object, ObjectMeta and a map's entry.
	eventTypeField, eventObject                  = 1, 2
	extensionRaw                                 = 1
	unknownRaw                                   = 2
	objectMetadata                               = 1
	metaName, metaNamespace, metaResourceVersion = 1, 3, 6
	metaDeletionTimestamp                        = 9
	metaLabels, metaAnnotations                  = 11, 12
	entryKey, entryValue                         = 1, 2
)

func readProtobufEvent(frame []byte) (Event, error) {
	if len(frame) < lengthBytes {
		return Event{}, ErrMalformed
	}
	message := frame[lengthBytes:]
	kind, err := eventType(Field(message, eventTypeField))
	return Event{Type: kind, Object: Field(Field(message, eventObject), extensionRaw)}, err
}

// Message returns the message of an object in protobuf, without the envelope that names its kind, or nil. A list's items have that form.
func Message(object []byte) []byte {
	unknown, ok := bytes.CutPrefix(object, []byte(magic))
	if !ok {
		return nil
	}
	return Field(unknown, unknownRaw)
}

func readProtobufMeta(object []byte) (Meta, error) {
	meta := Meta{encoding: Protobuf, metadata: Field(Message(object), objectMetadata)}
	if meta.metadata == nil {
		return Meta{}, ErrMalformed
	}
	for number, value := range Fields(meta.metadata) {
		switch number {
		case metaName:
			meta.Name = value
		case metaNamespace:
			meta.Namespace = value
		case metaResourceVersion:
			meta.ResourceVersion = value
		case metaDeletionTimestamp:
			meta.Deleting = true
		}
	}
	return meta, nil
}

func protobufPairs(metadata []byte, wanted fieldNumber) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for number, entry := range Fields(metadata) {
			if number == wanted && !yield(Field(entry, entryKey), Field(entry, entryValue)) {
				return
			}
		}
	}
}

func appendProtobufFrame(to []byte, kind watch.EventType, object []byte) []byte {
	start := len(to)
	to = append(to, make([]byte, lengthBytes)...)
	to = protowire.AppendString(protowire.AppendTag(to, eventTypeField, protowire.BytesType), string(kind))
	to = protowire.AppendTag(to, eventObject, protowire.BytesType)
	to = protowire.AppendVarint(to, uint64(protowire.SizeTag(extensionRaw)+protowire.SizeBytes(len(object))))
	to = protowire.AppendBytes(protowire.AppendTag(to, extensionRaw, protowire.BytesType), object)
	binary.BigEndian.PutUint32(to[start:], uint32(len(to)-start-lengthBytes))
	return to
}

// Fields yields the numbers and values of a protobuf message's strings and messages. It stops at the first field that is malformed.
func Fields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for rest := message; len(rest) > 0; {
			number, kind, tagBytes := protowire.ConsumeTag(rest)
			if tagBytes < 0 {
				return
			}
			valueBytes := protowire.ConsumeFieldValue(number, kind, rest[tagBytes:])
			if valueBytes < 0 {
				return
			}
			if kind == protowire.BytesType {
				value, _ := protowire.ConsumeBytes(rest[tagBytes:])
				if !yield(number, value) {
					return
				}
			}
			rest = rest[tagBytes+valueBytes:]
		}
	}
}

// Field returns the first string or message with the number in a protobuf message, or nil.
func Field(message []byte, wanted protowire.Number) []byte {
	for number, value := range Fields(message) {
		if number == wanted {
			return value
		}
	}
	return nil
}
