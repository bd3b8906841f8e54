package replica

import (
	"io"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A key of 8 MiB is rewritten each second for 40 s, and the store is compacted as its leader would.
func TestAFloodServesMoreHistoryThanItSaves(t *testing.T) {
	const perSecond, seconds = 8 << 20, 40
	put := shardapi.Command{Op: shardapi.OpPut, Body: etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("key")), 2, make([]byte, perSecond))}
	entry := state.EncodeEntry(0, put.Append(nil))
	for name, c := range map[string]struct {
		version                 version.Number
		lateWatcher             bool
		leastServed, mostServed int64 // seconds
		leastSaved, mostSaved   int64
	}{
		"now":                   {version.Newest, false, 22, 27, 12, 17},
		"with a late watcher":   {version.Newest, true, seconds - 1, seconds, 22, 30},
		"beside an older build": {version.Oldest, false, 20, 27, 22, 30},
	} {
		t.Run(name, func(t *testing.T) {
			share := func() Share { return Share{BudgetBytes: 1 << 30, HistoryBytes: 1 << 20} }
			leader := &core{account: &account{}, opening: opening{process: &process{self: topology.Default(2379).Shard("events").Replicas[0], Options: Options{Share: share}}}}
			if c.lateWatcher {
				leader.compactTo.keepUntil.Store(int64(time.Hour))
			}
			store := state.New()
			defer store.Close()
			for now := time.Second; now <= seconds*time.Second; now += time.Second {
				var own []byte
				if due, _ := leader.compactionDue(store, now); due.Revision != 0 {
					own = shardapi.Command{Op: shardapi.OpCompact, Body: due.Body()}.Append(nil)
				}
				for _, e := range [][]byte{c.version.Stamp(state.EncodeEntry(now, own)), entry} {
					if err := store.Apply(e, nil); err != nil {
						t.Fatal(err)
					}
				}
			}
			served, newest := int64(0), store.Stats().Revision
			for ; served < seconds; served++ {
				get := etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, []byte("another")), 4, newest-served)
				if store.Read(shardapi.OpRange, get, nil).Code != shardapi.OK {
					break
				}
			}
			if served < c.leastServed || served > c.mostServed {
				t.Errorf("it serves %d s of history", served)
			}
			snapshot := store.Snapshot()
			defer snapshot.Close()
			size, err := snapshot.WriteTo(io.Discard)
			if saved := size / perSecond; err != nil || saved < c.leastSaved || saved > c.mostSaved {
				t.Errorf("it saves %d s of history: %v", saved, err)
			}
		})
	}
}
