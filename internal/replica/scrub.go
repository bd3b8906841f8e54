package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// A replica reads its files at rest, so that it finds their damage while its state can still replace them. See lostfiles.go.

// StatusOfFiles is the path of a Status for which the replica first reads all its files.
const StatusOfFiles = "/status?files"

const (
	// scrubBytesPerSecond is shared by all the replicas of a machine.
	scrubBytesPerSecond = 2 << 20
	scrubRest           = 10 * time.Second // between two passes
	// lastScrubWithin leaves most of stopWithin for saving the state.
	lastScrubWithin = 500 * time.Millisecond
)

// scrubLoop reads the files slowly, over and over. The saver mends what it finds.
func (o *opening) scrubLoop() {
	sharing := 0
	for _, shard := range o.Cluster.Shards {
		for _, r := range shard.Replicas {
			if r.Machine.Host == o.self.Machine.Host {
				sharing++
			}
		}
	}
	for o.await(time.After(scrubRest)) {
		_ = o.log.VerifyFiles(func(bytes int) bool {
			return o.await(time.After(time.Duration(bytes*max(sharing, 1)) * time.Second / scrubBytesPerSecond))
		})
	}
}

// scrubDictionary checks one of the store's dictionaries, each in its turn. A spoilt one would unpack wrong values.
func (c *core) scrubDictionary(turn int) {
	if all := c.store.Load().Dictionaries(); len(all) > 0 {
		all[turn%len(all)].Verify()
	}
}

// scrubNow reads the files as fast as the disk's pace allows.
func (p *process) scrubNow(ctx context.Context) error {
	c := p.core.Load()
	if c == nil {
		return errors.New(*p.trouble.Load())
	}
	damage := c.log.VerifyFiles(func(bytes int) bool { return pause.For(ctx, p.diskPace.Take(bytes)) && c.ctx.Err() == nil })
	return cmp.Or(damage, context.Cause(c.ctx), ctx.Err())
}

// scrubLast reads the newest of the files, for as long as a core that is closing can wait.
// No write may follow, since it could go to a file that has been replaced.
func (o *opening) scrubLast() error {
	if err := o.log.StoreCommit(); err != nil {
		o.Log.Warn("could not store the commit index", "error", err)
	}
	deadline := o.now() + lastScrubWithin
	return o.log.VerifyFiles(func(int) bool { return o.now() < deadline })
}
