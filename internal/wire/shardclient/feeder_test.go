package shardclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const feedStep = 250 * time.Millisecond

func threeOffers() []offer {
	return []offer{{from: &replica{id: 1}, leads: true}, {from: &replica{id: 2}}, {from: &replica{id: 3}}}
}

func TestTheFeedersChoice(t *testing.T) {
	for name, c := range map[string]struct {
		change func([]offer)
		want   uint64
	}{
		"the leader while links are idle":                        {func([]offer) {}, 1},
		"the idlest machine":                                     {func(o []offer) { o[0].sentPerSecond, o[1].sentPerSecond = 60e6, 30e6 }, 3},
		"not a flood's leader, even before the flood":            {func(o []offer) { o[0].leadsFlood, o[1].sentPerSecond, o[2].sentPerSecond = true, 30e6, 60e6 }, 2},
		"not a follower that relays, even before its load shows": {func(o []offer) { o[0].leadsFlood, o[1].linkTaken, o[2].sentPerSecond = true, true, 60e6 }, 3},
		"not a crowded leader, however idle its link":            {func(o []offer) { o[1].sentPerSecond, o[2].sentPerSecond = 60e6, 30e6; spareLeader(o, false) }, 3},
		"not a crowded leader for a small feed, even nearby":     {func(o []offer) { o[0].nearby, o[1].sentPerSecond = true, 30e6; spareLeader(o, true) }, 3},
		"its own machine, however busy":                          {func(o []offer) { o[2].nearby, o[2].leadsFlood, o[2].sentPerSecond = true, true, 100e6 }, 3},
		"the leader if all are on its machine": {func(o []offer) {
			for i := range o {
				o[i].nearby, o[i].leadsFlood, o[i].sentPerSecond = true, true, int64(3-i)*30e6
			}
		}, 1},
	} {
		offers := threeOffers()
		c.change(offers)
		if got := new(feeder).pick(offers, 0, 0, false).id; got != c.want {
			t.Errorf("%s: it picks replica %d, not %d", name, got, c.want)
		}
	}
}

func TestAFeedLeavesAReplicaThatFailsIt(t *testing.T) {
	offers, f, now := threeOffers(), new(feeder), time.Duration(0)
	offers[0].leadsFlood, offers[0].sentPerSecond, offers[2].sentPerSecond = true, 110e6, 20e6
	for i, step := range []struct {
		reply shardapi.Reply
		next  uint64
	}{
		{shardapi.Reply{Revision: 100}, 2},
		{shardapi.Reply{Code: shardapi.NoLeader}, 2}, // the caller gave up
		{shardapi.Reply{Revision: 99}, 3},
		{shardapi.Reply{Revision: 99}, 3}, // the router's own link may be why, and the leader's is full
		{shardapi.Reply{Code: shardapi.Resend}, 2},
		{shardapi.Reply{Code: shardapi.Resend}, 1},
	} {
		now += feedStep
		f.judge(f.pick(offers, 0, now, false), step.reply, 100, now)
		if got := f.pick(offers, 0, now, false).id; got != step.next {
			t.Fatalf("after step %d it picks replica %d", i, got)
		}
	}
	if got := f.pick(offers, 0, now+shunFor, false).id; got != 2 {
		t.Errorf("later it picks replica %d", got)
	}
}

// Feeds of drawn sizes begin on one machine, and see its load half a second late.
func TestFeedsSpreadOverMachinesAndSettle(t *testing.T) {
	type feed struct {
		feeder
		perSecond, received int64
	}
	for seed := range uint64(200) {
		random, offers := rand.New(rand.NewPCG(seed, 0)), threeOffers()
		feeds := make([]feed, 1+random.IntN(6))
		var largest int64
		for i := range feeds {
			feeds[i].perSecond = 5e6 + random.Int64N(50e6)
			largest = max(largest, feeds[i].perSecond)
		}
		others := [3]int64{random.Int64N(60e6), random.Int64N(60e6), random.Int64N(60e6)}
		loads := [][3]int64{{}, {}}
		for step := range 400 {
			load := others
			for i := range offers {
				offers[i].sentPerSecond = loads[step][i]
			}
			for i := range feeds {
				f := &feeds[i]
				load[f.pick(offers, f.received, time.Duration(step)*feedStep, random.IntN(moveChances) == 0).id-1] += f.perSecond
				f.received += f.perSecond / int64(time.Second/feedStep)
			}
			loads = append(loads, load)
		}
		last := loads[len(loads)-1]
		if last != loads[len(loads)-40] {
			t.Errorf("seed %d: the feeds still move", seed)
		}
		for i, load := range last {
			if load > others[i] && load-load/8 > slices.Min(last[:])+largest+followerHandicap {
				t.Errorf("seed %d: the machines send %v, of which %v is not feeds", seed, last, others)
			}
		}
	}
}

func TestAFeedThatLosesGroundMovesToTheOtherFollower(t *testing.T) {
	for name, c := range map[string]struct {
		unsent []int64
		flood  bool
		want   uint64
	}{
		"it keeps up":          {[]int64{0, 0, 0}, false, 2},
		"it is late once":      {[]int64{0, 500, 0, 500}, false, 2},
		"it catches up":        {[]int64{900, 600, 300}, false, 2},
		"it loses ground":      {[]int64{300, 600}, false, 3},
		"and loses more there": {[]int64{300, 600, 700, 800}, false, 2},
		"it is a flood's":      {[]int64{300, 600}, true, 2},
	} {
		offers, f, now := threeOffers(), new(feeder), time.Duration(0)
		offers[0].leadsFlood, offers[0].sentPerSecond, offers[2].sentPerSecond = c.flood, 80e6, 119e6
		for _, unsent := range c.unsent {
			now += feedStep
			f.judge(f.pick(offers, 0, now, true), shardapi.Reply{Revision: 1000, Body: codec.AppendInt(codec.AppendInt(nil, 1000-unsent), 0)}, 0, now)
		}
		if got := f.pick(offers, 0, now, true).id; got != c.want {
			t.Errorf("%s: it picks replica %d, not %d", name, got, c.want)
		}
	}
}

func TestAFeedKeepsOffALeaderWhoseLinkHoldsTheFollowersBack(t *testing.T) {
	offers, f, now := threeOffers(), new(feeder), time.Duration(0)
	offers[0].linkTaken = true
	for i, want := range []uint64{2, 3, 2, 3} {
		now += feedStep
		got := f.pick(offers, 0, now, false)
		if got.id != want {
			t.Fatalf("at step %d it picks replica %d", i, got.id)
		}
		f.judge(got, shardapi.Reply{Code: shardapi.Resend}, 0, now)
	}
	if got := f.pick([]offer{offers[0], offers[2]}, 0, now, false).id; got != 1 {
		t.Errorf("with no other follower it picks replica %d", got)
	}
}

func TestALateFeedStaysWithAFollowerThatIsAheadOfIt(t *testing.T) {
	for through, want := range map[int64]uint64{500: 2, 1000: 3} {
		offers, f := threeOffers(), new(feeder)
		offers[0].leadsFlood = true
		f.judge(f.pick(offers, 0, 0, false), shardapi.Reply{Revision: 1000, Body: shardapi.Changes{Through: through}.Append(nil)}, 1100, 0)
		if got := f.pick(offers, 0, feedStep, false).id; got != want {
			t.Errorf("after a page through %d it picks replica %d", through, got)
		}
	}
}

func TestAFloodsFeedLeavesALinkThatOtherShardsFill(t *testing.T) {
	for others, want := range map[int64]uint64{20e6: 3, 110e6: 1} {
		offers, f := threeOffers(), new(feeder)
		offers[0].leadsFlood, offers[0].awaitsFlood, offers[1].linkTaken = true, true, true
		offers[0].sentPerSecond, offers[1].sentPerSecond, offers[2].sentPerSecond = 80e6, 100e6, others+8e6
		var got *replica
		for step := range 8 {
			got = f.pick(offers, int64(step)*2e6, time.Duration(step)*feedStep, true)
		}
		if got.id != want {
			t.Errorf("beside %d bytes a second on the free follower's link, it picks replica %d", others, got.id)
		}
	}
}
