package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// A lock or an election belongs to the key under its name that was created first, and clientv3 takes a tie for a win.
// The copy writes keys in batches and in no order, so those that are out of turn are created again, one to a revision.

// A place is a key of a lock or an election: the name, a slash, and the key's own lease in hexadecimal.
type place struct {
	keyValue
	name    string // with the slash
	checked bool   // its line has been put in order since the key was created
	copied  int64  // the create revision in etcd, as last read
}

// places are those of the cluster, by key, as far as the copy has come.
type places struct {
	mu    sync.Mutex
	byKey map[string]*place
}

func (ps *places) note(kv *keyValue) {
	name, isPlace := []byte(nil), false
	if kv.Lease != 0 {
		name, isPlace = bytes.CutSuffix(kv.Key, fmt.Appendf(nil, "/%x", kv.Lease))
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !isPlace {
		delete(ps.byKey, string(kv.Key))
		return
	}
	old := ps.byKey[string(kv.Key)]
	p := &place{keyValue: *kv, name: string(name) + "/", checked: old != nil && old.checked && old.Create == kv.Create}
	p.Key, p.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value)
	ps.byKey[string(kv.Key)] = p
}

// A line is the places in one etcd under one name. As in a lock, that includes those of longer names.
type line struct {
	in   *etcd
	name string
}

func (m *exporter) lines() map[line][]*place {
	names := map[string]bool{}
	for _, p := range m.places.byKey {
		names[p.name] = true
	}
	lines := map[line][]*place{}
	for _, p := range m.places.byKey {
		end := 0
		for part := range strings.SplitAfterSeq(p.name, "/") {
			if end += len(part); names[p.name[:end]] {
				break
			}
		}
		l := line{m.etcds.owner(p.Key).(*etcd), p.name[:end]}
		lines[l] = append(lines[l], p)
	}
	return lines
}

// orderLocks gives each line that has gained a place the order that it has in the cluster. No step of the copy may run beside it.
func (m *exporter) orderLocks(ctx context.Context) error {
	lines := m.lines()
	maps.DeleteFunc(lines, func(_ line, places []*place) bool {
		return len(places) == 1 || !slices.ContainsFunc(places, func(p *place) bool { return !p.checked })
	})
	return each(ctx, slices.Collect(maps.Keys(lines)), func(ctx context.Context, l line) error { return l.in.order(ctx, lines[l]) })
}

// order leaves alone the head of a line, as far as it is in order.
func (e *etcd) order(ctx context.Context, places []*place) error {
	slices.SortFunc(places, func(a, b *place) int { return cmp.Or(cmp.Compare(a.Create, b.Create), bytes.Compare(a.Key, b.Key)) })
	err := each(ctx, places, func(ctx context.Context, p *place) error {
		found, err := e.get(ctx, string(p.Key), clientv3.WithKeysOnly())
		if p.copied, p.checked = 0, true; err == nil && len(found.Kvs) > 0 {
			p.copied = found.Kvs[0].CreateRevision
		}
		return err
	})
	if err != nil {
		return err
	}
	for last := int64(0); len(places) > 0 && places[0].copied > last; places = places[1:] {
		last = places[0].copied
	}
	for batch := range slices.Chunk(places, livecopy.MaxBatchKeys) {
		var deletions []keyValue
		for _, p := range batch {
			deletions = append(deletions, keyValue{Key: p.Key})
		}
		if err := e.Write(ctx, deletions); err != nil {
			return err
		}
	}
	for _, p := range places {
		if err := e.Write(ctx, []keyValue{p.keyValue}); err != nil {
			return err
		}
	}
	return nil
}
