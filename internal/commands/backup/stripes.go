package backup

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// A striped shard is saved as its ordering group, and then its stripes, each with history back to the
// ordering group's revision. A restore reads them all at that revision, so they can be dealt out to any number of stripes.

// takeStripes saves all at once, before any has let go of that history.
func takeStripes(ctx context.Context, client *adminapi.Client, shard *topology.Shard, revision int64, save Saver) ([]Shard, error) {
	saved := make([]Shard, len(shard.Stripes))
	taking, ctx := errgroup.WithContext(ctx)
	for i, stripe := range shard.Stripes {
		taking.Go(func() (err error) {
			saved[i], err = takeShard(ctx, client, stripe, revision, save)
			return err
		})
	}
	return saved, taking.Wait()
}

// parts returns what the backup has of a shard that was striped or partitioned, or is to be striped. It returns nothing if the shard's file can be used as it is.
func (m Manifest) parts(shard *topology.Shard) (parts []Shard) {
	keys, divided := ownedKeys(shard), len(shard.Stripes) > 0
	for _, saved := range m.Shards {
		if isPart := strings.HasSuffix(saved.Owns, " of "+keys); isPart || saved.Name == shard.Name && saved.Owns == keys {
			parts, divided = append(parts, saved), divided || isPart
		}
	}
	if !divided {
		return nil
	}
	return parts
}

// hasLaterEdition reports whether a shard without stripes has used up a number that the cluster's first change of stripes may take.
// Those numbers go by the generation, so only a file that is behind the backup's has the shard loaded to see.
func (s Shard) hasLaterEdition(dir string, cluster *topology.Cluster) bool {
	if saved, err := topology.LoadSaved(Layout(dir)); err != nil || saved.Generation <= cluster.Generation {
		return false
	}
	store, err := s.Load(dir, openFile)
	if err != nil {
		return false // copying it reports the failure
	}
	defer store.Close()
	return store.HasPlannedStripes()
}

func (s Shard) isOrder() bool  { return strings.HasPrefix(s.Owns, orderOwns) }
func (s Shard) isStripe() bool { return strings.HasPrefix(s.Owns, stripeOwns) }

const orderOwns, stripeOwns = "the order of ", "stripe "

// rebuild writes the state of one Raft group, with the keys that are its own among the parts'. It holds one part at a time.
// left, unless it is nil, tells the keys that are now another shard's.
func rebuild(dir string, parts []Shard, merged map[string]string, ended []state.EndedLease, left func(key []byte) bool, group *topology.Shard, w io.Writer) error {
	store := replica.EmptyState(group)
	defer store.Close()
	stripes := len(group.Served().Stripes)
	wanted := func(key []byte) bool {
		return (stripes == 0 || topology.StripeOf(key, stripes) == group.Stripe) && (left == nil || !left(key))
	}
	result, ordered := state.NewRebuild(store), int64(0)
	for _, part := range parts {
		if part.isStripe() && (len(group.Stripes) > 0 || len(parts)-1 == stripes && part.Owns != owns(group)) {
			continue // it has nothing for this group
		}
		err := part.read(dir, func(r *s2.Reader) error {
			source, err := state.Restore(r)
			if err != nil {
				return err
			}
			defer source.Close()
			if part.isStripe() {
				return result.AddKeys(source, ordered, wanted)
			}
			state.TimeCopies(source, ended)
			if err := result.AddLeases(source, merged); err != nil {
				return err
			}
			if part.isOrder() || len(group.Stripes) > 0 {
				ordered = part.Revision
				return nil
			}
			return result.AddKeys(source, part.Revision, wanted)
		})
		if err != nil {
			return err
		}
	}
	snapshot := result.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(w)
	return err
}

// checkParts refuses a manifest from which some stripe or partition has been taken out,
// and a new name for a striped shard, which others' records of its leases would not have.
func checkParts(name string, parts []Shard) error {
	if parts[0].isOrder() && parts[0].Name != name {
		return fmt.Errorf("the backup has no shard %s: it calls the one with those keys %s", name, parts[0].Name)
	}
	var stripes int
	if _, err := fmt.Sscanf(parts[0].Owns, orderOwns+"%d", &stripes); err == nil && len(parts) != 1+stripes || parts[0].isStripe() {
		return fmt.Errorf("the backup does not have all the stripes of %s", parts[0].Name)
	}
	if of := parts[0].partitions(); of > 0 && len(parts) != of {
		return fmt.Errorf("the backup has %d of the %d partitions that %s is one of", len(parts), of, parts[0].Name)
	}
	return nil
}
