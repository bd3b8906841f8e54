package shardclient

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestFollowersAreCalledWhenADozingLeaderDoesNotWake(t *testing.T) {
	for _, wakes := range []bool{true, false} {
		c, members, now := &Client{focus: focus{wanted: true}, ticking: true, started: time.Now()}, []*topology.Replica{{}, {}, {}}, time.Minute
		for i, m := range members {
			r := &replica{id: uint64(i + 1), member: m}
			r.contact.hear(new(link.Conn), shardapi.Beacon{Dozing: true, Serving: i == 0}, now)
			r.contact.attendance.trips[0] = time.Millisecond
			c.replicas = append(c.replicas, r)
		}
		leader := c.replicas[0]
		c.routes.Store(&routes{leader: leader, news: shardapi.Beacon{Healthy: true, Dozing: true}})
		c.focus.on = leader

		c.noteCallLocked(now)
		if wakes {
			leader.contact.hear(leader.contact.conn, shardapi.Beacon{Serving: true}, now+time.Millisecond)
		}
		now += wakesWithin + wideTick
		c.refocusLocked(members, now)
		call, unreached := c.lookout.look(c.replicas, false, now)
		if dials := c.focus.on == nil; dials == wakes || call.Has(2) == wakes || call.Has(3) == wakes || unreached != 0 {
			t.Errorf("with a leader that wakes: %v, it dials the followers: %v, calls %b and complains of %b", wakes, dials, call, unreached)
		}
	}
}
