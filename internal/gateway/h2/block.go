package h2

import (
	"bytes"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A block is encoded headers. Its encoder keeps no table, so all connections can share a few.
type block struct {
	bytes.Buffer
	encoder *hpack.Encoder
}

var blocks = sync.Pool{New: func() any {
	b := new(block)
	b.encoder = hpack.NewEncoder(&b.Buffer)
	return b
}}

func newBlock() *block {
	b := blocks.Get().(*block)
	b.Reset()
	b.encoder.SetMaxDynamicTableSize(0) // which the block then says, and so obeys any limit that the client has set
	return b
}

func (b *block) add(name, value string) {
	queued(b.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
}

func (b *block) addAll(header http.Header) {
	for name, values := range header {
		for _, value := range values {
			if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
				b.add(strings.ToLower(name), value)
			}
		}
	}
}

// queueLocked uses the block up.
func (b *block) queueLocked(c *Conn, id uint32, last bool) {
	first := b.Next(frameBytes)
	queued(c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: first, EndStream: last, EndHeaders: b.Len() == 0}))
	for b.Len() > 0 {
		next := b.Next(frameBytes)
		queued(c.framer.WriteContinuation(id, b.Len() == 0, next))
	}
	blocks.Put(b)
}
