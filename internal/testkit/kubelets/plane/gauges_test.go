package plane

import (
	"maps"
	"testing"
)

func TestRequestsAreCountedAcrossARestart(t *testing.T) {
	var totals, last map[string]int64
	for _, page := range []string{
		`keyspace_gateway_requests_total{kind="lease",outcome="direct"} 1e+03` + "\n" + `keyspace_gateway_requests_total{kind="lease",outcome="forwarded"} 2`,
		`keyspace_gateway_requests_total{kind="lease",outcome="direct"} 1100` + "\n" + `keyspace_gateway_requests_total{kind="lease",outcome="forwarded"} 2`,
		`keyspace_gateway_requests_total{kind="lease",outcome="direct"} 10` + "\n" + `keyspace_gateway_requests_total{kind="lease",outcome="forwarded"} 30`,
	} {
		now := parseReading([]byte(page)).Requests
		totals, last = addGrowth(totals, last, now), now
	}
	if want := map[string]int64{"lease direct": 1110, "lease forwarded": 32}; !maps.Equal(totals, want) {
		t.Errorf("the totals are %v, not %v", totals, want)
	}
}
