package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

const settingEvery, noteEvery = 3 * time.Second, time.Minute

var errOtherCluster = errors.New("a cluster with another ID has taken the place of the one that was followed: name a new place for its archive")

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
	view    atomic.Pointer[view]
	running sync.WaitGroup
}

// A view is the cluster as the archive's latest setting has it.
type view struct {
	client *adminapi.Client
	setting
	since stamp
}

// Follow adds a cluster's changes to an archive until ctx ends. Once it has begun, it logs any failure that may pass, and tries again.
func Follow(ctx context.Context, o Options) error {
	claim, err := o.Storage.Claim()
	if err != nil {
		return err
	}
	defer func() { _ = claim.Close() }()
	f := &follower{Options: o}
	if err := f.label(ctx); err != nil {
		return err
	}
	found, err := readContents(ctx, o.Storage)
	if err != nil {
		return err
	}
	if err := f.updateView(ctx); err != nil {
		return err
	}
	defer f.running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	f.running.Go(func() { f.pruneLoop(ctx) })
	followed, trouble := progress{}, complaint{log: o.Log, what: "save the cluster's layout"}
	for noted := (time.Time{}); ; {
		v := f.view.Load()
		for _, shard := range v.client.Cluster.Served() {
			if followed[shard.Name] == nil && !v.LeftOut.coversAll(v.client.Cluster.Ownership(shard)) {
				restorable := new(atomic.Int64)
				followed[shard.Name] = restorable
				f.running.Go(func() { f.followShard(ctx, shard.Name, found.shards[shard.Name], restorable) })
			}
		}
		if time.Since(noted) > noteEvery && followed.current() && v.client.NoteBackup(ctx) {
			noted = time.Now()
		}
		if !pause.For(ctx, settingEvery) {
			return nil
		}
		if _, err := readLabel(ctx, o.Storage); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the archive has been deleted or unmounted: %w", err)
		}
		err := f.updateView(ctx)
		if errors.Is(err, errOtherCluster) {
			return err
		}
		trouble.note(ctx, err)
	}
}

// progress has, for each shard, the latest stamp to which it can be restored.
type progress map[string]*atomic.Int64

func (p progress) current() bool {
	for _, at := range p {
		if time.Since(stamp(at.Load()).time()) > mostBehind {
			return false
		}
	}
	return true
}

// label begins an archive in empty storage, and refuses storage that holds anything but this cluster's.
func (f *follower) label(ctx context.Context) error {
	client, err := f.Connect()
	if err != nil {
		return err
	}
	defer client.Close()
	l, err := readLabel(ctx, f.Storage)
	if err == nil && l.Cluster != client.Cluster.ID {
		return fmt.Errorf("%v is the archive of the cluster %q, and this one is %q: name a new place", f.Storage, l.Cluster, client.Cluster.ID)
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
	return f.Storage.Save(ctx, LabelFile, backup.WritingJSON(label{format, client.Cluster.ID}))
}

// updateView saves the cluster's setting if that has changed. In the middle of a split, the last one stands.
func (f *follower) updateView(ctx context.Context) error {
	client, err := f.Connect()
	if err != nil {
		return err
	}
	defer client.Close()
	old, v := f.view.Load(), view{client: client.AsRunning(ctx).AfterMoves(ctx)}
	cluster := v.client.Cluster
	if old != nil && old.client.Cluster.ID != cluster.ID {
		return errOtherCluster
	}
	if slices.ContainsFunc(cluster.Shards, func(s *topology.Shard) bool { return s.Split == topology.Copying }) {
		return errors.New("a shard is being split off")
	}
	if !f.Everything {
		v.LeftOut = passing(cluster)
	}
	if v.Setting, err = backup.SettingOf(ctx, v.client); err != nil || old != nil && reflect.DeepEqual(old.setting, v.setting) {
		return err
	}
	if v.since = stampNow(); old != nil {
		v.since = max(v.since, old.since+1)
		defer old.client.Close()
	}
	if err := saveChecked(ctx, f.Storage, settingFile(v.since), backup.WritingJSON(v.setting)); err != nil {
		return err
	}
	f.view.Store(&v)
	return nil
}

// A complaint logs a failure that repeats once a minute, and its end.
type complaint struct {
	log  *slog.Logger
	what string
	at   time.Time
}

func (c *complaint) note(ctx context.Context, err error) {
	if err == nil && !c.at.IsZero() {
		c.at = time.Time{}
		c.log.Info("can " + c.what + " again")
	} else if err != nil && ctx.Err() == nil && time.Since(c.at) > time.Minute {
		c.at = time.Now()
		c.log.Warn("cannot "+c.what, "error", err)
	}
}
