package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// tryInstalled restarts a few processes that the cluster can best do without, until it has seen the installed
// program open a replica's log, and run on each machine whose processes are too old to check it themselves.
// The census then has their new build.
func (s *session) tryInstalled(ctx context.Context, c census) error {
	replicas := c.where(func(p *process) bool { return p.Shard != nil })
	if !slices.ContainsFunc(replicas, c.isUpgraded) {
		if err := s.try(ctx, c, s.leastMissed(ctx, c, replicas)); err != nil {
			return err
		}
	}
	if err := s.awaitOpenLog(ctx, c.where(func(p *process) bool { return p.Shard != nil && c.isUpgraded(p) })); err != nil {
		return err
	}
	for _, m := range s.cluster.Machines {
		here := c.where(func(p *process) bool { return p.Machine == m })
		if len(here) == 0 || slices.ContainsFunc(here, func(p *process) bool { return p.report.Build.Protocol > 0 }) {
			continue
		}
		// A trial that stopped the renewals would do the harm that it is to prevent.
		if p := s.leastMissed(ctx, c, here); p.Class != topology.Critical || s.isSpare(ctx, c, p) {
			if err := s.try(ctx, c, p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c census) where(ok func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return !ok(p) })
}

func (c census) isUpgraded(p *process) bool { return p.report.Build.Protocol == c.installed.Protocol }

// leastMissed prefers a replica that its shard can spare, and then the least important process.
func (s *session) leastMissed(ctx context.Context, c census, among []*process) *process {
	among = slices.SortedStableFunc(slices.Values(among), func(a, b *process) int { return byImportance(b.Class, a.Class) })
	for _, p := range among {
		var status replica.Status
		if p.Shard != nil && s.ask(ctx, p.AdminAddress, "/status", &status) == nil && status.Role == replica.RoleFollower && s.isSpare(ctx, c, p) {
			return p
		}
	}
	return among[0]
}

// isSpare reports whether a process's shard or lane goes on without it, and without those that were tried before.
func (s *session) isSpare(ctx context.Context, c census, p *process) bool {
	others := c.where(func(other *process) bool { return other != p && other.Shard == p.Shard && !c.isUpgraded(other) })
	if p.Shard == nil {
		return slices.ContainsFunc(others, func(other *process) bool { return s.cluster.Router(other.ID).Lane == s.cluster.Router(p.ID).Lane })
	}
	shard := s.client.DescribeShard(ctx, p.Shard)
	for i, r := range shard.Replicas {
		if r.Protocol == c.installed.Protocol {
			shard.Replicas[i].Role = adminapi.RoleDown // to the others
		}
	}
	return len(others) > 0 && checkSpare(shard, p.ID) == nil
}

func (s *session) try(ctx context.Context, c census, p *process) error {
	if err := s.restart(ctx, p.ID, p.Machine, p.AdminAddress, "/status"); err != nil {
		return err
	}
	p.report.Build = c.installed
	return s.checkRuns(ctx, p, c.installed)
}

// awaitOpenLog waits for any of these replicas to have read its log.
func (s *session) awaitOpenLog(ctx context.Context, replicas []*process) error {
	return s.await(ctx, logTimeout, func() (err error) {
		for _, p := range replicas {
			var status replica.Status
			if err = s.ask(ctx, p.AdminAddress, "/status", &status); err == nil && !status.LogClosed {
				return nil
			}
			err = fmt.Errorf("%s does not work with the new program: %w", p.ID, cmp.Or(err, errors.New(status.Waiting)))
		}
		return err
	})
}
