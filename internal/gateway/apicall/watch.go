package apicall

import (
	"bytes"
	"time"
)

// ShortestWatch is how long the gateway leaves a watch open before it ends it by choice. An informer lists again after one that ends within a second, with no event.
const ShortestWatch = 1500 * time.Millisecond

// BeginsExpired reports whether a watch's first bytes, in JSON or protobuf, are the event that says "too old resource version".
func BeginsExpired(data []byte) bool {
	const lengthBytes = 4 // before each event in protobuf
	isError := bytes.HasPrefix(data, []byte(`{"type":"ERROR"`)) || len(data) > lengthBytes && bytes.HasPrefix(data[lengthBytes:], []byte("\x0a\x05ERROR"))
	return isError && bytes.Contains(data, []byte("too old resource version"))
}
