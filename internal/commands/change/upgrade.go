package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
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

// askProcesses returns the processes that answer, on machines whose supervisors do.
func (s *session) askProcesses(ctx context.Context) []*process {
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
	return slices.DeleteFunc(all, func(p *process) bool { return p.report.ID != p.ID })
}

// tooSlow ends what a process of any release says of a program that did not tell its version in time, as on a busy machine.
const tooSlow = "signal: killed"

// takeCensus fails unless every machine has a program that runs, and all those speak one protocol.
func (s *session) takeCensus(ctx context.Context) (c census, err error) {
	err = s.await(ctx, safeTimeout, func() error {
		c.processes = s.askProcesses(ctx)
		for _, p := range c.processes {
			if strings.HasSuffix(p.report.BadProgram, tooSlow) {
				return errBadProgram(p)
			}
		}
		return nil
	})
	if err != nil {
		return c, err
	}
	installed := map[string]build.Info{}
	for _, p := range c.processes {
		switch name, r := p.Machine.Name, p.report; {
		case r.BadProgram != "":
			return c, errBadProgram(p)
		case r.Build.Protocol > 0:
			installed[name] = r.Installed
		case r.OldProgram: // it is too old to look, so this program is taken to be the one until it has been tried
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

func errBadProgram(p *process) error {
	return fmt.Errorf("nothing was stopped, since on %s %s", p.Machine.Name, p.report.BadProgram)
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
	if err := s.restartByMachine(context.WithoutCancel(ctx), c, behind); err != nil {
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
func (s *session) restartByMachine(ctx context.Context, c census, processes []*process) error {
	processes = slices.SortedStableFunc(slices.Values(processes), func(a, b *process) int {
		return cmp.Or(byImportance(a.Class, b.Class), cmp.Compare(s.turnOf(a), s.turnOf(b)))
	})
	errs := make([]error, len(s.cluster.Machines))
	var restarting sync.WaitGroup
	for i, m := range s.cluster.Machines {
		restarting.Go(func() {
			errs[i] = s.restartOn(ctx, c, m, slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return p.Machine != m }))
		})
	}
	restarting.Wait()
	return errors.Join(errs...)
}

// firstToKill is the first protocol whose supervisors all kill a replica on request.
const firstToKill = 8

// restartOn restarts some processes of a machine in turn. It kills a replica where it can: one that stopped
// cleanly would seal its log with the peers that have yet to restart, and be held up by one that hangs.
func (s *session) restartOn(ctx context.Context, c census, m *topology.Machine, processes []*process) error {
	var killers []string
	if s.supervisors[m.Name].Build.Protocol >= firstToKill {
		killers = append(killers, m.AdminAddress)
	}
	for _, p := range c.where(func(p *process) bool { return p.Machine == m && c.isUpgraded(p) }) {
		killers = append(killers, p.AdminAddress)
	}
	if i := slices.IndexFunc(processes, func(p *process) bool { return p.Shard == nil }); i > 0 && len(killers) == 0 {
		processes = slices.Concat(processes[i:i+1], processes[:i], processes[i+1:]) // a router of any class will do
	}
	var killed []*process
	for _, p := range processes {
		seals := p.Shard != nil && len(p.Shard.Replicas) > 1 && p.report.Build.Protocol > 0
		if seals && len(killers) > 0 && s.kill(ctx, p, killers) == nil {
			s.say("restarting %s on %s", p.ID, m.Name)
			killed = append(killed, p)
		} else if err := s.tellToRestart(ctx, p.ID, m); err != nil {
			return err
		}
		killers = append(killers, p.AdminAddress)
	}
	due := time.Now().Add(askTimeout)
	for _, p := range killed { // a supervisor with --no-restart must be told
		if s.await(ctx, time.Until(due), func() error { return s.checkRuns(ctx, p, c.installed) }) != nil {
			if err := s.tellToRestart(ctx, p.ID, m); err != nil {
				return err
			}
		}
	}
	return nil
}

// kill has one of the admin ports on a replica's machine end it. They may only just have been started.
func (s *session) kill(ctx context.Context, p *process, killers []string) error {
	asking, cancel := context.WithTimeout(ctx, safeTimeout)
	defer cancel()
	return s.await(asking, safeTimeout, func() (err error) {
		for _, address := range killers {
			if err = s.tell(asking, address, "/kill?id="+url.QueryEscape(p.ID), nil); err == nil {
				break
			}
		}
		return err
	})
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
