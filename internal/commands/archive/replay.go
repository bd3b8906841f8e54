package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
)

// A replay is a shard on its way to a plan's revision. It is a segmentReader.
type replay struct {
	*state.Replay
	copy          fullCopy
	stores        stores
	through       int64
	head          head
	before, after state.Moment
}

func (r *replay) begin(h head, moment []byte) (err error) {
	if h.Basis.Stripes+1 != len(r.stores) {
		return fmt.Errorf("it is of %d stripes, and its full copy of %d", h.Basis.Stripes, len(r.stores)-1)
	}
	if r.head, r.before = h, r.after; h.Alone {
		r.after = state.Moment{}
	}
	r.after, err = r.after.Next(moment)
	return err
}

func (r *replay) dictionaries(group int, listed []byte) { r.UseDictionaries(group, listed) }
func (r *replay) events(group int, events []byte) error { return r.Apply(group, events, r.through) }

// replay lends use a shard as it was at a plan's revision. It starts from the latest copy that can be loaded.
func (c choice) replay(ctx context.Context, shard *topology.Shard, p plan, use func(*replay) error) error {
	var r replay
	var chain []segment
	var failures []error
	for _, start := range p.starts {
		var err error
		if r.copy, err = p.chain[start].readCopy(ctx, c.Storage); err == nil {
			r.stores, err = p.chain[start].loadCopy(ctx, c.Storage, r.copy)
		}
		if failures = append(failures, err); err == nil {
			chain = p.chain[start:]
			break
		}
	}
	if chain == nil {
		return damaged(errors.Join(failures...))
	}
	defer r.stores.close()
	r.Replay = state.NewReplay(r.stores)
	ahead := openAhead(ctx, c.Storage, chain)
	defer ahead.stop()
	for _, g := range chain {
		r.through = min(g.revision, p.revision)
		if err := g.read(ctx, ahead, &r); err != nil {
			return damaged(err)
		}
	}
	if !slices.Contains(c.settings, r.head.Setting) {
		return damaged(fmt.Errorf("%s is missing", settingFile(r.head.Setting)))
	}
	if !bytes.Equal(r.head.Basis.Keys, c.cluster.Ownership(shard).Append(nil)) {
		return fmt.Errorf("%s had other keys at %v than at %v, as in a split: choose a time before or after that", shard.Name, p.at, c.at)
	}
	if !p.within {
		r.before = r.after
	}
	if err := r.Finish(p.revision, r.before, r.after, r.head.Basis.LeftOut.ranges()); err != nil {
		return err
	}
	return use(&r)
}

func damaged(err error) error {
	if errors.Is(err, context.Canceled) {
		return context.Canceled
	}
	return fmt.Errorf("%w\n`keyspace verify` shows which moments can still be restored", err)
}
