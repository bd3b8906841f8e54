package podstatus

import (
	"bytes"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	lengthBytes = 4 // before each event
	// headBytes of an event reach its pod's deletionTimestamp, whatever the lengths of its names.
	headBytes = 1 << 10
)

// A Watch reads the beginning of each event that a node's watch of pods brings, in protobuf, and tells Turns which pods are being deleted.
// It changes nothing that the node gets. It is not safe for concurrent use.
type Watch struct {
	turns   *Turns
	account uint64
	head    []byte // of the event under way, with its length
	skip    int    // bytes of the last event that have yet to come
}

// Watch begins to follow one watch of a node.
func (t *Turns) Watch(account uint64) *Watch { return &Watch{turns: t, account: account} }

// Read takes the watch's next bytes.
func (w *Watch) Read(now time.Time, data []byte) {
	for len(data) > 0 {
		skipped := min(w.skip, len(data))
		data, w.skip = data[skipped:], w.skip-skipped
		taken := min(w.wanted()-len(w.head), len(data))
		w.head, data = append(w.head, data[:taken]...), data[taken:]
		if len(w.head) == w.wanted() {
			w.event(now, w.head[lengthBytes:])
			w.head, w.skip = nil, w.length()-(len(w.head)-lengthBytes)
		}
	}
}

func (w *Watch) length() int { return int(binary.BigEndian.Uint32(w.head)) }

func (w *Watch) wanted() int {
	if len(w.head) < lengthBytes {
		return lengthBytes
	}
	return lengthBytes + min(w.length(), headBytes)
}

// event takes the beginning of a WatchEvent. Its object is a runtime.Unknown, after a magic number, and that has the Pod.
func (w *Watch) event(now time.Time, event []byte) {
	const eventType, eventObject, extensionRaw, unknownRaw, podMetadata = 1, 2, 1, 2, 1
	const name, namespace, deletionTimestamp = 1, 3, 9
	unknown := bytes.TrimPrefix(field(field(event, eventObject), extensionRaw), []byte("k8s\x00"))
	metadata := field(field(unknown, unknownRaw), podMetadata)
	pod, kind := PodOf(w.account, string(field(metadata, namespace)), string(field(metadata, name))), string(field(event, eventType))
	switch {
	case kind != "DELETED" && field(metadata, deletionTimestamp) != nil:
		w.turns.Deleting(now, pod)
	case kind == "DELETED", kind == "ADDED":
		w.turns.Forget(pod)
	}
}

// field returns as much of a field of bytes as the beginning of a message has, or nil.
func field(message []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 {
			return nil
		}
		message = message[tagBytes:]
		if number == wanted && kind == protowire.BytesType {
			length, lengthBytes := protowire.ConsumeVarint(message)
			if lengthBytes < 0 {
				return nil
			}
			message = message[lengthBytes:]
			return message[:min(length, uint64(len(message)))]
		}
		valueBytes := protowire.ConsumeFieldValue(number, kind, message)
		if valueBytes < 0 {
			return nil
		}
		message = message[valueBytes:]
	}
}
