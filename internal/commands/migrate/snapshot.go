package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A snapshot moves keys to etcd with their revisions and versions, which etcd's API cannot set. The cluster is fenced, read and
// closed, in that order, and only then does the file get its name. So no etcd can be made from it while the cluster serves.

// snapshotTarget is what a cutover to a snapshot records in place of its etcds' name.
const snapshotTarget = "a snapshot"

// ExportSnapshot closes the cluster, and writes its keys and leases to a new file that `etcdutl snapshot restore` takes.
func ExportSnapshot(ctx context.Context, o Options, path string) error {
	if !o.CutOver {
		return errors.New("a snapshot is right only if the cluster takes no later write, so --snapshot needs --cut-over. The cluster then serves nobody until `keyspace reopen`")
	}
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s exists: name a new file", path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // it has no name that anybody would restore from
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	err = shards.prepareSnapshot(ctx, sayTo(o.Progress))
	if err != nil {
		return err
	}

	_, err = fmt.Fprintln(o.Progress, "Fencing the source.")
	if err != nil {
		return fmt.Errorf("the source was not fenced, since nobody would hear when to restore the snapshot: %w", err)
	}
	content, err := shards.saveFenced(ctx, file.File)
	// From here on an interrupt would leave no store in service, so it is not obeyed.
	ctx = context.WithoutCancel(ctx)
	if err != nil {
		return calledOff(err, shards.stepAll(ctx, fenceStep(shardapi.Open)))
	}
	err = shards.closeFor(ctx, handover{Etcds: snapshotTarget, Revisions: []int64{content.revision}})
	if err == nil {
		err = shards.endWatches(ctx)
	}
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return fmt.Errorf("the cutover has begun and did not end; run `keyspace reopen`, and repeat the command: %w", err)
	}
	fmt.Fprintf(o.Progress, "Wrote %d keys and %d leases to %s, and closed the cluster. Run `etcdutl snapshot restore` on it for each member of etcd, start them, and point the clients there.\n",
		len(content.keys), len(content.leases), path)
	return nil
}

// prepareSnapshot takes over from earlier runs, and refuses what it can before the fence.
func (s *shardSide) prepareSnapshot(ctx context.Context, say func(string, ...any)) error {
	_, err := s.takeOver(ctx)
	if err != nil {
		return err
	}
	earlier, err := s.exported(ctx)
	if err != nil {
		return err
	}
	if earlier.closed > 0 {
		return errors.New("an export has closed the cluster: to export it again, " + exportAgain)
	}
	err = s.stepAll(ctx, fenceStep(shardapi.Open)) // an earlier run may have died in its freeze
	if err == nil {
		err = s.checkMovable(ctx)
	}
	if err == nil {
		err = s.checkAllCreatesAreSure(ctx)
	}
	if err == nil {
		err = s.prepareLeases(ctx, say)
	}
	if err != nil {
		return err
	}
	owned, err := s.ownedLeases(ctx, nil)
	if err == nil {
		_, err = owned.ttls()
	}
	return err
}

// saveFenced fences the cluster, and writes all that it holds to a file. That may take longer
// than a fence lasts, so it keeps putting the lapse off. If this process dies, the cluster goes back to work.
func (s *shardSide) saveFenced(ctx context.Context, file *os.File) (*snapshot, error) {
	steady := context.WithoutCancel(ctx) // a fence whose call was interrupted could go up after the call that lifts it
	fencing, fenced := context.WithTimeout(steady, livecopy.MaxFreeze)
	defer fenced()
	err := s.fenceWrites(fencing)
	if err != nil {
		return nil, err
	}
	var extending sync.WaitGroup
	defer extending.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	extending.Go(func() {
		for pause.For(ctx, livecopy.FenceLapse/4) {
			err := s.stepAll(ctx, shardapi.Step{Lapse: livecopy.FenceLapse})
			if err != nil {
				stop(err)
			}
		}
	})
	content, err := s.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return content, content.write(ctx, file)
}

// readSnapshot reads a fenced cluster.
func (s *shardSide) readSnapshot(ctx context.Context) (*snapshot, error) {
	err := s.checkMovable(ctx)
	if err != nil {
		return nil, err
	}
	remnants, err := s.remnants(ctx, true)
	if err != nil {
		return nil, err
	}
	owned, err := s.ownedLeases(ctx, remnants)
	if err != nil {
		return nil, err
	}
	for _, r := range remnants {
		delete(owned[s.of[s.cluster.Shard(r.Shard)]], r.ID)
	}
	highest, err := s.highestRevision(ctx)
	if err != nil {
		return nil, err
	}
	content := &snapshot{revision: highest + revisionLead}
	content.leases, err = owned.ttls()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = livecopy.Each(ctx, parallelLists, s.cluster.Split(allKeys.Start, livecopy.RangeEnd(allKeys)), func(ctx context.Context, piece topology.Piece) error {
		holder := s.of[piece.Shard]
		timers := s.timers(holder)
		move, err := holder.MoveState(ctx)
		if err != nil {
			return err
		}
		return holder.Pages(ctx, shardapi.KeyRange{Start: piece.Start, End: piece.End}, func(_ shardapi.KeyRange, page []keyValue) error {
			mu.Lock()
			defer mu.Unlock()
			for _, kv := range page {
				var lasts bool // if not, the lease has ended in another shard, and this one was about to delete the key
				if kv.Lease, lasts = owned.idInEtcd(timers, kv.Lease); lasts && string(kv.Key) != topology.CompactionKey {
					content.keys = append(content.keys, kv)
				}
			}
			return s.checkCreatesAreSure(move.UnsureCreates, page)
		})
	})
	return content, err
}

// ttls returns the TTL of each lease, unless two have one ID.
func (owned ownedLeases) ttls() (map[int64]int64, error) {
	seen, ttls := map[int64]shardLease{}, map[int64]int64{}
	for s, leases := range owned {
		for id, own := range leases {
			l := shardLease{own, s}
			err := l.checkIsSame(seen[id])
			if err != nil {
				return nil, err
			}
			seen[id], ttls[id] = l, l.TTL
		}
	}
	return ttls, nil
}
