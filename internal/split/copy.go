package split

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
)

const (
	// shortRound is a round of catching up after which so little is left that clients can wait for it.
	shortRound  = 100 * time.Millisecond
	maxRounds   = 100
	reportEvery = 5 * time.Second
)

// A batch is the newest state of some keys. One with no version is deleted.
type batch map[string]etcdwire.KeyValue

// copy brings the target to within a short round of the source, and verifies it on the way.
func (m *Mover) copy(ctx context.Context) error {
	now, err := m.source.read(ctx, shardapi.OpRevision, nil)
	if err != nil {
		return err
	}
	m.through = now.Revision
	if _, err := m.reconcile(ctx, "copied"); err != nil {
		return err
	}
	if err := m.closeIn(ctx); err != nil {
		return err
	}
	differing, err := m.reconcile(ctx, "verified")
	if err != nil {
		return err
	}
	if differing > 0 {
		return fmt.Errorf("%d keys of the copy differed from their originals; nothing has moved", differing)
	}
	return m.closeIn(ctx)
}

func (m *Mover) closeIn(ctx context.Context) error {
	for range maxRounds {
		if took, err := m.catchUp(ctx); err != nil || took < shortRound {
			return err
		}
	}
	return nil // the pause will be as long as one round
}

// reconcile makes the target hold what the source did at m.through, and counts the keys that it had to change.
func (m *Mover) reconcile(ctx context.Context, done string) (changed int, err error) {
	seen, began, reported := 0, time.Now(), time.Now()
	for _, rest := range m.ranges {
		for len(rest.Start) > 0 {
			wanted, next, err := m.source.page(ctx, etcdwire.EncodeRange(etcdwire.Op{Key: rest.Start, End: rest.End, Revision: m.through}))
			if err != nil {
				return 0, err
			}
			covered := rest
			if len(next) > 0 {
				covered.End = next
			}
			differences, err := m.differences(ctx, covered, wanted)
			if err != nil {
				return 0, err
			}
			n, err := m.load(ctx, differences)
			if err != nil {
				return 0, err
			}
			if rest.Start, seen, changed = next, seen+len(wanted), changed+n; time.Since(reported) > reportEvery {
				reported = time.Now()
				m.say("  %s %d keys so far", done, seen)
			}
		}
	}
	m.say("%s %d keys in %v", done, seen, time.Since(began).Round(time.Millisecond))
	return changed, nil
}

// differences returns what the target needs, to hold exactly wanted among keys.
func (m *Mover) differences(ctx context.Context, keys shardapi.KeyRange, wanted []etcdwire.KeyValue) (batch, error) {
	needed := make(batch, len(wanted))
	for _, kv := range wanted {
		needed[string(kv.Key)] = kv
	}
	for len(keys.Start) > 0 {
		held, next, err := m.target.page(ctx, etcdwire.EncodeRange(etcdwire.Op{Key: keys.Start, End: keys.End}))
		if err != nil {
			return nil, err
		}
		for _, kv := range held {
			switch want, ok := needed[string(kv.Key)]; {
			case !ok:
				needed[string(kv.Key)] = etcdwire.KeyValue{Key: kv.Key}
			case want.Create == kv.Create && want.Mod == kv.Mod && want.Version == kv.Version &&
				want.Lease == kv.Lease && bytes.Equal(want.Value, kv.Value):
				delete(needed, string(kv.Key))
			}
		}
		keys.Start = next
	}
	return needed, nil
}

// catchUp gives the target every change that the source had made when it was called.
func (m *Mover) catchUp(ctx context.Context) (took time.Duration, err error) {
	began := time.Now()
	now, err := m.source.read(ctx, shardapi.OpRevision, nil)
	for err == nil && m.through < now.Revision {
		err = m.loadNextChanges(ctx)
	}
	return time.Since(began), err
}

func (m *Mover) loadNextChanges(ctx context.Context) error {
	request := shardapi.ChangesRequest{From: m.through + 1, Ranges: m.ranges, MaxBytes: shardapi.PageBytes}
	reply, err := m.source.read(ctx, shardapi.OpChanges, request.Append(nil))
	if err != nil {
		return err
	}
	changes, through, err := etcdwire.ParseChanges(reply.Body)
	if err != nil {
		return err
	}
	newest := batch{}
	for _, kv := range changes {
		newest[string(kv.Key)] = kv
	}
	if _, err := m.load(ctx, newest); err != nil {
		return err
	}
	m.through = through
	return nil
}

// load writes a batch to the target. It counts all but the keys whose lease has
// ended since: the source is deleting those, and they are left out.
func (m *Mover) load(ctx context.Context, keys batch) (loaded int, err error) {
	var load shardapi.Load
	flush := func() (err error) {
		if len(load.KVs) > 0 {
			_, err = m.target.do(ctx, shardapi.OpLoad, load.Append(nil))
		}
		load.KVs = load.KVs[:0]
		return err
	}
	for _, kv := range keys {
		alive, err := m.copyLease(ctx, kv.Lease)
		if err != nil {
			return 0, err
		}
		if alive {
			loaded++
		} else {
			kv = etcdwire.KeyValue{Key: kv.Key}
		}
		if load.KVs = kv.Append(load.KVs, 2); len(load.KVs) > shardapi.PageBytes {
			if err := flush(); err != nil {
				return 0, err
			}
		}
	}
	return loaded, flush()
}

// copyLease gives the target a copy of a TTL lease, as a first write through the unified port would.
func (m *Mover) copyLease(ctx context.Context, id int64) (alive bool, err error) {
	if id == 0 || m.copied[id] {
		return true, nil
	}
	var shared shardapi.Reply
	for _, lender := range m.lenders { // the source may hold only a copy itself
		shared, err = lender.do(ctx, shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: id, Shard: m.target.name}.Append(nil))
		if !errors.Is(err, errNoLease) {
			break
		}
	}
	if err == nil {
		_, err = m.target.do(ctx, shardapi.OpLeaseAdopt, shared.Body)
	}
	if errors.Is(err, errNoLease) {
		return false, nil // not remembered, since the ID can be granted again
	}
	m.copied[id] = err == nil
	return err == nil, err
}
