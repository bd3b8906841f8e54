package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/wire/version"
)

// loneProtocol is the last whose builds speak no other. This file and trial.go take a running cluster of it to a cluster version.
const loneProtocol = version.First - 1

func (c census) checkMajorities(cluster *topology.Cluster) error {
	up := map[*topology.Shard]int{}
	for _, p := range c.processes {
		up[p.Shard]++
	}
	for _, shard := range cluster.Shards {
		if up[shard] <= len(shard.Replicas)/2 {
			return fmt.Errorf("nothing was stopped, since only %d of the %d replicas of %s can be restarted: start the others' machines", up[shard], len(shard.Replicas), shard.Name)
		}
	}
	return nil
}

// restartTogether takes every process to the installed program's protocol.
func (s *session) restartTogether(ctx context.Context) error {
	var c census
	var behind []*process
	var refusal error
	// An interrupted run may have left processes that are just starting.
	err := s.await(ctx, safeTimeout, func() error {
		behind = nil
		if c, refusal = s.takeCensus(ctx); refusal == nil {
			behind, refusal = c.behind()
		}
		if len(behind) == 0 { // also after a refusal, which no wait would change
			return nil
		}
		return c.checkMajorities(s.cluster)
	})
	switch err = cmp.Or(refusal, err); {
	case err != nil:
		return err
	case len(behind) == 0 && c.installed.Protocol < build.This().Protocol:
		return fmt.Errorf("this command is %s, but the machines have %s: install it on every machine", build.This().Name(), c.installed.Name())
	case len(behind) == 0:
		return nil
	}
	if err := s.tryInstalled(ctx, c); err != nil {
		return fmt.Errorf("the upgrade has not begun: %w", err)
	}
	behind, _ = c.behind() // less those that were tried
	// From here on an interruption would only leave the cluster down for longer.
	began := time.Now()
	if err := s.restartByMachine(context.WithoutCancel(ctx), behind); err != nil {
		return fmt.Errorf("run the command again for the rest: %w", err)
	}
	return s.awaitUpgraded(ctx, behind, c.installed, began)
}

// turnOf orders the processes of one class. Routers go before replicas, which can then still answer the calls in
// progress. A busy router takes over a second to stop, so those that are mainly for other classes go before the class's own.
func (s *session) turnOf(p *process) int {
	switch r := s.cluster.Router(p.ID); {
	case r == nil:
		return 2
	case r.Class == p.Class:
		return 1
	}
	return 0
}

func (s *session) checkRuns(ctx context.Context, p *process, want build.Info) error {
	report, err := s.client.Report(ctx, p.ID, p.AdminAddress)
	if err == nil && report.Build.Protocol != want.Protocol {
		return fmt.Errorf("%s has come back as %s: use the program that is installed on %s for this command", p.ID, report.Build.Name(), p.Machine.Name)
	}
	return err
}

// restartByMachine returns when the old processes have been ended. Each machine goes from
// critical to bulk at its own pace, so one that hangs holds up no other.
func (s *session) restartByMachine(ctx context.Context, processes []*process) error {
	processes = slices.SortedStableFunc(slices.Values(processes), func(a, b *process) int {
		return cmp.Or(byImportance(a.Class, b.Class), cmp.Compare(s.turnOf(a), s.turnOf(b)))
	})
	errs := make([]error, len(s.cluster.Machines))
	var restarting sync.WaitGroup
	for i, m := range s.cluster.Machines {
		restarting.Go(func() {
			errs[i] = s.restartOn(ctx, m, slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return p.Machine != m }))
		})
	}
	restarting.Wait()
	return errors.Join(errs...)
}

// restartOn restarts some processes of a machine in turn. It kills a replica where it can: one that stopped
// cleanly would seal its log with the peers that have yet to restart, and be held up by one that hangs.
func (s *session) restartOn(ctx context.Context, m *topology.Machine, processes []*process) error {
	var killed []*process
	for _, p := range processes {
		seals := p.Shard != nil && len(p.Shard.Replicas) > 1
		if seals && s.tell(ctx, s.supervisor(m.Name), "/kill?id="+url.QueryEscape(p.ID), nil) == nil {
			s.say("restarting %s on %s", p.ID, m.Name)
			killed = append(killed, p)
		} else if err := s.tellToRestart(ctx, p.ID, m); err != nil {
			return err
		}
	}
	due := time.Now().Add(askTimeout)
	for _, p := range killed { // a supervisor with --no-restart must be told
		if s.await(ctx, time.Until(due), func() error { return s.checkRuns(ctx, p, s.installed[m.Name]) }) != nil {
			if err := s.tellToRestart(ctx, p.ID, m); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *session) awaitUpgraded(ctx context.Context, restarted []*process, want build.Info, began time.Time) error {
	for _, p := range restarted {
		if err := s.await(ctx, safeTimeout, func() error { return s.checkRuns(ctx, p, want) }); err != nil {
			return fmt.Errorf("see logs/%s.stderr on %s: %w", p.ID, p.Machine.Name, err)
		}
	}
	for _, shard := range slices.SortedStableFunc(slices.Values(s.cluster.Shards), func(a, b *topology.Shard) int { return byImportance(a.Class, b.Class) }) {
		err := s.await(ctx, recoveryTimeout, func() error {
			status := s.client.DescribeShard(ctx, shard)
			if status.Committing {
				return nil
			}
			if i := slices.IndexFunc(status.Replicas, func(r adminapi.ReplicaStatus) bool { return !r.Voting() }); i >= 0 {
				return fmt.Errorf("%s is %s: %s", status.Replicas[i].ID, status.Replicas[i].Role, status.Replicas[i].Problem)
			}
			return fmt.Errorf("%s has no leader", shard.Name)
		})
		if err != nil {
			return err
		}
	}
	s.say("every shard commits again, after %v", time.Since(began).Round(10*time.Millisecond))
	return nil
}
