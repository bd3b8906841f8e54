package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/state"
)

// A fullCopy lists the saved states of a shard's own Raft group, and then of any stripes.
type fullCopy []backup.Shard

func (g segment) readCopy(ctx context.Context, s Storage) (c fullCopy, err error) {
	err = readJSON(ctx, s, g.copyFile(), &c)
	return c, err
}

// revision returns the first that can be restored from the copy.
func (c fullCopy) revision() (revision int64) {
	for _, group := range c {
		revision = max(revision, group.Revision)
	}
	return revision
}

func (c fullCopy) bytes() (n int64) {
	for _, group := range c {
		n += group.Bytes
	}
	return n
}

// stores are a copy's states in memory.
type stores []*state.Store

func (all stores) close() {
	for _, s := range all {
		if s != nil {
			s.Close()
		}
	}
}

func (g segment) loadCopy(ctx context.Context, s Storage, c fullCopy) (stores, error) {
	loaded := make(stores, len(c))
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(readsAtOnce)
	for i, group := range c {
		loading.Go(func() (err error) {
			loaded[i], err = group.Load(g.copyFolder(), func(name string) (io.ReadCloser, error) { return s.Open(ctx, name) })
			return err
		})
	}
	err := loading.Wait()
	if err != nil {
		loaded.close()
	}
	return loaded, err
}

// checkSums reads a copy without loading it.
func (g segment) checkSums(ctx context.Context, s Storage) error {
	c, err := g.readCopy(ctx, s)
	for _, group := range c {
		err = errors.Join(err, group.CheckSum(g.copyFolder(), func(name string) (io.ReadCloser, error) { return s.Open(ctx, name) }))
	}
	return err
}

const (
	// A copy is also due once the changes since the last are larger than that one, and than this. So a restore reads about twice its data at most.
	leastChangedBytes = 1 << 30
	// Each copy that fails doubles the wait for the next, within these bounds.
	leastCopyPause, mostCopyPause = time.Second, 5 * time.Minute
)

// A copier takes one chain's full copies, in the background, so that segments do not wait for them.
type copier struct {
	*follower
	trouble complaint

	last         fullCopy // nil if the chain has none
	lastAt       stamp
	lastEnded    time.Time                 // zero if an earlier follower took it
	lacked       atomic.Pointer[time.Time] // the start of a listing by which the chain has no whole copy
	failure      error                     // of the last try
	changedBytes int64                     // since the last began
	pause        time.Duration
	notBefore    time.Time
	taking       chan takenCopy // nil unless one is under way
	cancel       context.CancelFunc
}

type takenCopy struct {
	fullCopy
	at  stamp
	err error
}

func newCopier(f *follower, log *slog.Logger) *copier {
	return &copier{follower: f, trouble: complaint{log: log, what: "take a full copy"}, cancel: func() {}}
}

func (c *copier) resume(ctx context.Context, after segment) {
	if found, err := after.readCopy(ctx, c.Storage); err == nil { // or one is due
		c.last, c.lastAt = found, after.at
	}
}

// forget is for a new chain.
func (c *copier) forget() {
	c.cancel()
	c.last, c.lastAt, c.taking, c.pause, c.notBefore = nil, 0, nil, 0, time.Time{}
}

// collect takes note of a copy that has ended, or has been lost.
func (c *copier) collect(ctx context.Context) {
	if listed := c.lacked.Swap(nil); listed != nil && c.last != nil && c.lastEnded.Before(*listed) {
		c.trouble.log.Error("the archive has lost a file, so a new full copy is taken: `keyspace verify` shows what is left")
		c.last = nil
	}
	select {
	case taken := <-c.taking:
		c.cancel()
		c.failure = taken.err
		c.trouble.note(ctx, taken.err)
		if c.taking, c.pause = nil, min(max(2*c.pause, leastCopyPause), mostCopyPause); taken.err == nil {
			c.last, c.lastAt, c.lastEnded, c.pause = taken.fullCopy, taken.at, time.Now(), 0
			c.trouble.log.Info("took a full copy", "revision", taken.revision(), "bytes", taken.bytes())
		}
		c.notBefore = time.Now().Add(c.pause)
	default:
	}
}

// leadTo reports whether a segment of the chain can be restored.
func (c *copier) leadTo(g segment) bool { return c.last != nil && c.last.revision() <= g.revision }

func (c *copier) due() bool {
	return c.taking == nil && !time.Now().Before(c.notBefore) &&
		(c.last == nil || c.pause > 0 || time.Since(c.lastAt.time()) >= c.CopyEvery || c.changedBytes > max(leastChangedBytes, c.last.bytes()))
}

func (c *copier) begin(ctx context.Context, client *adminapi.Client, after segment) {
	taking := make(chan takenCopy, 1)
	ctx, c.cancel = context.WithCancel(ctx)
	c.taking, c.changedBytes = taking, 0
	storage := c.Storage
	c.running.Go(func() {
		taken, err := takeCopy(ctx, client, storage, after)
		taking <- takenCopy{taken, after.at, err}
	})
}

func takeCopy(ctx context.Context, client *adminapi.Client, s Storage, after segment) (fullCopy, error) {
	var others []string
	for _, shard := range client.Cluster.Served() {
		if shard.Name != after.shard {
			others = append(others, shard.Name)
		}
	}
	if err := client.CheckShards(ctx, others...); err != nil {
		return nil, err
	}
	taken, err := backup.TakeGroups(ctx, client, client.Cluster.Shard(after.shard), func(name string, write func(io.Writer) error) error {
		return s.Save(ctx, after.copyFolder()+"/"+name, write)
	})
	if err == nil {
		err = client.CheckShards(ctx, others...) // no keys have left meanwhile
	}
	if err != nil {
		return nil, err
	}
	return taken, saveChecked(ctx, s, after.copyFile(), backup.WritingJSON(taken))
}
