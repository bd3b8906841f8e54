package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

const settingEvery, noteEvery = 3 * time.Second, time.Minute

// Options say what Follow does.
type Options struct {
	Storage    Storage
	Connect    func() (*adminapi.Client, error) // is called again and again, to learn of changes to the cluster
	Keep       time.Duration                    // every moment for this long
	CopyEvery  time.Duration                    // at least
	Everything bool                             // also Events and node Leases
	Log        *slog.Logger
}

// A follower keeps an archive's settings current, and has a shardFollower for each shard.
type follower struct {
	Options
	cluster      string // its ID
	turn         *turn
	view         atomic.Pointer[view] // nil until the cluster of a new archive has answered
	lastSetting  stamp
	hasMetLeader bool     // of the catalog
	shards       sync.Map // of *shardFollower, by name
	running      sync.WaitGroup
}

// Follow adds a cluster's changes to an archive until ctx ends. Once it has begun, it logs any failure that may pass, and tries again.
func Follow(ctx context.Context, o Options) error {
	lock, err := o.Storage.Lock()
	locked := err == nil
	if locked {
		defer func() { _ = lock.Close() }()
	} else if !errors.Is(err, errNoLocks) {
		return err
	}
	f := &follower{Options: o}
	if err = f.begin(ctx, locked); err == nil {
		err = f.run(ctx)
	}
	if ctx.Err() != nil {
		return nil // it was asked to stop
	}
	return err
}

func (f *follower) begin(ctx context.Context, locked bool) error {
	if err := f.label(ctx); err != nil {
		return err
	}
	names, err := f.Storage.ListIn(ctx, "", "")
	if err == nil && !locked {
		if f.turn, err = takeTurn(ctx, f.Storage, names); errors.Is(err, errUnmarked) { // the bucket may be full
			err = errors.Join(err, f.prune(ctx))
		}
	}
	if err != nil {
		return err
	}
	return f.resumeView(ctx, contentsOf(names))
}

func (f *follower) run(ctx context.Context) error {
	defer f.running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	trouble := complaint{log: f.Log, what: "follow the cluster"}
	startPruning := sync.OnceFunc(func() { f.running.Go(func() { f.pruneLoop(ctx) }) }) // after the shards' followers, which it tells of losses
	for noted := (time.Time{}); ; {
		err := f.updateView(ctx)
		if errors.Is(err, errOtherCluster) {
			return err
		}
		trouble.note(ctx, err)
		if v := f.view.Load(); v != nil {
			if f.followShards(ctx, v) && time.Since(noted) > noteEvery && v.client.NoteBackup(ctx) {
				noted = time.Now()
			}
		}
		if startPruning(); !pause.For(ctx, settingEvery) {
			return nil
		}
		if _, err := readLabel(ctx, f.Storage); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the archive has been deleted or unmounted: %w", err)
		}
		if err := f.turn.check(ctx); errors.Is(err, errSucceeded) {
			return err
		}
	}
}

// followShards starts a shardFollower for each shard that lacks one, and reports whether all can be restored to about now.
func (f *follower) followShards(ctx context.Context, v *view) (current bool) {
	current = true
	for _, shard := range v.client.Cluster.Served() {
		if !v.follows(shard.Name) {
			continue
		}
		entry, runs := f.shards.LoadOrStore(shard.Name, f.newShardFollower(shard.Name))
		s := entry.(*shardFollower)
		if !runs {
			f.running.Go(func() { s.follow(ctx) })
		}
		current = current && time.Since(stamp(s.restorable.Load()).time()) <= mostBehind
	}
	return current
}

// label begins an archive in empty storage, and refuses storage that holds anything but this cluster's.
func (f *follower) label(ctx context.Context) error {
	client, err := f.Connect()
	if err != nil {
		return err
	}
	defer client.Close()
	f.cluster = client.Cluster.ID
	l, err := readLabel(ctx, f.Storage)
	if err == nil && l.Cluster != f.cluster {
		return fmt.Errorf("%v is the archive of the cluster %q, and this one is %q: name a new place", f.Storage, l.Cluster, f.cluster)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := f.Storage.List(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return !strings.HasPrefix(name, LabelFile) }); i >= 0 {
		return fmt.Errorf("%v holds other files, such as %q: name a new place", f.Storage, names[i])
	}
	return f.Storage.Save(ctx, LabelFile, backup.WritingJSON(label{format, f.cluster}))
}

// A complaint logs a failure that repeats once a minute, and its end. One that has lasted for that minute is an error.
type complaint struct {
	log  *slog.Logger
	what string
	at   time.Time
}

func (c *complaint) note(ctx context.Context, err error) {
	switch {
	case err == nil && !c.at.IsZero():
		c.at = time.Time{}
		c.log.Info("can " + c.what + " again")
	case err == nil || ctx.Err() != nil:
	case c.at.IsZero():
		c.at = time.Now()
		c.log.Warn("cannot "+c.what, "error", err)
	case time.Since(c.at) > time.Minute:
		c.at = time.Now()
		c.log.Error("still cannot "+c.what, "error", err)
	}
}
