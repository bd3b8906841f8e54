package shardclient

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A follower on a slow machine answers every read, but with old changes.
func TestAStripesFeedLeavesAFollowerThatIsAlwaysLate(t *testing.T) {
	cluster, err := topology.Parse([]byte("id: test\nshards: [default]"))
	if err != nil {
		t.Fatal(err)
	}
	members := cluster.Default().Replicas
	c := &Client{options: Options{Shard: cluster.Default()}, focus: focus{wanted: true, helped: true}, writer: session.NewWriter(session.Options{}, 0)}
	c.routes.Store(&routes{replaced: make(chan struct{})})
	for _, m := range members {
		c.replicas = append(c.replicas, &replica{member: m})
	}
	var slow *replica
	for now := time.Duration(0); now < time.Minute; now += idleTick {
		for i, r := range c.replicas {
			r.contact.hear(new(link.Conn), shardapi.Beacon{History: 7, Term: 1, Serving: i == 0, Readable: true, Healthy: true}, now)
		}
		c.chooseRoutesLocked(now)
		c.refocusLocked(members, now)
		if slow == nil {
			slow = c.focus.helper
		}
		if slow == c.focus.helper {
			c.feeder.judge(slow, shardapi.Reply{Revision: 1}, 1000, now)
		}
	}
	if slow == nil || c.feeder.lapses[slow].rank == sound {
		t.Fatal("no follower was found to be late")
	}
	var kept error
	if c.focus.helper == slow {
		kept = errors.New("after a minute it is still the only follower that the feed may use")
	}
	knownbug.Shows(t, "routers go on taking a stripe's changes from a follower on a slow machine", kept)
}
