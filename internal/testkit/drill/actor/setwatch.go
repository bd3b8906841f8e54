package actor

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// listPageKeys is the page size of kube-apiserver's own lists.
const listPageKeys = 10_000

// Watch lists and then follows the n objects from first on, which must be all that have the prefix.
func (s *Set) Watch(ctx context.Context, prefix string, first, n int) (*client.Watch, error) {
	watched := s.objects[first : first+n]
	w := &client.Watch{Pool: s.pool, Prefix: cmp.Or(s.Among, prefix), Recorder: s.recorder}
	w.Handle = func(c *client.Change) {
		if s.Among == "" || bytes.HasPrefix(c.KV.Key, []byte(prefix)) {
			s.changed(c, first, watched)
		}
	}
	w.List = func(ctx context.Context) (int64, error) {
		revision, listed, err := s.List(ctx, client.Listing{Prefix: prefix, PageKeys: listPageKeys, KeysOnly: s.KeysOnly}, first, n)
		for i, at := range listed {
			if at != watched[i].seen {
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
func (s *Set) changed(c *client.Change, first int, watched []object) {
	value, now := c.KV.Value, c.KV.Mod
	if c.Deleted {
		value, now = c.Prev.Value, 0
	}
	stamp, ok := s.verify(c.KV.Key, value)
	i := int(stamp.Tag) - first
	if !ok || i < 0 || i >= len(watched) {
		return
	}
	o := &watched[i]
	if c.Prev.Mod != o.seen {
		s.recorder.Wrong("%s: revision %d of %s follows %d, but the watch last saw %d", s.Flow, c.KV.Mod, o.key, c.Prev.Mod, o.seen)
	}
	switch {
	case !c.Deleted:
		s.delivered(c, stamp)
	case o.deleting.Load() >= c.Prev.Mod:
	case s.Evictable:
		s.recorder.Count(record.PodsVanished, 1)
	default:
		s.recorder.Wrong("%s: %s was deleted at revision %d, which nobody asked for", s.Flow, o.key, c.KV.Mod)
	}
	s.see(first+i, now)
}

func (s *Set) see(i int, revision int64) {
	s.objects[i].seen = revision
	if s.Heard != nil {
		s.Heard(i)
	}
}

// List reads the n objects from first on, and checks that none is older than its last
// acknowledged write. It returns the list's revision and each object's, which is 0 if it is missing.
func (s *Set) List(ctx context.Context, l client.Listing, first, n int) (revision int64, listed []int64, err error) {
	objects := s.objects[first : first+n]
	acknowledged, index := make([]int64, n), make(map[string]int, n)
	for i := range objects {
		acknowledged[i], index[objects[i].key] = objects[i].revision.Load(), i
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
