package backup

import (
	"io"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/replica/state"
)

// copyTimed writes the shard's state. An earlier release's backup has the time of some leases only in its manifest.
func (s Shard) copyTimed(dir string, ended []state.EndedLease, w io.Writer) error {
	return s.read(dir, func(r *s2.Reader) error {
		store, err := state.Restore(r)
		if err != nil {
			return err
		}
		defer store.Close()
		state.TimeCopies(store, ended)
		snapshot := store.Snapshot()
		defer snapshot.Close()
		_, err = snapshot.WriteTo(w)
		return err
	})
}
