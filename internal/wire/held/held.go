// Package held keeps values off the link from a replica to a router that has them already.
//
// A router holds two kinds. A Fed has those that its feed has lately brought, each of which comes again as
// the previous value of its key's next change. Own has the large ones that its clients have lately written or
// got, which come again in the feed and in their keys' next gets. In their place a replica's Omitter sends a reference.
//
// Invariant: a reference is replaced only by the value that it stood for. One to a Fed names a key and a
// revision, which have one value in the history that the feed follows. One to Own answers an offer, which the
// replica takes only if its value has the offer's fingerprint: a GMAC of 128 bits, under a secret that no client sees.
// A reference that the router cannot replace fails the read, which is then asked again without it.
package held

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// ErrGone says that a reference is to a value that the router does not hold.
var ErrGone = errors.New("held: the value is gone")

// A reference is a varint of one of these, and a number.
const (
	toFed       = iota // the form in which the replica would have sent the value
	toOwnPlain         // the position that was offered
	toOwnPacked        // the same

	kindBits = 2
)

func appendReference(b []byte, to, number uint64) []byte {
	return binary.AppendUvarint(b, number<<kindBits|to)
}

func parseReference(b []byte) (to, number uint64) {
	number, _ = binary.Uvarint(b)
	return number & (1<<kindBits - 1), number >> kindBits
}

const (
	// LeastOwnBytes pay for an offer, which costs a fingerprint and a map's entry at each end.
	LeastOwnBytes = 512
	leastFedBytes = 128
	mostBytes     = math.MaxUint16
)

// suitsFed goes by the plain size, since a value may be sent plain once and packed later.
func suitsFed(kv *etcdwire.KeyValue) bool {
	size := etcdwire.PlainSize(kv.Value, kv.Packed)
	return size >= leastFedBytes && max(size, len(kv.Value)) <= mostBytes
}

// SuitsOwn reports whether a value, in the form in which it travels, is worth offering.
func SuitsOwn(value []byte) bool { return len(value) >= LeastOwnBytes && len(value) <= mostBytes }

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

type fingerprint [16]byte

// An offer is a fingerprint, and the position of its value in eight bytes.
const offerBytes = len(fingerprint{}) + 8

type fingerprinter struct{ gcm cipher.AEAD }

func newFingerprinter(secret [16]byte) fingerprinter {
	block, _ := aes.NewCipher(secret[:]) // the size is right
	gcm, _ := cipher.NewGCM(block)
	return fingerprinter{gcm}
}

var nonce [12]byte

func (f fingerprinter) of(value []byte) fingerprint {
	return fingerprint(f.gcm.Seal(nil, nonce[:], nil, value))
}
