package proposer

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestARouterThatDiesAfterOthersStalledDelaysGetsNoLonger(t *testing.T) {
	const promised, longest = 100 * time.Millisecond, 3200 * time.Millisecond
	node, p, now := newLoneLeader(t).node, New(topology.Bulk.Policy()), time.Minute
	p.Order(Ordering{State: func() (uint64, int64) { return 0, 1 }, TickIn: func(time.Duration) {}}, 0)
	p.SetRole(node.Term(), true, now)
	readBesideASilentRouter := func() error {
		p.Released(node, &Router{Conn: deafConn{}}, shardapi.Release{Keeps: true}, now)
		p.ReadAfterWrites(node, 1, now, func(bool) {})
		began := now
		for ; len(p.permits.reads) > 0; p.Tick(node, now) {
			if now += time.Millisecond; now-began > longest {
				t.Fatal("the read still waits")
			}
		}
		if took := now - began; took > promised {
			return fmt.Errorf("the read waited for %v", took)
		}
		return nil
	}
	if err := readBesideASilentRouter(); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "gets wait longer for a router that dies just after another stalled", readBesideASilentRouter())
}
