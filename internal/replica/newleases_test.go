package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A rationStep is some grants of one flow at one time.
type rationStep struct {
	flow                int64
	queued, asked, want int
	now                 time.Duration
}

func (step rationStep) take(t *testing.T, ration *leaseRation) {
	t.Helper()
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

func TestStripesThatAreBehindCostOnlyAFloodItsGrants(t *testing.T) {
	ration := leaseRation{burst: leaseBurst}
	for _, step := range []rationStep{
		{1, mostQueuedDirectives, 1000, 1000, 0},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, 0},
		{2, mostQueuedDirectives + 1, 3, 3, 0},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, time.Second},
	} {
		step.take(t, &ration)
	}
}

func TestABurstOfGrantsIsNotRationedUntilItIsSpent(t *testing.T) {
	var ration leaseRation
	for _, step := range []rationStep{
		{1, mostQueuedDirectives + 1, 11_000, 11_000, 0},
		{1, leaseBurst + 1, 1000, fewLeases, time.Second},
		{1, mostQueuedDirectives + 1, leaseBurst, leaseBurst - 11_000 + fewLeases, 2 * time.Second},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, time.Second + calmForBurst},
		{1, mostQueuedDirectives + 1, 1000, fewLeases, 2 * calmForBurst},
		{1, mostQueuedDirectives + 1, leaseBurst, leaseBurst, 3 * calmForBurst},
	} {
		step.take(t, &ration)
	}
}
