package shardclient

import (
	"bytes"
	"sync"

	"keyspace/internal/shardapi"
)

// A pageBuffer has room for a full page of a list, which ends with the key-value that crosses PageBytes.
type pageBuffer [shardapi.PageBytes + 64<<10]byte

var pageBuffers = sync.Pool{New: func() any { return new(pageBuffer) }}

// keep copies a reply's body out of its connection's buffer.
func keep(body []byte) []byte {
	if len(body) < shardapi.PageBytes || len(body) > len(pageBuffer{}) {
		return bytes.Clone(body)
	}
	return append(pageBuffers.Get().(*pageBuffer)[:0], body...)
}

// Recycle takes back the body of a read's reply, of which no part may be used
// again. It is optional, and spares the collector when lists move gigabytes.
func Recycle(body []byte) {
	if cap(body) == len(pageBuffer{}) {
		pageBuffers.Put((*pageBuffer)(body[:cap(body)]))
	}
}
