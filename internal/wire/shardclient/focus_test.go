package shardclient

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAClientKeepsToTheLeaderOnlyWhileAllIsWell(t *testing.T) {
	c, members, now := &Client{focus: focus{wanted: true}}, []*topology.Replica{{}, {}, {}}, time.Duration(0)
	for _, m := range members {
		c.replicas = append(c.replicas, &replica{member: m})
	}
	all, leader := c.replicas, c.replicas[0]
	focusesWithin := func(d time.Duration, healthy bool, heard ...*replica) bool {
		c.routes.Store(&routes{leader: leader, news: shardapi.Beacon{Healthy: healthy}})
		for end := now + d; now <= end; now += idleTick {
			for _, r := range heard {
				r.contact.hear(new(link.Conn), shardapi.Beacon{}, now)
			}
			c.refocusLocked(members, now)
		}
		return c.focus.on == leader
	}
	if focusesWithin(time.Minute, true, all[:2]...) {
		t.Error("it hung up, though the replicas must hear that one is out of reach")
	}
	for trouble, focuses := range map[string]func() bool{
		"is silent":       func() bool { return focusesWithin(focusedSilence, true, all[1:]...) },
		"does not commit": func() bool { return focusesWithin(0, false, all...) },
	} {
		if !focusesWithin(refocusAfter, true, all...) {
			t.Fatal("it did not hang up on the followers")
		}
		if focuses() || focusesWithin(refocusAfter/2, true, all...) {
			t.Errorf("it kept to a leader that %s, or went back to it at once", trouble)
		}
	}
}

func TestAHelperIsOneFollowerInTheLeadersTerm(t *testing.T) {
	inTerm := func(term uint64) *replica { return &replica{contact: contact{beacon: shardapi.Beacon{Term: term}}} }
	f, leader, stale, a, b := focus{helped: true, seat: 1}, inTerm(2), inTerm(1), inTerm(2), inTerm(2)
	helps := func(want *replica, followers ...*replica) {
		t.Helper()
		if got := f.chooseHelper(&routes{leader: leader, followers: followers}, 0); f.helper != want || (len(got) == 1) != (want != nil) {
			t.Errorf("of %d followers it chose the wrong one, or %d", len(followers), len(got))
		}
	}
	helps(nil, stale)
	helps(b, stale, a, b)
	helps(a, a)
	helps(b, a, b) // or all routers would stay with the one that was ready first
	f.on = leader
	helps(a, a)
	helps(a, a, b)
}
