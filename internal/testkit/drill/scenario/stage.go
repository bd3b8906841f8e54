package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/wire/pause"
)

var errUnsound = errors.New("the drill empties a replica's disk only while all the shard's replicas are sound")

// A Stage is what a script works with: the running drill's clock, and the
// processes of a cluster on this machine. It is safe for concurrent use.
type Stage struct {
	Plan       *plan.Plan
	Start      time.Time
	Dir        string // the cluster's, as given to `keyspace up`; empty on the rig
	Describe   func(context.Context) (adminapi.Status, error)
	Executable string           // the keyspace program
	Recorder   *record.Recorder // for what the script measures itself

	mu     sync.Mutex
	faults []report.Fault
}

// A Process is a replica or a router.
type Process struct {
	ID  string
	PID int
}

// DescribeAt waits for a time since the start, and describes the cluster.
func (s *Stage) DescribeAt(ctx context.Context, at time.Duration) (adminapi.Status, error) {
	if !pause.For(ctx, time.Until(s.Start.Add(at))) {
		return adminapi.Status{}, ctx.Err()
	}
	return s.Describe(ctx)
}

// ReplicasAt waits for a time since the start, and returns a shard's replicas that have
// one of the roles, or all that are not down if none is given. It is an error to find none.
func (s *Stage) ReplicasAt(ctx context.Context, at time.Duration, shard string, roles ...string) ([]Process, error) {
	status, err := s.DescribeAt(ctx, at)
	if err != nil {
		return nil, err
	}
	if len(roles) == 0 {
		roles = []string{"leader", "follower", "recovering"}
	}
	var found []Process
	for _, sh := range status.Shards {
		for _, r := range sh.Replicas {
			if sh.Name == shard && slices.Contains(roles, r.Role) {
				found = append(found, Process{r.ID, r.PID})
			}
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("shard %s has no %s", shard, strings.Join(roles, " or "))
	}
	return found, nil
}

// LeaderAt waits for a time since the start, and returns a shard's leader.
func (s *Stage) LeaderAt(ctx context.Context, at time.Duration, shard string) (Process, error) {
	leaders, err := s.ReplicasAt(ctx, at, shard, "leader")
	if err != nil {
		return Process{}, err
	}
	return leaders[0], nil
}

// Kill ends processes as a crash does. Their host starts them again.
func (s *Stage) Kill(processes ...Process) error {
	s.Mark("killed " + names(processes))
	return signal(syscall.SIGKILL, processes)
}

// Stop asks processes to end. Their host starts them again.
func (s *Stage) Stop(processes ...Process) error {
	s.Mark("stopped " + names(processes))
	return signal(syscall.SIGTERM, processes)
}

// Pause freezes processes, and returns once they run again: after d, or when ctx ends.
func (s *Stage) Pause(ctx context.Context, d time.Duration, processes ...Process) error {
	defer s.Mark("paused " + names(processes))()
	err := signal(syscall.SIGSTOP, processes)
	if err == nil {
		pause.For(ctx, d)
	}
	return errors.Join(err, signal(syscall.SIGCONT, processes))
}

// Mark puts a fault in the report. For one that lasts, call end when it is over.
func (s *Stage) Mark(what string) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, now := len(s.faults), time.Since(s.Start)
	s.faults = append(s.faults, report.Fault{What: what, At: now, Until: now})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.faults[i].Until = time.Since(s.Start)
	}
}

// Faults returns what has been marked so far.
func (s *Stage) Faults() []report.Fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.faults)
}

func signal(sig syscall.Signal, processes []Process) error {
	var failures []error
	for _, p := range processes {
		if p.PID <= 0 { // kill(2) would take that for a whole group
			failures = append(failures, fmt.Errorf("%s is not running on this machine", p.ID))
		} else if err := syscall.Kill(p.PID, sig); err != nil {
			failures = append(failures, fmt.Errorf("signal %s: %w", p.ID, err))
		}
	}
	return errors.Join(failures...)
}

func names(processes []Process) string {
	ids := make([]string, len(processes))
	for i, p := range processes {
		ids[i] = p.ID
	}
	return strings.Join(ids, ", ")
}
