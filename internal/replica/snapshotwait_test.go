package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAFollowerAbandonsItsFilesOnlyIfNothingElseIsInASnapshotsWay(t *testing.T) {
	const mib, never = 1 << 20, time.Duration(0)
	for name, c := range map[string]struct {
		keys, history, free, files int64 // MiB
		shortens                   bool
		declines, abandons         time.Duration // first
	}{
		"a snapshot fits":              {keys: 20, free: 50, files: 100, shortens: true, declines: time.Second},
		"its files are in the way":     {keys: 20, free: 4, files: 130, shortens: true, declines: time.Second, abandons: 11 * time.Second},
		"the keys would not fit":       {keys: 200, free: 4, files: 130, declines: 31 * time.Second},
		"they would leave no room":     {keys: 120, free: 4, files: 130, declines: 31 * time.Second},
		"a flood's history must fit":   {keys: 20, history: 50, free: 50, files: 100, shortens: true, declines: 31 * time.Second, abandons: 41 * time.Second},
		"that would not fit even then": {keys: 20, history: 500, free: 50, files: 100, shortens: true, declines: 31 * time.Second},
	} {
		b := backlog{Bytes: 1000 * mib, KeyBytes: c.keys * mib, StateBytes: (c.keys + c.history) * mib, CanSave: true}
		reserve := diskReserve{least: 4 * mib, saved: 8 * mib, mates: 1}
		wait, shortens, declines, abandons := beginSnapshotWait(0), false, never, never
		for now := time.Second; now < 2*time.Minute && abandons == never; now += time.Second {
			steps := wait.next(b, reserve.catchUpRoom(c.free*mib), reserve.catchUpRoom((c.free+c.files)*mib), now)
			if shortens = shortens || steps.historyBytes != 0; steps.decline && declines == never {
				declines = now
			}
			if steps.abandon {
				abandons = now
			}
		}
		if shortens != c.shortens || declines != c.declines || abandons != c.abandons {
			t.Errorf("%s: it has history shortened: %v; it declines the log after %v, and abandons its own after %v", name, shortens, declines, abandons)
		}
	}
}

func TestALogIsSpareOnlyBesideAWholeMajorityThatHasAllOfIt(t *testing.T) {
	const history = 9
	for name, c := range map[string]struct {
		change func(leader, follower *Status)
		spare  bool
	}{
		"both are sound":          {func(_, _ *Status) {}, true},
		"one has a later term":    {func(_, f *Status) { f.LastTerm, f.LastIndex = 4, 90 }, true},
		"one lacks its end":       {func(_, f *Status) { f.LastIndex-- }, false},
		"one has a gap":           {func(_, f *Status) { f.Intact = false }, false},
		"one applies nothing":     {func(_, f *Status) { f.Healthy = false }, false},
		"one has another history": {func(_, f *Status) { f.History++ }, false},
		"one has no vote":         {func(_, f *Status) { f.Member = 4 }, false},
		"they differ":             {func(l, _ *Status) { l.Differing = []string{"default-2"} }, false},
		"neither leads":           {func(l, _ *Status) { l.Role = RoleFollower }, false},
		"there are five voters":   {func(l, _ *Status) { l.Voters = []uint64{1, 2, 3, 4, 5} }, false},
	} {
		leader := Status{Role: RoleLeader, Member: 1, Voters: []uint64{1, 2, 3}, Healthy: true, Intact: true, History: history, LastTerm: 3, LastIndex: 100}
		follower := leader
		follower.Role, follower.Member = RoleFollower, 2
		c.change(&leader, &follower)
		if spare := supersede([]Status{leader, follower}, history, consensus.Position{Term: 3, Index: 100}); spare != c.spare {
			t.Errorf("%s: it is spare: %v", name, spare)
		}
	}
}

// The shard has 100 s of history, which take 6.4 MiB.
func TestHistoryIsShortenedOnDiskOnlyWhileAFollowerAsks(t *testing.T) {
	store := state.New()
	defer store.Close()
	put := shardapi.Command{Op: shardapi.OpPut, Body: etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("key")), 2, make([]byte, 64<<10))}
	for now := time.Second; now <= 101*time.Second; now += time.Second {
		if err := store.Apply(state.EncodeEntry(now, put.Append(nil)), nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, shard := range []string{"leases", "events", "pods"} {
		share := func() Share { return Share{BudgetBytes: 1 << 30, HistoryBytes: 64 << 20} }
		leader := &core{account: &account{}, opening: opening{process: &process{self: topology.Default(2379).Shard(shard).Replicas[0], Options: Options{Share: share}}}}
		leader.compactTo.requested.note(1<<20, time.Second)
		leader.compactTo.requested.note(5<<20, time.Second) // by another follower
		if due, _ := leader.compactionDue(store, 2*time.Second); due.Revision < 85 || due.Revision > 90 || !due.ForDisk {
			t.Errorf("%s: to leave 1 MiB it plans %+v", shard, due)
		}
		if due, _ := leader.compactionDue(store, time.Minute); due.Revision != 0 {
			t.Errorf("%s: long afterwards it plans %+v", shard, due)
		}
	}
}
