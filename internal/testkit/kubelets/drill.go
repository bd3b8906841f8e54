// Package kubelets plays a bad rollout as kubelets see it, through a real Kubernetes control plane.
package kubelets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
	"example.com/keyspace.git/internal/wire/pause"
)

// calm is how long the nodes run before the flood, and after it.
const calm = 3 * time.Second

// Options say what control plane to run, and what to play on it.
type Options struct {
	Plane plane.Options
	Load  fleet.Load
	Flood time.Duration
	// Kill or Pause names one of plane.Victims, which is struck a fifth of the way into the flood. A pause lasts until the flood ends.
	Kill, Pause string
	// CrewCommand and ProbeCPUs are the Fleet's.
	CrewCommand []string
	ProbeCPUs   string
	Progress    io.Writer
}

// Validate reports the first option that no drill can be played with.
func (o *Options) Validate() error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	const otherFiles, mostEventsOfANode = 500, 1000
	switch load := o.Load; {
	case load.Nodes < 1 || load.Namespaces < 1:
		return errors.New("the drill needs at least one node and one namespace")
	case uint64(load.Nodes)+otherFiles > files.Cur:
		return fmt.Errorf("%d nodes need a connection each, and a process may open only %d files: raise `ulimit -n`", load.Nodes, files.Cur)
	case !(load.EventRate >= 0 && load.QuietRate >= 0 && load.EventRate+load.QuietRate <= float64(load.Nodes)*mostEventsOfANode):
		return fmt.Errorf("the rates of Events must be from 0 to %d a second for each node", mostEventsOfANode)
	case !(load.PatchShare >= 0 && load.PatchShare <= 1):
		return errors.New("the share of patches must be from 0 to 1")
	case load.MessageBytes < 0 || load.MessageBytes > 1<<20 || load.EventsAPI && load.MessageBytes > 800:
		return errors.New("a message can grow by up to 1 MiB, or 800 bytes in events.k8s.io")
	case load.RenewEvery < 10*time.Millisecond || load.RenewEvery >= plane.Grace:
		return fmt.Errorf("nodes must renew at most every 10ms, and more often than every %v", plane.Grace)
	case o.Flood < time.Second || o.Flood > 50*time.Minute || o.Flood%time.Second != 0:
		return errors.New("the flood must last whole seconds, from 1s to 50m, since Events expire after an hour")
	case o.Plane.APIServers < 1 || o.Plane.Gateways < 0 || max(o.Plane.APIServers, o.Plane.Gateways) > plane.MostServers:
		return fmt.Errorf("the drill runs 1 to %d apiservers, and 0 to %[1]d gateways", plane.MostServers)
	case o.Plane.Direct != "" && o.Plane.Gateways == 0:
		return errors.New("direct writes need a gateway")
	case o.Kill != "" && o.Pause != "":
		return errors.New("a drill has one fault: a kill or a pause")
	case o.Kill != "" || o.Pause != "":
		return o.Plane.CheckVictim(cmp.Or(o.Kill, o.Pause))
	}
	return nil
}

// Run plays the drill, with its data and logs in dir.
func Run(ctx context.Context, o Options, dir string) (_ *Report, err error) {
	fmt.Fprintf(o.Progress, "Starting a control plane in %s.\n", dir)
	p, err := plane.Start(ctx, o.Plane, dir)
	if err != nil {
		return nil, err
	}
	nodes := &fleet.Fleet{Load: o.Load, CrewCommand: o.CrewCommand, ProbeCPUs: o.ProbeCPUs, Cluster: fleet.Cluster{Admin: p.Admin, Fronts: p.Fronts, NodeTLS: p.NodeTLS}}
	defer func() {
		nodes.Close()
		err = errors.Join(err, p.Stop())
	}()
	for _, url := range p.GatewayPages {
		fmt.Fprintf(o.Progress, "A gateway serves its metrics at %s/metrics.\n", url)
	}
	fmt.Fprintf(o.Progress, "Registering %d nodes.\n", o.Load.Nodes)
	if err := nodes.Join(ctx); err != nil {
		return nil, err
	}
	if err := p.StartControllers(ctx); err != nil {
		return nil, err
	}
	seconds, err := play(ctx, o, p, nodes)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(o.Progress, "Checking what is stored.")
	nodes.Audit(ctx)
	seconds.Add(len(seconds), nodes.Take())
	return newReport(o, seconds), ctx.Err()
}

// play records the calm, the flood and the calm after it, second by second.
func play(ctx context.Context, o Options, p *plane.Plane, nodes *fleet.Fleet) (seconds record.Record, err error) {
	meter, err := p.Meter(ctx, nodes.PIDs())
	if err != nil {
		return nil, err
	}
	setUp := nodes.Take() // its times do not count, but its answers do
	seconds.Add(0, record.Sample{Counts: setUp.Counts, Wrong: setUp.Wrong})
	start := time.Now()
	flood, cancel := context.WithDeadline(ctx, start.Add(calm+o.Flood))
	defer cancel()
	var actors sync.WaitGroup
	var faultErr error
	actors.Go(func() {
		if pause.For(flood, calm) {
			nodes.Flood(start.Add(calm + o.Flood))
		}
	})
	actors.Go(func() {
		if cmp.Or(o.Kill, o.Pause) != "" && pause.For(flood, calm+o.Flood/5) {
			faultErr = strike(flood, o, p)
		}
	})
	fmt.Fprintln(o.Progress, report.ProgressHeading())
	for second := 0; second < int((o.Flood+2*calm)/time.Second) && pause.For(ctx, time.Until(start.Add(time.Duration(second+1)*time.Second))); second++ {
		sample := nodes.Take()
		sample.Store = meter.Read()
		seconds.Add(second, sample)
		fmt.Fprintln(o.Progress, report.Progress(seconds, second))
	}
	actors.Wait()
	return seconds, errors.Join(faultErr, ctx.Err())
}

// strike kills the victim, or pauses it until ctx ends.
func strike(ctx context.Context, o Options, p *plane.Plane) error {
	victim, err := p.Find(ctx, cmp.Or(o.Kill, o.Pause))
	if err != nil {
		return err
	}
	if o.Kill != "" {
		return victim.Signal(syscall.SIGKILL)
	}
	err = victim.Signal(syscall.SIGSTOP)
	<-ctx.Done()
	_ = victim.Signal(syscall.SIGCONT) // its supervisor may have ended it
	return err
}
