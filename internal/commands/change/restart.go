package change

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// reconnectTime lets clients find a restarted router before the next one of
// its lane goes. gRPC waits a second after a failed attempt.
const reconnectTime = 1500 * time.Millisecond

// RestartOptions widen what Restart does.
type RestartOptions struct {
	All      bool // restart the processes that are up to date too
	Together bool // restart at once all that speak only loneProtocol
}

// Restart restarts, one at a time, every process whose program file or settings
// have changed since it started, or all of them. It stops at the first that does not come back.
func Restart(ctx context.Context, client *adminapi.Client, o RestartOptions, out io.Writer) error {
	s, err := begin(ctx, client, out)
	if err != nil {
		return err
	}
	defer s.lock.Close()
	prepare := s.checkOneProtocol
	if o.Together {
		prepare = s.restartTogether
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	due := func(r adminapi.ProcessReport) bool { return o.All || r.OldProgram || r.OldSettings }
	if err := s.restartWhere(ctx, due, s.sayLeftOut); err != nil {
		return err
	}
	for _, m := range s.cluster.Machines {
		if s.running[m.Name] == nil {
			s.say("%s does not answer, and was left out", m.Name)
		} else if installed, known := s.installed[m.Name]; known && s.supervisors[m.Name].Build != installed {
			s.say("the supervisor of %s still runs %s: restart its service, one machine at a time", m.Name, s.supervisors[m.Name].Build.Name())
		}
	}
	s.say("every running process has its machine's program and settings")
	return nil
}

func (s *session) sayLeftOut(r *topology.Replica) { s.say("%s is down, and was left out", r.ID) }

// restartWhere goes from bulk to critical, so that a bad build shows where it costs least. It only calls down for a replica that is.
func (s *session) restartWhere(ctx context.Context, due func(adminapi.ProcessReport) bool, down func(*topology.Replica)) error {
	shards := slices.SortedStableFunc(slices.Values(s.cluster.Shards), func(a, b *topology.Shard) int { return byImportance(b.Class, a.Class) })
	for _, shard := range shards {
		if err := s.restartShard(ctx, shard, due, down); err != nil {
			return err
		}
	}
	return s.restartRoutersWhere(ctx, due)
}

func (s *session) restartRoutersWhere(ctx context.Context, due func(adminapi.ProcessReport) bool) error {
	routers := slices.SortedStableFunc(slices.Values(s.cluster.Routers), func(a, b *topology.Router) int { return byImportance(b.Class, a.Class) })
	// Those that do not answer go last: a new one may be waiting for a port that another has yet to give up.
	var answering, silent []*topology.Router
	for _, r := range routers {
		if s.running[r.Machine.Name] == nil {
			continue
		}
		if report, err := s.client.Report(ctx, r.ID, r.AdminAddress); err != nil {
			silent = append(silent, r)
		} else if due(report) {
			answering = append(answering, r)
		}
	}
	var previous *topology.Router
	for _, r := range slices.Concat(answering, silent) {
		// One that does not answer may be listening at the ports of an older file.
		if report, err := s.client.Report(ctx, r.ID, r.AdminAddress); err == nil && !due(report) {
			continue
		}
		if previous != nil && previous.Lane == r.Lane {
			time.Sleep(reconnectTime)
		}
		previous = r
		if err := s.restart(ctx, r.ID, r.Machine, r.AdminAddress, "/livez"); err != nil {
			return err
		}
	}
	return nil
}

// restartShard leaves the leader to the end, so that leadership moves once.
func (s *session) restartShard(ctx context.Context, shard *topology.Shard, due func(adminapi.ProcessReport) bool, down func(*topology.Replica)) error {
	var order, leader []*topology.Replica
	for i, status := range s.client.DescribeShard(ctx, shard).Replicas {
		switch status.Role {
		case replica.RoleLeader:
			leader = append(leader, shard.Replicas[i])
		case adminapi.RoleDown:
			down(shard.Replicas[i])
		default:
			order = append(order, shard.Replicas[i])
		}
	}
	for _, r := range append(order, leader...) {
		report, err := s.client.Report(ctx, r.ID, r.AdminAddress)
		if err != nil {
			return err
		}
		if !due(report) || s.running[r.Machine.Name] == nil {
			continue
		}
		if err := s.await(ctx, safeTimeout, func() error { return checkSpare(s.client.DescribeShard(ctx, shard), r.ID) }); err != nil {
			return fmt.Errorf("%s cannot restart safely: %w", r.ID, err)
		}
		if err := s.restart(ctx, r.ID, r.Machine, r.AdminAddress, "/status"); err != nil {
			return err
		}
		if err := s.awaitReplica(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// checkSpare passes if the shard can do without a replica while that restarts.
func checkSpare(shard adminapi.ShardStatus, id string) error {
	if !slices.ContainsFunc(shard.Replicas, func(r adminapi.ReplicaStatus) bool { return r.ID != id && !r.Joining }) {
		return nil // a lone voter has no way but a pause
	}
	return shard.CheckSpare(id)
}

// restart returns once the new process answers at a path.
func (s *session) restart(ctx context.Context, id string, machine *topology.Machine, admin, path string) error {
	if err := s.tellToRestart(ctx, id, machine); err != nil {
		return err
	}
	if err := s.await(ctx, safeTimeout, func() error { return s.ask(ctx, admin, path, nil) }); err != nil {
		return fmt.Errorf("%s has not come back, and nothing else was touched; see logs/%[1]s.stderr on %s: %w", id, machine.Name, err)
	}
	return nil
}

// tellToRestart returns once the old process has ended.
func (s *session) tellToRestart(ctx context.Context, id string, machine *topology.Machine) error {
	s.say("restarting %s on %s", id, machine.Name)
	if err := s.tell(ctx, s.supervisor(machine.Name), "/restart?id="+url.QueryEscape(id), nil); err != nil {
		return fmt.Errorf("%s did not restart %s: %w", machine.Name, id, err)
	}
	return nil
}

// awaitReplica waits until r votes, and has applied what its peers had when it first did.
func (s *session) awaitReplica(ctx context.Context, r *topology.Replica) error {
	var goal uint64
	return s.await(ctx, recoveryTimeout, func() error {
		shard := s.client.DescribeShard(ctx, r.Shard)
		own := shard.Replicas[slices.Index(r.Shard.Replicas, r)]
		if own.Joining && own.Role != adminapi.RoleDown {
			return nil // it is given its vote later
		}
		if !own.Voting() {
			return fmt.Errorf("%s is %s: %s", r.ID, own.Role, own.Problem)
		}
		if goal == 0 {
			for _, peer := range shard.Replicas {
				goal = max(goal, peer.Applied)
			}
		}
		if own.Applied < goal {
			return fmt.Errorf("%s has %d entries to catch up", r.ID, goal-own.Applied)
		}
		return nil
	})
}
