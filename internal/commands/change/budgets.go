package change

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/share"
)

// sizes takes a machine that has not said its size to be like the first that has, or else like this one.
func (s *session) sizes() (share.Sizes, error) {
	sizes, err := share.LikeThisMachine()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.supervisors))) {
		if size := s.supervisors[name].Size; size != (share.Size{}) {
			sizes[name], sizes[""] = size, size
		}
	}
	return sizes, err
}

// reviewBudgets says which budgets a change would alter. It objects to those that do
// not fit a machine, and to any that shrinks until its shard would refuse writes.
func (s *session) reviewBudgets(ctx context.Context, target *topology.Cluster) error {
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
		if after >= before || len(shard.Stripes) > 0 {
			continue
		}
		if used := s.usedBytes(ctx, shard); refuses(shard, after, used) {
			objections = append(objections, fmt.Errorf("%s holds %s, and with a budget of %s it would refuse writes",
				shard.Name, humanize.IBytes(uint64(used)), humanize.IBytes(uint64(after))))
		}
	}
	return errors.Join(objections...)
}

// reviewStripes says which shards get other stripes, and objects if those would refuse writes from the start.
func (s *session) reviewStripes(ctx context.Context, target *topology.Cluster) error {
	sizes, err := s.sizes()
	for _, shard := range target.Restriping() {
		old := s.cluster.Shard(shard.Name)
		if err != nil || old.Spares != nil {
			continue
		}
		s.say("%s will go from `stripes: %d` to `stripes: %d`, and hold its keys twice meanwhile", shard.Name, len(old.KeyGroups()), len(shard.Spares))
		if old.Stripes == nil {
			s.say("a transaction on %s must then name one key and no range, as kube-apiserver's do", shard.Name)
		}
		used := s.usedBytes(ctx, old.KeyGroups()[0]) * int64(len(old.KeyGroups())) / int64(len(shard.Spares))
		for _, stripe := range shard.Spares {
			if budget := sizes.Budget(target, stripe); err == nil && refuses(stripe, budget, used) {
				err = fmt.Errorf("%s would hold %s, and with a budget of %s it would refuse writes", stripe.Name, humanize.IBytes(uint64(used)), humanize.IBytes(uint64(budget)))
			}
		}
	}
	return err
}

// checkRoom objects to a new shard that its copy all but fills.
func (s *session) checkRoom(ctx context.Context, shard *topology.Shard) error {
	sizes, err := s.sizes()
	if err != nil {
		return err
	}
	if used, budget := s.usedBytes(ctx, shard), sizes.Budget(s.cluster, shard); refuses(shard, budget, used) {
		return fmt.Errorf("%s would hold %s with a budget of %s: first give it a larger `budget` in a copy of cluster.yaml from a machine's directory, and run `keyspace apply`, or restart `keyspace up`, with that",
			shard.Name, humanize.IBytes(uint64(used)), humanize.IBytes(uint64(budget)))
	}
	return nil
}

func refuses(shard *topology.Shard, budget, used int64) bool {
	return quota.NewBudget(budget, shard.Class.Policy().Floods).InReserve(used)
}

func (s *session) usedBytes(ctx context.Context, shard *topology.Shard) (used int64) {
	for _, r := range s.client.DescribeShard(ctx, shard).Replicas {
		used = max(used, r.UsedBytes)
	}
	return used
}
