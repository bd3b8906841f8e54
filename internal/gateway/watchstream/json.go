package watchstream

import (
	"bytes"
	"encoding/json"
	"iter"
)

const whitespace = " \t\r\n"

func readJSONEvent(frame []byte) (Event, error) {
	kind, err := eventType(Text(Member(frame, "type")))
	return Event{Type: kind, Object: Member(frame, "object")}, err
}

func readJSONMeta(object []byte) (Meta, error) {
	meta := Meta{encoding: JSON, metadata: Member(object, "metadata")}
	if meta.metadata == nil {
		return Meta{}, ErrMalformed
	}
	for key, value := range Members(meta.metadata) {
		switch string(key) {
		case "name":
			meta.Name = Text(value)
		case "namespace":
			meta.Namespace = Text(value)
		case "resourceVersion":
			meta.ResourceVersion = Text(value)
		case "deletionTimestamp":
			meta.Deleting = string(value) != "null"
		}
	}
	return meta, nil
}

func jsonPairs(metadata []byte, name string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range Members(Member(metadata, name)) {
			if !yield(key, Text(value)) {
				return
			}
		}
	}
}

// Members yields the keys of a JSON object, with their values still encoded. It stops at the first member that is cut short, and checks no more than that.
func Members(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		rest, more := cutMark(object, '{')
		for more {
			var key, value []byte
			key, rest = cutValue(rest)
			rest, more = cutMark(rest, ':')
			if !more {
				return
			}
			value, rest = cutValue(rest)
			if value == nil || !yield(Text(key), value) {
				return
			}
			rest, more = cutMark(rest, ',')
		}
	}
}

// Member returns the value of a JSON object's key, still encoded, or nil.
func Member(object []byte, wanted string) []byte {
	for key, value := range Members(object) {
		if string(key) == wanted {
			return value
		}
	}
	return nil
}

// Text decodes a JSON string, and returns nil for any other value.
func Text(value []byte) []byte {
	if len(value) < 2 || value[0] != '"' {
		return nil
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	var text string
	if json.Unmarshal(value, &text) != nil {
		return nil
	}
	return []byte(text)
}

// cutMark removes a mark of punctuation and the space around it, if data begins with that mark.
func cutMark(data []byte, mark byte) (rest []byte, found bool) {
	data = bytes.TrimLeft(data, whitespace)
	if len(data) == 0 || data[0] != mark {
		return nil, false
	}
	return bytes.TrimLeft(data[1:], whitespace), true
}

// cutValue splits data after its first value. It returns no value if that is cut short.
func cutValue(data []byte) (value, rest []byte) {
	depth := 0
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '"':
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
			if depth == 0 && i < len(data) {
				return data[:i+1], data[i+1:]
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return data[:i], data[i:]
			}
			depth--
			if depth == 0 {
				return data[:i+1], data[i+1:]
			}
		case ',', ' ', '\t', '\r', '\n':
			if depth == 0 {
				return data[:i], data[i:]
			}
		}
	}
	return nil, nil
}
