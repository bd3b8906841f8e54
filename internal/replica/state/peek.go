package state

import (
	"io"

	"example.com/keyspace.git/internal/wire/version"
)

// PeekVersion returns the cluster version of a snapshot from its first bytes. Only Restore checks them.
func PeekVersion(r io.Reader) (version.Number, error) {
	var start [len(snapshotMagic) + 1]byte
	_, err := io.ReadFull(r, start[:])
	return version.OfFormat(uint64(start[len(snapshotMagic)])), err
}
