package shardapi

import (
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// The operations by which a group compares its replicas. Only a leader logs the writes.
const (
	OpCheckpoint     Op = 60  // a varint that names this place in the log, and is never used again
	OpVerdict        Op = 61  // Verdict
	OpHashCheckpoint Op = 120 // that varint; replies with Hashes, or with Resend unless it names the replica's last checkpoint
)

// Hashes sum up one replica's state at a checkpoint.
type Hashes struct {
	Revision     int64
	Keys, Leases uint32
	Compacted    int64 // Keys covers the history since this revision
}

// Append encodes h.
func (h Hashes) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendInt(codec.AppendInt(b, h.Revision), h.Compacted), uint64(h.Keys)), uint64(h.Leases))
}

// ParseHashes decodes what Append wrote.
func ParseHashes(b []byte) (Hashes, error) {
	r := codec.NewReader(b)
	h := Hashes{Revision: r.Int(), Compacted: r.Int(), Keys: uint32(r.Uint()), Leases: uint32(r.Uint())}
	return h, r.Err()
}

// A Verdict says which replicas of a group may serve. The zero Verdict lets all.
type Verdict struct {
	Disputed bool     // the replicas were found to differ, and have not all been alike since
	Epoch    uint64   // in which they were; a restore or a recovery ends the dispute
	Backed   []uint64 // the Raft IDs of those that may serve meanwhile
}

// Suspends reports whether a replica may not serve.
func (v *Verdict) Suspends(id uint64) bool {
	return v != nil && v.Disputed && !slices.Contains(v.Backed, id)
}

// Append encodes v.
func (v *Verdict) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(b, v.Disputed), v.Epoch), uint64(len(v.Backed)))
	for _, id := range v.Backed {
		b = codec.AppendUint(b, id)
	}
	return b
}

// ReadVerdict decodes what Append wrote.
func ReadVerdict(r *codec.Reader) *Verdict {
	v := &Verdict{Disputed: r.Bool(), Epoch: r.Uint()}
	for range r.Count() {
		v.Backed = append(v.Backed, r.Uint())
	}
	return v
}
