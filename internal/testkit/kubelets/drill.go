// Package kubelets plays a bad rollout as kubelets see it, through a real Kubernetes control plane.
package kubelets

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// Options say what control plane to run, and what to play on it.
type Options struct {
	Rollout
	Plane plane.Options
}

// Validate reports the first option that no drill can be played with.
func (o *Options) Validate() error {
	var files syscall.Rlimit
	if err := errors.Join(o.Rollout.Validate(), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		return err
	}
	const otherFiles = 500
	for _, c := range o.Cases {
		if err := o.Plane.CheckFault(c.Fault); err != nil {
			return err
		}
	}
	connections := o.Load.Nodes
	if o.hasPods() {
		connections *= 3 // a kubelet's, a kube-proxy's and an agent's
	}
	switch unfit := o.Plane.Check(o.Plane.APIServers, o.Plane.Gateways); {
	case uint64(connections)+otherFiles > files.Cur:
		return fmt.Errorf("the nodes need %d connections, and a process may open only %d files: raise `ulimit -n`", connections, files.Cur)
	case o.Plane.APIServers < 1 || o.Plane.Gateways < 0 || max(o.Plane.APIServers, o.Plane.Gateways) > plane.MostServers:
		return fmt.Errorf("the drill runs 1 to %d apiservers, and 0 to %[1]d gateways", plane.MostServers)
	case unfit != nil:
		return unfit
	}
	return nil
}

// Run plays the drill, with its data and logs in dir.
func Run(ctx context.Context, o Options, dir string) (_ *Report, err error) {
	fmt.Fprintf(o.Progress, "Starting a control plane in %s.\n", dir)
	for i := 0; o.Load.Tokens && i < o.Load.Nodes; i++ {
		o.Plane.NodesWithTokens = append(o.Plane.NodesWithTokens, o.Load.NodeName(i))
	}
	o.Plane.Pods = o.hasPods()
	p, err := plane.Start(ctx, o.Plane, dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, p.Stop()) }()
	for _, gateway := range p.Gateways {
		fmt.Fprintf(o.Progress, "A gateway serves its metrics at http://%s/metrics.\n", gateway.Next())
	}
	player, err := o.join(ctx, p.Kit, p.ForNodes()[len(p.ForNodes())-1]) // a fault strikes the first
	if err != nil {
		return nil, err
	}
	defer player.nodes.Close()
	player.plane = p
	if err := p.AddTo(ctx, player.meter); err != nil {
		return nil, err
	}
	return player.play(ctx, time.Time{})
}
