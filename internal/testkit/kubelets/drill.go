// Package kubelets plays a bad rollout as kubelets see it, through a real Kubernetes control plane.
package kubelets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/kubelets/plane"
	"example.com/keyspace.git/internal/wire/pause"
)

// Options say what control plane to run, and what to play on it.
type Options struct {
	Rollout
	Plane plane.Options
	// Kill or Pause names one of plane.Victims, which is struck a fifth of the way into the flood. A pause lasts until the flood ends.
	Kill, Pause string
}

// Validate reports the first option that no drill can be played with.
func (o *Options) Validate() error {
	var files syscall.Rlimit
	if err := errors.Join(o.Rollout.Validate(), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		return err
	}
	const otherFiles = 500
	switch unfit := o.Plane.Check(o.Plane.APIServers, o.Plane.Gateways); {
	case uint64(o.Load.Nodes)+otherFiles > files.Cur:
		return fmt.Errorf("%d nodes need a connection each, and a process may open only %d files: raise `ulimit -n`", o.Load.Nodes, files.Cur)
	case o.Plane.APIServers < 1 || o.Plane.Gateways < 0 || max(o.Plane.APIServers, o.Plane.Gateways) > plane.MostServers:
		return fmt.Errorf("the drill runs 1 to %d apiservers, and 0 to %[1]d gateways", plane.MostServers)
	case unfit != nil:
		return unfit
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
	for i := 0; o.Load.Tokens && i < o.Load.Nodes; i++ {
		o.Plane.NodesWithTokens = append(o.Plane.NodesWithTokens, o.Load.NodeName(i))
	}
	p, err := plane.Start(ctx, o.Plane, dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, p.Stop()) }()
	for _, gateway := range p.Gateways {
		fmt.Fprintf(o.Progress, "A gateway serves its metrics at http://%s/metrics.\n", gateway.Next())
	}
	if err := p.StartControllers(ctx); err != nil {
		return nil, err
	}
	nodes, err := o.join(ctx, p.Kit, p.APIServers[len(p.APIServers)-1]) // a fault strikes the first
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	meter := plane.NewMeter(nodes.PIDs())
	if err := p.AddTo(ctx, meter); err != nil {
		return nil, err
	}
	start := time.Now()
	flood, cancel := context.WithDeadline(ctx, start.Add(calm+o.Flood))
	defer cancel()
	var fault errgroup.Group
	fault.Go(func() error {
		if cmp.Or(o.Kill, o.Pause) == "" || !pause.For(flood, calm+o.Flood/5) {
			return nil
		}
		return strike(flood, o, p)
	})
	return o.play(ctx, start, nodes, meter), errors.Join(fault.Wait(), ctx.Err())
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
