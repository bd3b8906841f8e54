package shardapi

import (
	"errors"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Layout is what a router knows of the changes to a shard. It states that when it connects, beside the keys that it claims.
type Layout struct {
	Edition uint64    // the newest whose stripes it can reach
	Leaving Ownership // the keys that it is ready to see go to another shard
}

// ErrOldLayout is why a replica turns away a caller that has missed a split or a change of stripes.
var ErrOldLayout = errors.New("the caller's cluster file gives this shard keys that it does not own")

// Append appends the layout's encoding to b.
func (l Layout) Append(b []byte) []byte { return l.Leaving.Append(codec.AppendUint(b, l.Edition)) }

// ParseLayout decodes what Layout.Append wrote, into memory of its own.
func ParseLayout(b []byte) (l Layout, err error) {
	r := codec.NewReader(b)
	l.Edition = r.Uint()
	l.Leaving, err = ParseOwnership(r.Rest())
	return l, errors.Join(err, r.Err())
}
