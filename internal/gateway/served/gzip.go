package served

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"example.com/keyspace.git/internal/gateway/h2"
)

// Each event of a gzipped watch is a whole gzip member. So it is compressed once for all callers, and a watch can begin and end between any two.

// readsGzipMembers reports whether a caller that accepts gzip is known to read a row of members, and to pass each on as it comes. Not every HTTP library does.
func readsGzipMembers(fields []h2.Field) bool {
	agent := h2.Value(fields, "user-agent")
	return strings.HasPrefix(agent, "kube-proxy/") || strings.HasPrefix(agent, "kubelet/")
}

// A compressor makes members at one level.
type compressor struct{ writers sync.Pool }

func newCompressor(level int) *compressor {
	return &compressor{sync.Pool{New: func() any {
		w, _ := gzip.NewWriterLevel(nil, level) // which is valid
		return w
	}}}
}

// What goes to one caller alone, as a bookmark does, is not worth compressing.
var forMany, forOne = newCompressor(gzip.DefaultCompression), newCompressor(gzip.NoCompression)

// begin starts a member, which end must finish.
func (c *compressor) begin(to io.Writer) *gzip.Writer {
	w := c.writers.Get().(*gzip.Writer)
	w.Reset(to)
	return w
}

// end flushes before the last block. Go's reader would otherwise keep the member's last bytes until the next member had begun.
func (c *compressor) end(w *gzip.Writer) error {
	err := errors.Join(w.Flush(), w.Close())
	w.Reset(nil)
	c.writers.Put(w)
	return err
}

func (c *compressor) appendMember(to, data []byte) []byte {
	buffer := bytes.NewBuffer(to)
	w := c.begin(buffer)
	_, _ = w.Write(data) // a buffer takes all
	_ = c.end(w)
	return buffer.Bytes()
}

// bothForms is how the log of a large resource keeps a frame: its length, the frame, and then the frame as a member.
func bothForms(frame []byte) []byte {
	both := append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)
	return forMany.appendMember(both, frame)
}

// oneForm takes the result of bothForms.
func oneForm(both []byte, gzipped bool) []byte {
	const lengthBytes = 4
	end := lengthBytes + binary.BigEndian.Uint32(both)
	if gzipped {
		return both[end:]
	}
	return both[lengthBytes:end]
}
