package shardclient

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestALoneReplicaIsReadOnlyInAHistoryThatWasSeenToServe(t *testing.T) {
	cluster, err := topology.Parse([]byte("id: test\nshards: [default]"))
	if err != nil {
		t.Fatal(err)
	}
	c := &Client{options: Options{Shard: cluster.Default()}, replicas: []*replica{{id: 1}, {id: 2}, {id: 3}}, writer: session.NewWriter(session.Options{}, 0)}
	c.routes.Store(&routes{replaced: make(chan struct{})})
	hear := func(from int, beacon shardapi.Beacon, want *replica) {
		t.Helper()
		c.replicas[from].contact.hear(new(link.Conn), beacon, 0)
		c.chooseRoutesLocked(0)
		if got := c.routes.Load().fallback; got != want {
			t.Fatalf("after %+v, serializable reads go to %v", beacon, got)
		}
	}
	hear(0, shardapi.Beacon{History: 0, Readable: true, Index: 100}, nil)
	hear(0, shardapi.Beacon{History: 7, Readable: true, Index: 100}, nil)
	hear(1, shardapi.Beacon{History: 8, Readable: true, Healthy: true}, c.replicas[1])
	hear(1, shardapi.Beacon{History: 8, Readable: true}, c.replicas[1])
	hear(2, shardapi.Beacon{History: 7}, c.replicas[0]) // a majority
}

func TestAStripesLoneReplicaIsReadOnlyInTheEpochThatItsOrderingGroupNames(t *testing.T) {
	cluster, err := topology.Parse([]byte("id: test\nshards: [default]"))
	if err != nil {
		t.Fatal(err)
	}
	in := func(epoch uint64) shardapi.Beacon {
		return shardapi.Beacon{History: 100 + epoch, Epoch: epoch, HasEpoch: true, Readable: true}
	}
	for name, c := range map[string]struct {
		beacons []shardapi.Beacon
		epoch   uint64
		known   bool
		want    uint64 // the replica's ID
	}{
		"a survivor":                  {[]shardapi.Beacon{in(5)}, 5, true, 1},
		"one of the first epoch":      {[]shardapi.Beacon{in(0)}, 0, true, 1},
		"no answer":                   {[]shardapi.Beacon{in(0)}, 0, false, 0},
		"an earlier release":          {[]shardapi.Beacon{{History: 100, Readable: true}}, 0, true, 0},
		"one that was left behind":    {[]shardapi.Beacon{in(4)}, 5, true, 0},
		"that one and a survivor":     {[]shardapi.Beacon{in(4), in(5)}, 5, true, 2},
		"a recovery that has begun":   {[]shardapi.Beacon{in(5), in(6)}, 5, true, 0},
		"two histories with an epoch": {[]shardapi.Beacon{in(5), {History: 7, Epoch: 5, HasEpoch: true, Readable: true}}, 5, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{
				options:  Options{Shard: cluster.Default(), Epoch: func(context.Context) (uint64, bool) { return c.epoch, c.known }},
				replicas: []*replica{{id: 1}, {id: 2}, {id: 3}}, writer: session.NewWriter(session.Options{}, 0), ctx: t.Context(), started: time.Now(),
			}
			client.routes.Store(&routes{replaced: make(chan struct{})})
			client.update(func(now time.Duration) {
				for i, b := range c.beacons {
					client.replicas[i].contact.hear(new(link.Conn), b, now)
				}
				client.chooseRoutesLocked(now)
			})
			synctest.Wait()
			var got uint64
			if r := client.routes.Load().fallback; r != nil {
				got = r.id
			}
			if got != c.want {
				t.Errorf("with %s, serializable reads go to replica %d, want %d", name, got, c.want)
			}
		})
	}
}

func TestListsKeepOffTheLinkOfACriticalLeader(t *testing.T) {
	free, critical, taken := shardapi.Beacon{}, shardapi.Beacon{LinkCritical: true}, shardapi.Beacon{LinkTaken: true}
	for name, c := range map[string]struct {
		beacons [3]shardapi.Beacon // the leader's first
		floods  bool
		want    []uint64
	}{
		"no such link":         {[3]shardapi.Beacon{free, free, free}, false, []uint64{1, 2, 0}},
		"the leader has it":    {[3]shardapi.Beacon{critical, free, free}, false, []uint64{1, 2}},
		"only a flood":         {[3]shardapi.Beacon{free, free, free}, true, []uint64{1, 2}},
		"a follower has it":    {[3]shardapi.Beacon{free, critical, free}, false, []uint64{2, 0}},
		"the shard floods":     {[3]shardapi.Beacon{free, critical, free}, true, []uint64{2}},
		"the leader is busy":   {[3]shardapi.Beacon{taken, critical, free}, false, []uint64{2}},
		"all are on a machine": {[3]shardapi.Beacon{critical, critical, critical}, false, []uint64{1, 2}},
	} {
		var replicas []*replica
		for i, b := range c.beacons {
			replicas = append(replicas, &replica{id: uint64(i), contact: contact{beacon: b}})
		}
		var got []uint64
		for _, r := range (&routes{leader: replicas[0], followers: replicas[1:]}).chooseListers(c.floods) {
			got = append(got, r.id)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: lists go to %v, want %v", name, got, c.want)
		}
	}
}

func TestAPageGoesToTheLeastBusyListerAndLastToTheLeader(t *testing.T) {
	leader := &replica{id: 0}
	r := &routes{leader: leader, listers: []*replica{{id: 1}, {id: 2}, leader}}
	r.listers[0].bulk[0].load.Add(2) // its link is slow
	var got []uint64
	for turn := range uint64(7) {
		picked := r.pickLister(turn)
		picked.bulk.pick(1).load.Add(1)
		got = append(got, picked.id)
	}
	if want := []uint64{2, 0, 2, 0, 1, 2, 0}; !slices.Equal(got, want) {
		t.Errorf("pages go to %v, want %v", got, want)
	}
}
