package backup

import (
	"io"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
)

// A TTL lease can end, and its ID be granted again, after the shard of its keys has been saved and before its lender is.
// The restored cluster could not tell those keys from the new lease's, so the restore leaves them out.

// endedCopies returns the IDs of such leases' copies in a shard. It returns none unless all its lenders were saved after it,
// and none was recovered meanwhile.
func (m Manifest) endedCopies(dir string, cluster *topology.Cluster, holder *topology.Shard) ([]int64, error) {
	at, lenders := m.find(holder.Name), cluster.Lenders(holder)
	unfit := func(lender *topology.Shard) bool {
		i := m.find(lender.Name)
		return i < at || m.Shards[i].Epoch > uint64(m.Taken.Unix())
	}
	if at < 0 || len(lenders) == 0 || slices.ContainsFunc(lenders, unfit) {
		return nil, nil
	}
	held, err := m.Shards[at].leases(dir)
	if err != nil || !held.HoldsCopies() {
		return nil, err
	}
	records := make([]*state.SavedLeases, len(lenders))
	for i, lender := range lenders {
		if records[i], err = m.Shards[m.find(lender.Name)].leases(dir); err != nil {
			return nil, err
		}
	}
	return held.EndedCopies(holder.Name, records), nil
}

func (s Shard) leases(dir string) (saved *state.SavedLeases, err error) {
	err = s.read(dir, func(r io.Reader) (err error) {
		saved, err = state.ReadLeases(r)
		return err
	})
	return saved, err
}

// copyWithout writes a whole shard's state, less some copies and their keys.
func (s Shard) copyWithout(dir string, ended []int64, w io.Writer) error {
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
		store.DropCopies(ended)
		snapshot := store.Snapshot()
		defer snapshot.Close()
		_, err = snapshot.WriteTo(w)
		return err
	})
}
