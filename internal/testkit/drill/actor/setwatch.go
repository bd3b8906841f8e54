package actor

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// listPageKeys is the page size of kube-apiserver's own lists.
const listPageKeys = 10_000

// Watch lists and then follows the n objects from first on, which must be all that have the prefix.
func (s *Set) Watch(ctx context.Context, prefix string, first, n int) (*client.Watch, error) {
	watched := s.objects[first : first+n]
	w := &client.Watch{Pool: s.pool, Prefix: cmp.Or(s.Among, prefix), Recorder: s.recorder, Busy: s.Busy, NoPrev: s.fromCache}
	var index map[string]int // without its previous value, a deletion has no stamp to say whose it is
	if w.NoPrev {
		index = indexByKey(watched)
	}
	w.Handle = func(c *client.Change) {
		if s.Among != "" && !bytes.HasPrefix(c.KV.Key, []byte(prefix)) {
			return
		}
		value := c.KV.Value
		if c.Deleted {
			value = c.Prev.Value
		}
		if i, ok := index[string(c.KV.Key)]; ok && c.Deleted {
			s.changed(c, objects.Stamp{Tag: uint32(first + i)})
		} else if stamp, ok := s.verify(c.KV.Key, value); ok && int(stamp.Tag) >= first && int(stamp.Tag) < first+n {
			s.changed(c, stamp)
		}
	}
	w.List = func(ctx context.Context) (int64, error) {
		revision, listed, err := s.List(ctx, client.Listing{Prefix: prefix, PageKeys: listPageKeys, KeysOnly: s.KeysOnly}, first, n)
		for i, at := range listed {
			if at != watched[i].seen.Load() {
				s.see(first+i, at)
			}
		}
		return revision, err
	}
	for i := range watched {
		watched[i].watch = w
	}
	return w, w.Start(ctx)
}

// changed checks that an event follows on from the last one for its key, which shows any gap between them.
func (s *Set) changed(c *client.Change, stamp objects.Stamp) {
	o := &s.objects[stamp.Tag]
	before, now := o.seen.Load(), c.KV.Mod
	if c.Deleted {
		now = 0
	}
	if !s.fromCache && c.Prev.Mod != before {
		s.recorder.Wrong("%s: revision %d of %s follows %d, but the watch last saw %d", s.Flow, c.KV.Mod, o.key, c.Prev.Mod, before)
	}
	switch {
	case !c.Deleted:
		s.delivered(c, stamp)
	case o.deleting.Load() >= before:
	case s.Evictable:
		s.recorder.Count(record.PodsVanished, 1)
	default:
		s.recorder.Wrong("%s: %s was deleted at revision %d, which nobody asked for", s.Flow, o.key, c.KV.Mod)
	}
	s.see(int(stamp.Tag), now)
}

func (s *Set) see(i int, revision int64) {
	s.objects[i].seen.Store(revision)
	if s.Heard != nil {
		s.Heard(i)
	}
}

func indexByKey(objects []object) map[string]int {
	index := make(map[string]int, len(objects))
	for i := range objects {
		index[objects[i].key] = i
	}
	return index
}

// List reads the n objects from first on, and checks that none is older than its last
// acknowledged write. It returns the list's revision and each object's, which is 0 if it is missing.
func (s *Set) List(ctx context.Context, l client.Listing, first, n int) (revision int64, listed []int64, err error) {
	objects := s.objects[first : first+n]
	acknowledged, index := make([]int64, n), indexByKey(objects)
	for i := range objects {
		acknowledged[i] = objects[i].revision.Load()
	}
	listed = make([]int64, n)
	revision, err = s.pool.List(ctx, l, func(kv *mvccpb.KeyValue) {
		i, ok := index[string(kv.Key)]
		if !ok {
			s.recorder.Wrong("%s: a list holds %q, which was never written", s.Flow, kv.Key)
			return
		}
		listed[i] = kv.ModRevision
		if !l.KeysOnly {
			s.verify(kv.Key, kv.Value)
		}
	})
	if errors.Is(err, client.ErrWrongList) {
		s.recorder.Wrong("%s: %v", s.Flow, err)
	}
	if err != nil {
		return 0, nil, err
	}
	for i, at := range listed {
		if o := &objects[i]; at < acknowledged[i] && (at != 0 || !s.mayBeMissing(o, acknowledged[i])) {
			s.recorder.Wrong("%s: %s, acknowledged at revision %d, was later listed at %d", s.Flow, o.key, acknowledged[i], at)
		}
	}
	return revision, listed, nil
}

// Settle waits for the last answers and deliveries, and then reads the whole set back.
func (s *Set) Settle(ctx context.Context) {
	s.settle(ctx, func(tag uint32) *client.Watch { return s.objects[tag].watch })
	if _, _, err := s.List(ctx, client.Listing{Prefix: s.Prefix, PageKeys: listPageKeys, KeysOnly: true}, 0, s.Size); err != nil {
		s.recorder.Unchecked(s.Flow, err)
	}
}
