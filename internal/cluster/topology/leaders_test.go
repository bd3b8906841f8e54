package topology

import (
	"fmt"
	"testing"
)

func TestBulkLeadersKeepAwayFromCriticalReplicasWhereThereIsRoom(t *testing.T) {
	const layout = `shards: [{name: leases, replicas: 3}, {name: events, stripes: %d}]
placement: {leases-1: m0, leases-2: m1, leases-3: m2, default-1: m0,
  events-s0-1: m0, events-s0-2: m4, events-s0-3: m5, events-s1-1: m0, events-s1-2: m1, events-s1-3: m2}`
	for _, test := range []struct {
		machines      int
		replica, want string
	}{
		{12, "events-s0-1", "[events-s0-2 events-s0-3] true"},
		{12, "events-s0-2", "[] false"},
		{12, "events-s0-3", "[events-s0-2] false"},
		{12, "events-s1-1", "[] false"}, // all three are beside one
		{12, "events-s1-3", "[events-s1-1] false"},
		{12, "default-1", "[] false"},
		{12, "leases-2", "[leases-1] false"},
		{6, "events-s0-1", "[] false"},
		{6, "events-s0-2", "[events-s0-1] false"},
	} {
		c := mustParse(t, machines(test.machines, 3)+fmt.Sprintf(layout, test.machines))
		better, inTheWay := c.BetterLeaders(c.Replica(test.replica))
		var ids []string
		for _, r := range better {
			ids = append(ids, r.ID)
		}
		if got := fmt.Sprint(ids, inTheWay); got != test.want {
			t.Errorf("%s on %d machines: got %s, want %s", test.replica, test.machines, got, test.want)
		}
	}
}
