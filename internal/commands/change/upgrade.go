package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/replica"
)

// A process is a replica or a router, and what it has said of itself.
type process struct {
	topology.Process // but a router has the Class of the most important shard that it serves
	report           adminapi.ProcessReport
}

// A census is the processes that answer, on machines whose supervisors do.
type census struct {
	processes []*process
	installed build.Info // the program that a process would start from
}

// takeCensus fails unless every machine has a program that runs, and all those speak one protocol.
func (s *session) takeCensus(ctx context.Context) (c census, err error) {
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	all := slices.DeleteFunc(processesOf(s.cluster), func(p *process) bool { return s.running[p.Machine.Name] == nil })
	for _, p := range all {
		asking.Go(func() error {
			p.report, _ = s.client.Report(ctx, p.ID, p.AdminAddress) // one that is down will start from what is installed
			return nil
		})
	}
	_ = asking.Wait()
	c.processes = slices.DeleteFunc(all, func(p *process) bool { return p.report.ID != p.ID })

	installed := map[string]build.Info{}
	for _, p := range c.processes {
		switch name, r := p.Machine.Name, p.report; {
		case r.BadProgram != "":
			return c, fmt.Errorf("nothing was stopped, since on %s %s", name, r.BadProgram)
		case r.Build.Protocol > 0:
			installed[name] = r.Installed
		case r.OldProgram: // it is too old to look, so this program is taken to be the one
			installed[name] = cmp.Or(installed[name], build.This())
		default:
			installed[name] = cmp.Or(installed[name], r.Build)
		}
	}
	names := slices.Sorted(maps.Keys(installed))
	for _, name := range names {
		if c.installed = installed[names[0]]; installed[name].Protocol != c.installed.Protocol {
			return c, fmt.Errorf("nothing was stopped, since %s has %s installed and %s has %s, and those cannot talk to each other: install the same program on every machine",
				names[0], c.installed.Name(), name, installed[name].Name())
		}
	}
	s.installed = c.installed
	return c, nil
}

func processesOf(c *topology.Cluster) (all []*process) {
	for _, p := range c.Processes() {
		if r := c.Router(p.ID); r != nil {
			p.Class = topology.Bulk
			for _, shard := range c.Shards {
				if byImportance(shard.Class, p.Class) < 0 && slices.ContainsFunc(r.Ports, func(port topology.Port) bool { return port.Serves(shard) }) {
					p.Class = shard.Class
				}
			}
		}
		all = append(all, &process{Process: p})
	}
	return all
}

// behind returns the processes that could not talk to one which was started now.
func (c census) behind() ([]*process, error) {
	behind := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.report.Build.Protocol == c.installed.Protocol })
	if i := slices.IndexFunc(behind, func(p *process) bool { return p.report.Build.Protocol > c.installed.Protocol }); i >= 0 {
		return nil, fmt.Errorf("nothing was stopped, since %s runs %s, and %s is installed, which may not read its data: put the newer program back",
			behind[i].ID, behind[i].report.Build.Name(), c.installed.Name())
	}
	return behind, nil
}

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

// checkOneProtocol passes if processes can be started and restarted one at a time.
func (s *session) checkOneProtocol(ctx context.Context) error {
	c, err := s.takeCensus(ctx)
	if err != nil {
		return err
	}
	behind, err := c.behind()
	if len(behind) > 0 {
		return fmt.Errorf("nothing was stopped, since %d processes run %s, which cannot talk to the installed %s.\n"+
			"`keyspace restart --together` restarts them at once. Critical shards go first and are back in seconds; the others wait until they have read their data",
			len(behind), behind[0].report.Build.Name(), c.installed.Name())
	}
	return err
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
	if err = cmp.Or(refusal, err); err != nil || len(behind) == 0 {
		return err
	}
	if len(behind) == len(c.processes) {
		if behind, err = s.tryOnOne(ctx, behind, c.installed); err != nil {
			return err
		}
	}
	// From here on an interruption would only leave the cluster down for longer.
	began, steady := time.Now(), context.WithoutCancel(ctx)
	var failures error
	for _, class := range []topology.Class{topology.Critical, topology.Normal, topology.Bulk} {
		for turn := range turns {
			failures = errors.Join(failures, s.restartAtOnce(steady, slices.DeleteFunc(slices.Clone(behind), func(p *process) bool {
				return p.Class != class || s.turnOf(p) != turn
			})))
		}
	}
	if failures != nil {
		return fmt.Errorf("run the command again for the rest: %w", failures)
	}
	return s.awaitUpgraded(ctx, behind, c.installed, began)
}

const turns = 3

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

// tryOnOne restarts a follower that its shard can spare, to see that the new program reads the data. It returns the other processes.
func (s *session) tryOnOne(ctx context.Context, all []*process, want build.Info) ([]*process, error) {
	for _, p := range slices.SortedStableFunc(slices.Values(all), func(a, b *process) int { return byImportance(b.Class, a.Class) }) {
		if p.Shard == nil || len(p.Shard.Replicas) == 1 {
			continue
		}
		shard := s.client.DescribeShard(ctx, p.Shard)
		own := func(r adminapi.ReplicaStatus) bool { return r.ID == p.ID && r.Role == replica.RoleFollower }
		if !slices.ContainsFunc(shard.Replicas, own) || checkSpare(shard, p.ID, p.report.Peers) != nil {
			continue
		}
		if err := s.restart(ctx, p.ID, p.Machine, p.AdminAddress, "/status"); err != nil {
			return nil, err
		}
		err := s.await(ctx, logTimeout, func() error {
			var status replica.Status
			if err := s.ask(ctx, p.AdminAddress, "/status", &status); err != nil || status.LogClosed {
				return cmp.Or(err, errors.New(status.Waiting))
			}
			return s.checkRuns(ctx, p, want)
		})
		if err != nil {
			return nil, fmt.Errorf("%s does not work with the new program, and nothing else was touched: %w", p.ID, err)
		}
		return slices.DeleteFunc(all, func(other *process) bool { return other == p }), nil
	}
	return all, nil
}

func (s *session) checkRuns(ctx context.Context, p *process, want build.Info) error {
	report, err := s.client.Report(ctx, p.ID, p.AdminAddress)
	if err == nil && report.Build.Protocol != want.Protocol {
		return fmt.Errorf("%s has come back as %s: use the program that is installed on %s for this command", p.ID, report.Build.Name(), p.Machine.Name)
	}
	return err
}

// restartAtOnce returns when the old processes have ended.
func (s *session) restartAtOnce(ctx context.Context, processes []*process) error {
	errs := make([]error, len(processes))
	var telling sync.WaitGroup
	for i, p := range processes {
		s.say("restarting %s on %s", p.ID, p.Machine.Name)
		telling.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, queuedTimeout)
			defer cancel()
			errs[i] = s.client.Post(ctx, s.supervisor(p.Machine.Name), "/restart?id="+url.QueryEscape(p.ID), nil, nil)
		})
	}
	telling.Wait()
	return errors.Join(errs...)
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
