// Package drill plays a scenario against a store with etcd's API, and reports
// whether the store kept Keyspace's promises.
//
// Run is the conductor. It starts a process for each part of the scenario,
// gives them one start time, merges what they record, and plays the
// scenario's faults. It sends no load itself. The packages below it:
//
//	plan      what to do: endpoints, sizes, times and keys
//	scenario  the drills that can be played
//	actor     simulated agents, controllers and pods, and their checks
//	client    cheap etcd calls and checked watches
//	objects   values that look like Kubernetes' and identify their write
//	ledger    acknowledgements matched with deliveries
//	record    counts and histograms, by second
//	rig       six machines with limited links, made of one
//	report    the verdict, as text, JSON and HTML
//
// A drill writes and deletes only keys that hold its random run name. It never compacts.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

// Options says what to play, and against which store.
type Options struct {
	// Plan's Endpoints name the store. If they are empty it is the cluster that
	// runs in Dir, and if that is empty too, one that Run starts and removes.
	Plan *plan.Plan
	Dir  string
	// ClusterFile describes the cluster that Run starts, in place of the scenario's.
	ClusterFile string
	// Plaintext leaves TLS out of the scenario's cluster.
	Plaintext bool
	// StorePIDs names, for a store given by endpoints, the processes whose CPU and memory to record.
	StorePIDs []int
	// StartAt is when the load begins. If it is zero, that is as soon as all is ready.
	StartAt    time.Time
	Executable string // the keyspace program
	Progress   io.Writer
	// Site, if there is one, holds the machines that the parts run on.
	Site Site
}

// A Site is several machines under one kernel. They are numbered as by scenario.Part.Machine.
type Site interface {
	// Start starts a process on a machine.
	Start(machine int, cmd *exec.Cmd) error
	// Endpoints are those that a machine's clients use.
	Endpoints(machine int) map[plan.Resource][]string
	// Describe returns the store's status.
	Describe(context.Context) (adminapi.Status, error)
	// Observe runs beside the load, and adds what the machines used to the record.
	Observe(ctx context.Context, start time.Time, add func(second int, s record.Sample)) error
}

func (o Options) describe(ctx context.Context) (adminapi.Status, error) {
	if o.Site != nil {
		return o.Site.Describe(ctx)
	}
	return host.Describe(ctx, o.Dir)
}

// Run plays a drill. An error means that it could not be played, not that a promise was broken.
func Run(ctx context.Context, o Options) (_ *report.Report, err error) {
	s, err := scenario.Named(o.Plan.Scenario)
	if err != nil {
		return nil, err
	}
	if err := o.Plan.Validate(); err != nil {
		return nil, err
	}
	if s.Script != nil && len(o.Plan.Endpoints) > 0 && o.Site == nil {
		return nil, fmt.Errorf("scenario %s acts on the store's processes, so it needs --dir or a cluster of its own, not endpoints", s.Name)
	}
	if s.Rig != nil && o.Site == nil {
		return nil, fmt.Errorf("scenario %s loses packets, so it needs `keyspace drill rig`", s.Name)
	}
	if !o.StartAt.IsZero() {
		o.Plan.JoinTroupe(o.StartAt)
	}
	fmt.Fprintf(o.Progress, "Scenario %s: %s.\n%s.\n", s.Name, s.About, report.Size(o.Plan))

	if len(o.Plan.Endpoints) == 0 && o.Dir == "" {
		var remove func() error
		if o.Dir, remove, err = startCluster(ctx, o, s); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, remove()) }()
		o.Plan.Keep = true // the whole cluster goes
	}
	if o.Dir != "" {
		if err := aimAtDir(o.Plan, o.Dir); err != nil {
			return nil, err
		}
	}
	if err := refuseKubernetes(ctx, o.Plan); err != nil {
		return nil, err
	}
	run, err := conduct(ctx, o, s)
	if !o.Plan.Keep {
		fmt.Fprintf(o.Progress, "Deleting the drill's keys, all of which have %s in their names.\n", o.Plan.Run)
		if err := purge(context.WithoutCancel(ctx), o.Plan); err != nil {
			fmt.Fprintf(o.Progress, "Some of them are left: %q\n", err)
		}
	}
	if err != nil {
		return nil, err
	}
	return Judge(run)
}

// Judge gives the verdict on a run, or on several that were merged.
func Judge(run report.Run) (*report.Report, error) {
	s, err := scenario.Named(run.Plan.Scenario)
	if err != nil {
		return nil, err
	}
	if err := run.Plan.Validate(); err != nil {
		return nil, err
	}
	r := report.New(run)
	s.Judge(r)
	return r, nil
}
