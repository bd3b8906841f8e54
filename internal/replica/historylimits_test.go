package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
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
			if due, _ := leader.compactionDue(store, now); due.Revision != 0 {
				commands = shardapi.Command{Op: shardapi.OpCompact, Body: due.Body()}.Append(commands)
			}
			if err := store.Apply(state.EncodeEntry(now, commands), nil); err != nil {
				t.Fatal(err)
			}
			if age := store.Stats().ServedAge; age < min(c.least, now-time.Second) || age > c.most {
				t.Errorf("%+v: after %v the history is %v long", c, now, age)
				break
			}
		}
		store.Close()
	}
}

// The shard has 100 s of history, which take 6.4 MiB, and a log of 60.
func TestATightDiskTakesOnlyTheHistoryThatItCannotAfford(t *testing.T) {
	const perSecond, mib = 64 << 10, 1 << 20
	store := state.New()
	defer store.Close()
	put := shardapi.Command{Op: shardapi.OpPut, Body: etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("key")), 2, make([]byte, perSecond))}
	for now := time.Second; now <= 101*time.Second; now += time.Second {
		if err := store.Apply(state.EncodeEntry(now, put.Append(nil)), nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		free, files int64
		least, most int64 // seconds that are cut
	}{
		{free: 1000 * mib, files: 60 * mib},
		{free: 40 * mib, files: 60 * mib},                      // a snapshot will free enough
		{free: 10 * mib, files: 60 * mib, least: 20, most: 30}, // writers are waiting
	} {
		share := func() Share { return Share{BudgetBytes: 1 << 30, HistoryBytes: mib} }
		leader := &core{account: &account{}, opening: opening{process: &process{self: topology.Default(2379).Shard("pods").Replicas[0], Options: Options{Share: share}}}}
		room, _ := roomWith(c.free, store.Stats(), wal.Sizes{SinceSnapshot: c.files, Total: c.files}, true)
		leader.account.disks.verdict.Store(&room)
		age, bytes, short := leader.historyLimits(store, 0)
		if cut := store.CompactionDue(age, bytes); cut < c.least || cut > c.most || cut > 0 && short != ofDisk {
			t.Errorf("%+v: %d s are cut, for want of %s", c, cut, short)
		}
	}
}

func TestAStripeOfPodsKeepsAMinuteOfAJobOnASmallDisk(t *testing.T) {
	const gb, perSecond = 1e9, 20e6
	stats := state.Stats{LiveBytes: 2.7 * gb, HistoryBytes: 1.6 * gb, HistoryAge: 80 * time.Second}
	room, _ := roomWith(11*gb, stats, wal.Sizes{Snapshot: 4 * gb, SinceSnapshot: 5 * gb, Total: 9 * gb}, true)
	if !room.tight() || room.exhausted() || room.history < 60*perSecond {
		t.Fatalf("before a snapshot the room is %+v", room)
	}
	stats.HistoryBytes = room.history
	saved := stats.LiveBytes + stats.HistoryBytes
	if room, _ := roomWith(20*gb-saved, stats, wal.Sizes{Snapshot: saved, Total: saved}, true); room.tight() {
		t.Errorf("after it the room is %+v", room)
	}
}
