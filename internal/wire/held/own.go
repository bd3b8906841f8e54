package held

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Own holds the large values that a router's clients have lately written or got. It is safe for concurrent use.
type Own struct {
	secret [16]byte
	prints fingerprinter

	mu     sync.Mutex
	shelf  shelf             // of records
	newest map[uint64]uint64 // the position of a key's last record that is not retired, by the key's hash
}

// A record is a fingerprint, the key's hash in eight bytes, the value's size in two, and the value.
type record []byte

const recordHeadBytes = len(fingerprint{}) + 8 + 2

func (r record) key() uint64 { return binary.LittleEndian.Uint64(r[len(fingerprint{}):]) }

// value returns nil if r is cut short.
func (r record) value() []byte {
	if len(r) >= recordHeadBytes {
		if end := recordHeadBytes + int(binary.LittleEndian.Uint16(r[recordHeadBytes-2:])); end <= len(r) {
			return r[recordHeadBytes:end]
		}
	}
	return nil
}

func (r record) appendOffer(offers []byte, position uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(offers, r[:len(fingerprint{})]...), position)
}

// NewOwn returns an Own that holds about so many bytes at most.
func NewOwn(limitBytes int64) *Own {
	o := &Own{shelf: shelf{limitBytes: limitBytes}, newest: map[uint64]uint64{}}
	_, _ = rand.Read(o.secret[:]) // it never fails
	o.prints = newFingerprinter(o.secret)
	return o
}

// Begin returns what a read tells its replica.
func (o *Own) Begin() *shardapi.Held {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.shelf.trim(o.retireLocked)
	return &shardapi.Held{Secret: o.secret, Floor: o.shelf.positionOf(o.shelf.retired)}
}

func (o *Own) retireLocked(s *slab, position uint64) {
	for r := record(s.data); len(r) > 0; r = r[recordHeadBytes+len(r.value()):] {
		if o.newest[r.key()] < position+slabBytes {
			delete(o.newest, r.key())
		}
	}
}

// Keep takes a value that SuitsOwn, and appends its offer.
func (o *Own) Keep(offers, key, value []byte) []byte {
	sum, hash := o.prints.of(value), hashOf(key)
	o.mu.Lock()
	defer o.mu.Unlock()
	s, position := o.shelf.room(recordHeadBytes + len(value))
	start := len(s.data)
	s.data = binary.LittleEndian.AppendUint64(append(s.data, sum[:]...), hash)
	s.data = append(binary.LittleEndian.AppendUint16(s.data, uint16(len(value))), value...)
	o.newest[hash], offers = position, record(s.data[start:]).appendOffer(offers, position)
	if start == 0 {
		o.shelf.trim(o.retireLocked)
	}
	return offers
}

// OffersFor returns those of the values that the keys of a shardapi.OpGets last had here.
func (o *Own) OffersFor(keys []byte) (offers []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for r := codec.NewReader(keys); len(o.newest) > 0 && r.Len() > 0; {
		if position, ok := o.newest[hashOf(r.Bytes())]; ok {
			offers = record(o.shelf.from(position)).appendOffer(offers, position)
		}
	}
	return offers
}

// TakeGets keeps the large values among the answers to a shardapi.OpGets. It returns the answers with every reference
// replaced, built in what room gives if there are any, and the offers of the large values whose keys are wanted.
func (o *Own) TakeGets(keys, answers []byte, wanted func(key []byte) bool, room func(bytes int) []byte) (whole, offers []byte, err error) {
	references, size, names := 0, len(answers), codec.NewReader(keys)
	err = etcdwire.EachAnswer(answers, func(_ []byte, kv *etcdwire.KeyValue) error {
		key, before := names.Bytes(), len(offers)
		if kv.Held {
			if err := o.lend(kv, func(r record, position uint64) {
				references, size, offers = references+1, size+len(kv.Value), r.appendOffer(offers, position)
			}); err != nil {
				return err
			}
		} else if SuitsOwn(kv.Value) {
			offers = o.Keep(offers, key, kv.Value)
		}
		if len(offers) > before && !wanted(key) {
			offers = offers[:before]
		}
		return nil
	})
	if err != nil || references == 0 {
		return answers, offers, err
	}
	whole = room(size)
	err = etcdwire.EachAnswer(answers, func(raw []byte, kv *etcdwire.KeyValue) error {
		if kv.Held {
			return o.lend(kv, func(record, uint64) { whole = etcdwire.AppendFound(whole, *kv) })
		}
		whole = append(whole, raw...)
		return nil
	})
	return whole, offers, err
}

// lend calls use while kv has the value that its reference stands for.
func (o *Own) lend(kv *etcdwire.KeyValue, use func(r record, position uint64)) error {
	to, position := parseReference(kv.Value)
	if to == toFed {
		return ErrGone
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	r := record(o.shelf.from(position))
	if kv.Value, kv.Packed, kv.Held = r.value(), to == toOwnPacked, false; kv.Value == nil {
		return ErrGone
	}
	use(r, position)
	return nil
}
