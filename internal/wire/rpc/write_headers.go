package rpc

import (
	"encoding/binary"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// encodedFields keeps the encoding of fields that are sent again and again. It
// stays right for as long as the HPACK table does not change.
type encodedFields struct {
	b            []byte
	tableVersion uint64 // 0 if there is no encoding
}

// beginHeadersLocked starts a header block, which must fit one frame, and returns where it starts.
func (t *transport) beginHeadersLocked(id uint32, flags http2.Flags) (start int) {
	return len(t.frameLocked(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, 0).b)
}

func (t *transport) endHeadersLocked(start int) {
	binary.BigEndian.PutUint16(t.out.b[start-frameHeaderBytes+1:], uint16(len(t.out.b)-start))
}

// fieldLocked adds a field to the header block, unless it has no value.
func (t *transport) fieldLocked(field hpack.HeaderField) {
	if field.Value != "" {
		_ = t.encoder.WriteField(field) // headerWriter never fails
	}
}

// numberFieldLocked adds a field with a short name as a plain literal, which keeps a value that never
// repeats out of the table. The encoder would search that first, and a flood's every refusal has such a field.
func (t *transport) numberFieldLocked(name string, n int64) {
	const literalNotIndexed = 0
	digits := strconv.AppendInt(make([]byte, 0, 20), n, 10)
	b := append(append(t.out.b, literalNotIndexed, byte(len(name))), name...)
	t.out.b = append(append(b, byte(len(digits))), digits...)
}

// usualFieldsLocked adds names and values, which must be those that memo was last used with.
func (t *transport) usualFieldsLocked(memo *encodedFields, namesAndValues ...string) {
	if memo.tableVersion == t.tableVersion {
		t.out.add(memo.b)
		return
	}
	memo.tableVersion = t.tableVersion // already out of date if these fields enter the table
	start := len(t.out.b)
	for rest := namesAndValues; len(rest) > 0; rest = rest[2:] {
		t.fieldLocked(hpack.HeaderField{Name: rest[0], Value: rest[1]})
	}
	memo.b = append(memo.b[:0], t.out.b[start:]...)
}

// headerWriter takes the HPACK encoder's output, which comes a field at a time.
type headerWriter transport

func (w *headerWriter) Write(field []byte) (int, error) {
	const indexed, addsToTable, resizesTable = 0x80, 0x40, 0x20
	if field[0]&indexed == 0 && field[0]&(addsToTable|resizesTable) != 0 {
		w.tableVersion++
	}
	w.out.add(field)
	return len(field), nil
}
