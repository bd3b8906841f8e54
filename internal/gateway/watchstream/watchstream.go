// Package watchstream reads and writes the body of a Kubernetes watch without decoding its objects.
//
// The body is a row of frames, each with one event. In JSON a frame is a line. In protobuf it is four bytes of length and a WatchEvent,
// whose object is a magic number and a runtime.Unknown.
package watchstream

import (
	"errors"
	"iter"
	"strings"

	"k8s.io/apimachinery/pkg/watch"
)

// An Encoding is one of the two forms of a watch that this package understands.
type Encoding uint8

// The encodings.
const (
	JSON Encoding = iota
	Protobuf
)

// ErrMalformed is returned for bytes that no apiserver would send.
var ErrMalformed = errors.New("the watch's event is malformed")

// EncodingOf returns the encoding that an answer's Content-Type names, if it is one of the two.
func EncodingOf(contentType string) (Encoding, bool) {
	media, _, _ := strings.Cut(contentType, ";")
	switch media {
	case "application/json":
		return JSON, true
	case "application/vnd.kubernetes.protobuf":
		return Protobuf, true
	}
	return 0, false
}

// An Event is what a frame says. Its slices point into the frame.
type Event struct {
	Type watch.EventType
	// Object is the object as a GET would bring it. In an event of type ERROR it is a Status, and Meta is empty.
	Object []byte
	Meta
}

// Meta is the part of an object's metadata by which it is selected and ordered. Its slices point into the object.
type Meta struct {
	Name, Namespace, ResourceVersion []byte
	// Deleting is whether the object has a deletionTimestamp.
	Deleting bool

	encoding Encoding
	metadata []byte
}

// Read reads one whole frame.
func (e Encoding) Read(frame []byte) (Event, error) {
	read := readJSONEvent
	if e == Protobuf {
		read = readProtobufEvent
	}
	event, err := read(frame)
	if err != nil || event.Type == watch.Error {
		return event, err
	}
	event.Meta, err = e.ReadMeta(event.Object)
	return event, err
}

// ReadMeta reads the metadata of an object, as an event or a GET brings it.
func (e Encoding) ReadMeta(object []byte) (Meta, error) {
	if e == Protobuf {
		return readProtobufMeta(object)
	}
	return readJSONMeta(object)
}

// AppendFrame appends the frame in which an apiserver would send the object. An object in JSON must have no line break.
func (e Encoding) AppendFrame(to []byte, kind watch.EventType, object []byte) []byte {
	if e == Protobuf {
		return appendProtobufFrame(to, kind, object)
	}
	to = append(append(to, `{"type":"`...), kind...)
	to = append(append(to, `","object":`...), object...)
	return append(to, "}\n"...)
}

// Labels yields the object's labels, as keys and values.
func (m Meta) Labels() iter.Seq2[[]byte, []byte] { return m.pairs("labels", metaLabels) }

// EndsInitialEvents reports whether this is the bookmark after the last of a watch's initial events.
func (e Event) EndsInitialEvents() bool {
	if e.Type != watch.Bookmark {
		return false
	}
	for key, value := range e.pairs("annotations", metaAnnotations) {
		if string(key) == "k8s.io/initial-events-end" {
			return string(value) == "true"
		}
	}
	return false
}

func (m Meta) pairs(name string, number fieldNumber) iter.Seq2[[]byte, []byte] {
	if m.encoding == Protobuf {
		return protobufPairs(m.metadata, number)
	}
	return jsonPairs(m.metadata, name)
}

// eventType returns one of the five types without allocating.
func eventType(name []byte) (watch.EventType, error) {
	for _, kind := range [...]watch.EventType{watch.Modified, watch.Bookmark, watch.Added, watch.Deleted, watch.Error} {
		if string(name) == string(kind) {
			return kind, nil
		}
	}
	return "", ErrMalformed
}
