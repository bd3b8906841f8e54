package h2

import (
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/net/http2"
)

// mostQueuedBytes of data are written without waiting for a flush.
const mostQueuedBytes = 32 << 10

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// queued takes the result of writing a frame to an output, which fails only for a frame that cannot exist.
func queued(err error) {
	if err != nil {
		panic(err)
	}
}

// An output gathers a connection's frames into few writes. Its methods need the connection's lock, and never wait.
type output struct {
	conn   net.Conn
	frames *[]byte // nil while there are none, so that an idle connection is small
}

func (o *output) Write(p []byte) (int, error) {
	o.add(p...)
	return len(p), nil
}

func (o *output) add(p ...byte) {
	if o.frames == nil {
		o.frames = buffers.Get().(*[]byte)
		*o.frames = (*o.frames)[:0]
	}
	*o.frames = append(*o.frames, p...)
}

// frame spares the framer, which would keep a buffer of the largest frame for each connection.
func (o *output) frame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	n := len(payload)
	o.add(byte(n>>16), byte(n>>8), byte(n), byte(kind), byte(flags), byte(id>>24), byte(id>>16), byte(id>>8), byte(id))
	o.add(payload...)
}

func flagIf(set bool, flag http2.Flags) http2.Flags {
	if set {
		return flag
	}
	return 0
}

func (o *output) data(id uint32, data []byte, last bool) {
	if o.frame(http2.FrameData, flagIf(last, http2.FlagDataEndStream), id, data); len(*o.frames) >= mostQueuedBytes {
		o.flush()
	}
}

// staticNames has the places of common names in the static table of RFC 7541.
var staticNames = map[string]byte{
	":authority": 1, ":method": 2, ":path": 4, ":scheme": 6, ":status": 8, "accept-encoding": 16, "accept": 19, "authorization": 23,
	"cache-control": 24, "content-encoding": 26, "content-length": 28, "content-type": 31, "date": 33, "retry-after": 53, "user-agent": 58, "vary": 59,
}

// headers writes each value out in full, so a connection needs no table of its own.
func (o *output) headers(id uint32, last bool, lists ...[]Field) {
	const emptyTable = 0x20 // saying so obeys any limit that the peer has set
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = append((*buffer)[:0], emptyTable)
	for _, fields := range lists {
		for _, field := range fields {
			*buffer = appendText(appendName(*buffer, field.Name), field.Value)
		}
	}
	kind, flags := http2.FrameHeaders, flagIf(last, http2.FlagHeadersEndStream)
	for block := *buffer; len(block) > 0; kind, flags = http2.FrameContinuation, 0 {
		n := min(len(block), frameBytes)
		o.frame(kind, flags|flagIf(n == len(block), http2.FlagHeadersEndHeaders), id, block[:n])
		block = block[n:]
	}
}

// appendName begins a field that is not to be indexed.
func appendName(b []byte, name string) []byte {
	const longer = 15
	switch place := staticNames[name]; {
	case place == 0:
		return appendText(append(b, 0), name)
	case place < longer:
		return append(b, place)
	default:
		return append(b, longer, place-longer)
	}
}

// appendText appends a string literal of RFC 7541, with no Huffman code.
func appendText(b []byte, text string) []byte {
	const longer = 127
	if b = append(b, byte(min(len(text), longer))); len(text) >= longer {
		b = binary.AppendUvarint(b, uint64(len(text)-longer))
	}
	return append(b, text...)
}

func (o *output) flush() {
	if o.frames != nil {
		_, _ = o.conn.Write(*o.frames) // a socket that fails closes itself
		buffers.Put(o.frames)
		o.frames = nil
	}
}
