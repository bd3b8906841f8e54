package shardapi

import "example.com/keyspace.git/internal/wire/codec"

// FrameUnreached is the kind of link frame that carries an Unreached, on a write connection.
const FrameUnreached = 32

// Unreached holds the replicas that a router does not hear from, each as the bit of its ID.
type Unreached uint64

// Append appends the encoding to b.
func (u Unreached) Append(b []byte) []byte { return codec.AppendUint(b, uint64(u)) }

// ParseUnreached decodes what Unreached.Append wrote.
func ParseUnreached(b []byte) (Unreached, error) {
	r := codec.NewReader(b)
	return Unreached(r.Uint()), r.Err()
}
