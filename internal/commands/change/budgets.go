package change

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/share"
)

// sizes takes a machine that has not said its size to be like the first that has, or else like this one.
func (s *session) sizes() (share.Sizes, error) {
	sizes, err := share.LikeThisMachine()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.running))) {
		if size := s.supervisors[name].Size; size != (share.Size{}) {
			sizes[name], sizes[""] = size, size
		}
	}
	return sizes, err
}

// reviewBudgets says which budgets a change would alter. It objects to those that do
// not fit a machine, and to any that shrinks below what its shard holds, apart from shedding's.
func (s *session) reviewBudgets(ctx context.Context, target *topology.Cluster, shedding *topology.Shard) error {
	sizes, err := s.sizes()
	if err != nil {
		return err
	}
	var objections []error
	for _, m := range target.Machines {
		if err := sizes.CheckFit(target, m); err != nil {
			objections = append(objections, err)
			break
		}
	}
	var before, after int64
	for _, shard := range s.cluster.Shards {
		before, after = sizes.Budget(s.cluster, shard), sizes.Budget(target, target.Shard(shard.Name))
		if now, then := humanize.IBytes(uint64(before)), humanize.IBytes(uint64(after)); now != then && shard.Whole == nil {
			s.say("the budget of %s goes from %s to %s", shard.Name, now, then)
		}
		if after >= before || shard == shedding || len(shard.Stripes) > 0 {
			continue
		}
		for _, r := range s.client.DescribeShard(ctx, shard).Replicas {
			if r.UsedBytes >= after {
				objections = append(objections, fmt.Errorf("%s holds %s, and with a budget of %s it would refuse writes",
					shard.Name, humanize.IBytes(uint64(r.UsedBytes)), humanize.IBytes(uint64(after))))
				break
			}
		}
	}
	return errors.Join(objections...)
}
