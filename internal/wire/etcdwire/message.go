package etcdwire

// A Message has the first few fields of a small protobuf message, by number. A field that is absent is nil or 0.
type Message struct {
	Bytes [5][]byte
	Ints  [5]int64
}

// ParseMessage decodes a message that has no repeated fields. The result aliases b.
func ParseMessage(b []byte) (m Message, err error) {
	f := fields{rest: b}
	for f.next() {
		switch number := f.tag >> 3; {
		case number >= uint64(len(m.Ints)):
		case f.tag&7 == bytesField:
			m.Bytes[number] = f.data
		case f.tag&7 == varintField:
			m.Ints[number] = f.number
		}
	}
	if f.bad {
		return m, ErrMalformed
	}
	return m, nil
}
