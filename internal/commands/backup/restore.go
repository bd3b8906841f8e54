package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// Verify loads each shard of a backup as a replica would, one at a time, and compares it with the manifest.
func Verify(ctx context.Context, dir string, progress io.Writer) error {
	manifest, err := readManifest(dir)
	if err != nil {
		return err
	}
	if _, _, err := readProtection(dir); err != nil { // no restore would begin
		return err
	}
	for _, shard := range manifest.Shards {
		if err := ctx.Err(); err != nil {
			return err
		}
		began := time.Now()
		store, err := shard.Load(dir, openFile)
		if err != nil {
			return err
		}
		store.Close()
		shard.report(progress, "verified", began)
	}
	return manifest.checkWhole(dir)
}

// An Opener opens the file at a path, and names that in any error.
type Opener func(path string) (io.ReadCloser, error)

func openFile(path string) (io.ReadCloser, error) { return os.Open(path) }

// Load returns the shard's state, if that is as the manifest says. The caller closes it.
func (s Shard) Load(dir string, open Opener) (store *state.Store, err error) {
	err = s.readBy(open, dir, func(r *s2.Reader) (err error) {
		if store, err = state.Restore(r); err == nil && replica.Summarize(store.Stats()) != s.StateSummary {
			err = fmt.Errorf("it holds %+v, and the manifest says %+v", replica.Summarize(store.Stats()), s.StateSummary)
		}
		return err
	})
	if err != nil && store != nil {
		store.Close()
	}
	return store, err
}

// CheckSum reads the shard's file, and fails unless it is the one that was saved.
func (s Shard) CheckSum(dir string, open Opener) error {
	return s.readBy(open, dir, func(*s2.Reader) error { return nil })
}

func (s Shard) copy(dir string, w io.Writer) error {
	const decoders = 2
	return s.read(dir, func(r *s2.Reader) error {
		_, err := r.DecodeConcurrent(w, decoders)
		return err
	})
}

// read lends use the shard's state, and then checks the file against the manifest.
func (s Shard) read(dir string, use func(*s2.Reader) error) error {
	return s.readBy(openFile, dir, use)
}

func (s Shard) readBy(open Opener, dir string, use func(*s2.Reader) error) error {
	name := filepath.Join(dir, s.File())
	file, err := open(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	hash := sha256.New()
	hashed := io.TeeReader(file, hash)
	if err := use(s2.NewReader(hashed)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if _, err := io.Copy(io.Discard, hashed); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != s.SHA256 {
		return fmt.Errorf("%s is damaged: its checksum is not the manifest's", name)
	}
	return nil
}

// clockSlack is how far a machine's clock may be behind the one that took the backup.
const clockSlack = time.Minute

func (m Manifest) checkClock(dir string, now time.Time) error {
	if m.Taken.Sub(now) <= clockSlack {
		return nil
	}
	return fmt.Errorf("it is %s here, and the backup was taken at %s, so the restore could issue old revisions again: set the clock, or if it is right, correct `taken` in %s",
		now.UTC().Format(time.RFC3339), m.Taken.Format(time.RFC3339), filepath.Join(dir, manifestFile))
}

// beginRestore returns the restore's first epoch, and leaves a mark of it.
func (m Manifest) beginRestore(dir string, progress io.Writer) (uint64, error) {
	first, err := m.firstEpoch(dir, time.Now())
	if err != nil {
		return 0, err
	}
	if err := m.leaveMark(dir, first); err != nil {
		_, _ = fmt.Fprintf(progress, "the backup takes no note of this restore, so see that the clocks are right before the next: %v\n", err)
	}
	return first, nil
}

// Founder returns a function that founds a replica from the backup in dir. Before
// the shard serves, its revision jumps past any that the old cluster can have
// issued and its history is compacted, so that every client lists afresh.
// empty must name the shards that the backup lacks.
func Founder(ctx context.Context, dir string, progress io.Writer, empty ...string) func(cluster *topology.Cluster, id, dataDir string) error {
	return founder(ctx, dir, progress, empty, false)
}

// Rejoiner is Founder for a machine whose cluster runs on. That may have split other shards since the backup.
func Rejoiner(ctx context.Context, dir string, progress io.Writer, empty ...string) func(cluster *topology.Cluster, id, dataDir string) error {
	return founder(ctx, dir, progress, empty, true)
}

func founder(ctx context.Context, dir string, progress io.Writer, empty []string, rejoins bool) func(cluster *topology.Cluster, id, dataDir string) error {
	var first uint64    // the same for all of the machine's replicas
	var turn sync.Mutex // only plain copies overlap, since any other founding holds a shard in memory
	return func(cluster *topology.Cluster, id, dataDir string) error {
		turn.Lock()
		defer turn.Unlock()
		if err := ctx.Err(); err != nil {
			return err
		}
		manifest, err := readManifest(dir)
		if err != nil {
			return err
		}
		if err := cmp.Or(manifest.acceptGaps(dir, empty), checkProtection(dir, cluster), manifest.checkClock(dir, time.Now())); err != nil {
			return err
		}
		merged := manifest.mergePartitions(cluster)
		group := cluster.Replica(id).Shard
		if group.IsSpare() { // the layout is from the middle of a change of stripes, which begins anew
			return replica.Found(cluster, id, dataDir)
		}
		runsOn := func(shard *topology.Shard) bool {
			return rejoins && shard.From != nil && shard != group.Served()
		}
		if err := manifest.fits(cluster, runsOn); err != nil {
			return fmt.Errorf("%w: the backup's own layout is in %s", err, filepath.Join(dir, clusterFile))
		}
		if first == 0 {
			if first, err = manifest.beginRestore(dir, progress); err != nil {
				return err
			}
		}
		began := time.Now()
		parts, left := manifest.parts(manifest.beforeSplits(cluster, group.Served(), runsOn)), manifest.splitOff(cluster, group.Served())
		if parts == nil && (left != nil || len(merged) > 0 && group == cluster.Default()) { // the default shard knows who has parts of its leases
			parts = manifest.Shards[manifest.find(group.Name):][:1]
		}
		if saved := manifest.Shards[max(manifest.find(group.Name), 0):][:1]; parts == nil && saved[0].hasLaterEdition(dir, cluster) {
			parts = saved
		}
		ended := manifest.EndedLeases
		write := func(w io.Writer) error { return rebuild(dir, parts, merged, ended, left, group, w) }
		if parts == nil {
			parts = manifest.Shards[manifest.find(group.Name):][:1]
			write = func(w io.Writer) error {
				if len(ended) > 0 {
					return parts[0].copyTimed(dir, ended, w)
				}
				turn.Unlock()
				defer turn.Lock()
				return parts[0].copy(dir, w)
			}
		}
		lacked := slices.Contains(empty, group.Served().Name)
		if lacked {
			write = func(w io.Writer) error { return rebuild(dir, nil, nil, nil, nil, group, w) }
		}
		shard := slices.MaxFunc(parts, func(a, b Shard) int { return cmp.Compare(a.Epoch, b.Epoch) })
		// The clock only puts the new revisions past those of any earlier restore. The replicas agree on one epoch when they meet.
		epoch := max(shard.Epoch+1, first, uint64(max(began.Unix(), 0)))
		err = replica.FoundRestored(cluster, id, dataDir, epoch, write)
		switch {
		case err != nil:
		case lacked:
			_, _ = fmt.Fprintf(progress, "founded %s with no keys, since the backup lacks its shard\n", id)
		case len(parts) > 1:
			_, _ = fmt.Fprintf(progress, "restored %s from the %d files of %s, in %s\n", id, len(parts), group.Served().Name, time.Since(began).Round(time.Millisecond))
		default:
			shard.report(progress, "restored "+id+" from", began)
		}
		return cmp.Or(err, ctx.Err()) // an interrupted restore must not look finished, or it could not be repeated
	}
}

func (m Manifest) find(name string) int {
	return slices.IndexFunc(m.Shards, func(s Shard) bool { return s.Name == name })
}

// fits reports why a cluster would not give every key of the backup the home that it had. It may lack the shards that run on.
func (m Manifest) fits(cluster *topology.Cluster, runsOn func(*topology.Shard) bool) error {
	var rebuilt []Shard
	for _, shard := range cluster.Served() {
		shard = m.beforeSplits(cluster, shard, runsOn)
		if parts := m.parts(shard); parts != nil {
			if err := checkParts(shard.Name, parts); err != nil {
				return err
			}
			rebuilt = append(rebuilt, parts...)
			continue
		}
		i := m.find(shard.Name)
		if i < 0 && runsOn(shard) {
			continue
		}
		if i < 0 {
			return fmt.Errorf("the backup has no shard %s", shard.Name)
		}
		if was := m.Shards[i].Owns; was != owns(shard) {
			return fmt.Errorf("the shard %s owns %s, and in the backup it owned %s", shard.Name, owns(shard), was)
		}
	}
	for _, saved := range m.Shards {
		if cluster.Shard(saved.Name) == nil && !slices.Contains(rebuilt, saved) {
			return fmt.Errorf("the cluster has no shard %q", saved.Name)
		}
	}
	return nil
}

// splitOff returns what tells the keys that splits have taken from a shard since the backup, or nil if none has.
func (m Manifest) splitOff(cluster *topology.Cluster, shard *topology.Shard) func(key []byte) bool {
	takers := slices.DeleteFunc(slices.Clone(cluster.Served()), func(s *topology.Shard) bool { return m.find(s.Name) >= 0 || m.parts(s) != nil })
	if !slices.ContainsFunc(takers, func(s *topology.Shard) bool { return s.From == shard }) {
		return nil
	}
	return func(key []byte) bool { return slices.Contains(takers, cluster.Owner(key)) }
}

// beforeSplits returns a shard with those of its listed prefixes that shards which run on have taken since the backup.
func (m Manifest) beforeSplits(cluster *topology.Cluster, shard *topology.Shard, runsOn func(*topology.Shard) bool) *topology.Shard {
	was, i := *shard, m.find(shard.Name)
	for _, taker := range cluster.Served() {
		if i < 0 || taker.From != shard || m.find(taker.Name) >= 0 || !runsOn(taker) {
			continue
		}
		for _, prefix := range taker.Prefixes {
			if strings.Contains(m.Shards[i].Owns, strconv.Quote(prefix)) {
				was.Prefixes = append(slices.Clip(was.Prefixes), prefix)
			}
		}
	}
	if len(was.Prefixes) == len(shard.Prefixes) {
		return shard
	}
	return &was
}
