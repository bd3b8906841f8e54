// Package change changes a running cluster in steps that each leave every
// shard a majority: it moves, adds and removes replicas, and restarts processes in turn.
//
// It keeps no record of its own. It asks the supervisors which cluster file they
// run and the processes what they run with, and does what is still missing, so
// a change can be interrupted anywhere and repeated.
//
// A replica moves by a change of its group's members: see package roster. The group's
// log takes each step first, and the machines then get a file that lists what the log has.
package change

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
)

const (
	askTimeout  = 3 * time.Second
	tellTimeout = 30 * time.Second // a supervisor may have to stop processes first

	// safeTimeout is how long a step waits to become safe, and recoveryTimeout
	// how long a replica may take to load or copy its data.
	safeTimeout     = 10 * time.Second
	recoveryTimeout = time.Hour
	logTimeout      = time.Minute     // for a replica to open its log
	queuedTimeout   = 5 * time.Minute // a supervisor restarts one process at a time

	poll        = 100 * time.Millisecond
	reportEvery = 5 * time.Second
	atOnce      = 32 // requests to different machines
)

// A session is one command's hold on the cluster.
type session struct {
	client *adminapi.Client
	out    io.Writer
	lock   *adminapi.Lock // await and tell fail once it is lost
	// cluster is the newest file, and running has the one that each supervisor that answered runs.
	cluster *topology.Cluster
	running map[string]*topology.Cluster
	// supervisors has what else each of those said.
	supervisors map[string]adminapi.ClusterFile
	heritage    adminapi.Heritage     // all that those know
	renew       bool                  // the next file gets a new generation, even if it changes nothing
	installed   map[string]build.Info // on each machine, as the last census found
}

// begin takes the cluster's lock and finds out what is running.
func begin(ctx context.Context, client *adminapi.Client, out io.Writer) (*session, error) {
	s := &session{client: client.Patient(), out: out, running: map[string]*topology.Cluster{}, supervisors: map[string]adminapi.ClusterFile{}}
	if err := s.survey(ctx, client.Cluster.Machines); err != nil {
		return nil, err
	}
	// It may have machines that the caller's file lacks.
	machines := slices.Clone(client.Cluster.Machines)
	for _, m := range s.cluster.Machines {
		if client.Cluster.Machine(m.Name) == nil {
			machines = append(machines, m)
		}
	}
	var err error
	if s.lock, err = client.Lock(ctx, s.cluster, machines); err != nil {
		return nil, err
	}
	// Look again: now nobody else is changing it.
	if err = s.survey(ctx, machines); err == nil {
		err = cmp.Or(s.checkNewestIsReal(ctx), s.checkNewestEpoch(ctx))
	}
	if err != nil {
		s.lock.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) supervisor(machine string) string {
	return s.running[machine].Machine(machine).AdminAddress
}

func (s *session) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

// await polls until check passes, and meanwhile says what it is waiting for.
func (s *session) await(ctx context.Context, timeout time.Duration, check func() error) error {
	for start, reported := time.Now(), time.Now(); ; {
		err := check()
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted; run the command again to go on: %w", context.Cause(ctx))
		}
		if lost := s.lock.Err(); lost != nil {
			return lost
		}
		if err == nil || time.Since(start) > timeout {
			return err
		}
		if time.Since(reported) > reportEvery {
			reported = time.Now()
			s.say("  waiting, after %v: %v", time.Since(start).Round(time.Second), err)
		}
		time.Sleep(poll)
	}
}

func (s *session) ask(ctx context.Context, address, path string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return s.client.Get(ctx, address, path, reply)
}

func (s *session) tell(ctx context.Context, address, path string, request any) error {
	if lost := s.lock.Err(); lost != nil {
		return lost
	}
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	return s.client.Post(ctx, address, path, request, nil)
}
