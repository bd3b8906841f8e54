package backup

import (
	"io"

	"example.com/keyspace.git/internal/replica/state"
)

// copyTimed writes the shard's state. An earlier release's backup has the time of some leases only in its manifest.
func (s Shard) copyTimed(dir string, ended []state.EndedLease, w io.Writer) error {
	return s.read(dir, func(r io.Reader) error {
		if len(ended) == 0 {
			_, err := io.Copy(w, r)
			return err
		}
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
