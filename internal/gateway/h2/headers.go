package h2

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const tableBytes, mostLatelyBytes = 4 << 10, 128

// A Field is one header. Its name is in lower case.
type Field = hpack.HeaderField

// Value returns that of the first field with a name, or "".
func Value(fields []Field, name string) string {
	for _, field := range fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// A headerFrame is a HEADERS or a CONTINUATION frame. The framer has checked their order.
type headerFrame interface {
	http2.Frame
	HeaderBlockFragment() []byte
	HeadersEnded() bool
}

// A headerBlock is the headers or the trailers of a stream.
type headerBlock struct {
	id               uint32
	last             bool // of its stream
	fields           []Field
	pseudo           int  // how many of the first fields have names that begin with a colon
	malformed        bool // or too large
	tooLarge         bool
	sentBytes, bytes int // before and after decoding
}

var headerBlocks = sync.Pool{New: func() any { return new(headerBlock) }}

// A headerReader decodes one connection's blocks. The framer could, but would wait for their frames, and make new lists for each.
type headerReader struct {
	decoder   *hpack.Decoder
	mostBytes int
	block     *headerBlock // under way
	// lost says that a field was too long to hold. The decoder's table may have missed it and those after it, so no later block can be decoded.
	lost   bool
	lately [10]string // the first values of the last block, which the next mostly takes from the decoder's table
}

func (r *headerReader) init(mostBytes int) {
	r.mostBytes, r.decoder = mostBytes, hpack.NewDecoder(tableBytes, r.add)
	r.decoder.SetMaxStringLength(mostBytes)
}

// read returns a block once it is whole. When the decoder is lost, it returns each block at once, as one that is too large.
func (r *headerReader) read(f headerFrame) (*headerBlock, error) {
	first, isFirst := f.(*http2.HeadersFrame)
	if r.lost && !isFirst {
		return nil, nil
	}
	if isFirst {
		r.block = headerBlocks.Get().(*headerBlock)
		*r.block = headerBlock{id: first.StreamID, last: first.StreamEnded(), fields: r.block.fields[:0]}
	}
	b := r.block
	if b == nil { // its first frame did not parse
		return nil, errProtocol
	}
	if b.sentBytes += frameHeaderBytes + len(f.HeaderBlockFragment()); b.sentBytes > 2*r.mostBytes {
		return nil, errProtocol
	}
	var err error
	if !r.lost {
		_, err = r.decoder.Write(f.HeaderBlockFragment())
		r.lost = errors.Is(err, hpack.ErrStringLength)
	}
	if r.lost {
		r.block, b.malformed, b.tooLarge = nil, true, true
		return b, nil
	}
	if err != nil || f.HeadersEnded() && r.decoder.Close() != nil {
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !f.HeadersEnded() {
		return nil, nil
	}
	r.block = nil
	return b, nil
}

func (r *headerReader) add(field Field) {
	b := r.block
	b.bytes += int(field.Size())
	b.tooLarge = b.bytes > r.mostBytes
	if b.malformed = b.malformed || b.tooLarge || !b.allows(field); b.malformed {
		return
	}
	if len(b.fields) < len(r.lately) && len(field.Value) <= mostLatelyBytes {
		r.lately[len(b.fields)] = field.Value
	}
	if b.fields = append(b.fields, field); field.IsPseudo() {
		b.pseudo++
	}
}

func (b *headerBlock) allows(next Field) bool {
	if !httpguts.ValidHeaderFieldValue(next.Value) {
		return false
	}
	switch next.Name {
	case ":method", ":scheme", ":authority", ":path", ":status":
		return b.pseudo == len(b.fields) && !slices.ContainsFunc(b.fields, func(f Field) bool { return f.Name == next.Name })
	default:
		return httpguts.ValidHeaderFieldName(next.Name) && next.Name == strings.ToLower(next.Name)
	}
}

func statusField(status int) []Field { return []Field{{Name: ":status", Value: strconv.Itoa(status)}} }
