package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A key is rewritten each second, and the store is compacted as its leader would.
func TestHistoryLastsFiveMinutesWhileThereIsRoom(t *testing.T) {
	for _, c := range []struct {
		shard             string
		perSecond, budget int64
		run, least, most  time.Duration
	}{
		{"leases", 64 << 10, 1 << 30, 8 * time.Minute, 5 * time.Minute, 6 * time.Minute},
		{"events", 64 << 10, 1 << 30, 8 * time.Minute, 5 * time.Minute, 7 * time.Minute},
		{"events", 64 << 10, 4 << 20, 8 * time.Minute, time.Minute, 90 * time.Second},
		{"events", 5 << 20, 1 << 30, 40 * time.Second, 20 * time.Second, leanHistoryAge},
	} {
		share := func() Share { return Share{BudgetBytes: c.budget, HistoryBytes: 1 << 20} }
		leader := &core{account: &account{}, opening: opening{process: &process{self: topology.Default(2379).Shard(c.shard).Replicas[0], Options: Options{Share: share}}}}
		put := shardapi.Command{Op: shardapi.OpPut, Body: etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("key")), 2, make([]byte, c.perSecond))}
		store := state.New()
		for now := time.Second; now <= c.run; now += time.Second {
			commands := put.Append(nil)
			if revision := store.CompactionDue(leader.historyLimits(store)); revision != 0 {
				compact := shardapi.Command{Op: shardapi.OpCompact, Body: etcdwire.AppendInt(nil, 1, revision)}
				commands = compact.Append(commands)
			}
			if err := store.Apply(state.EncodeEntry(now, commands), nil); err != nil {
				t.Fatal(err)
			}
			if age := store.Stats().HistoryAge; age < min(c.least, now-time.Second) || age > c.most {
				t.Errorf("%+v: after %v the history is %v long", c, now, age)
				break
			}
		}
		store.Close()
	}
}
