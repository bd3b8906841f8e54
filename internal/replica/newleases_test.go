package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestStripesThatAreBehindCostOnlyAFloodItsGrants(t *testing.T) {
	var ration leaseRation
	for _, step := range []struct {
		flow                int64
		queued, asked, want int
		now                 time.Duration
	}{
		{1, mostQueuedDirectives, 1000, 1000, 0},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, 0},
		{2, mostQueuedDirectives + 1, 3, 3, 0},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, time.Second},
	} {
		grant, granted := shardapi.Command{Op: shardapi.OpLeaseGrant, Body: etcdwire.AppendInt(nil, 3, step.flow)}, 0
		for range step.asked {
			if !ration.refuses(&grant, func() int { return step.queued }, func() time.Duration { return step.now }) {
				granted++
			}
		}
		if granted != step.want {
			t.Errorf("%+v: %d were granted", step, granted)
		}
	}
}
