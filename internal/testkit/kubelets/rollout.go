package kubelets

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/operator"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
	"example.com/keyspace.git/internal/wire/pause"
)

// A Rollout is what some nodes play.
type Rollout struct {
	Load     fleet.Load
	Workload operator.Workload
	Cases    []Case
	// Recovery is how long the drill waits for the cluster to catch up: after its pods have started, after each case, and before it checks the watches.
	Recovery time.Duration
	// OnlyNodes leaves out the operator's ordinary work, and the apiservers' metrics. Among many parts, one is enough for those.
	OnlyNodes bool
	// CrewCommand and ProbeCPUs are the Fleet's.
	CrewCommand []string
	ProbeCPUs   string
	Progress    io.Writer
}

// Validate reports the first option that no drill can be played with.
func (o *Rollout) Validate() error {
	const mostEventsOfANode = 1000
	switch load := o.Load; {
	case load.Nodes < 1 || load.FloodNamespaces < 1:
		return errors.New("the drill needs at least one node and one namespace")
	case load.Joining < 1:
		return errors.New("at least one node must register at a time")
	case load.PostEvery < time.Second:
		return errors.New("nodes must post their status at most every second")
	case !(load.EventRate >= 0 && load.QuietRate >= 0 && load.EventRate+load.QuietRate <= float64(load.Nodes)*mostEventsOfANode):
		return fmt.Errorf("the rates of Events must be from 0 to %d a second for each node", mostEventsOfANode)
	case !(load.PatchShare >= 0 && load.PatchShare <= 1):
		return errors.New("the share of patches must be from 0 to 1")
	case load.MessageBytes < 0 || load.MessageBytes > 1<<20 || load.EventsAPI && load.MessageBytes > 800:
		return errors.New("a message can grow by up to 1 MiB, or 800 bytes in events.k8s.io")
	case load.RenewEvery < 10*time.Millisecond || load.RenewEvery >= plane.Grace:
		return fmt.Errorf("nodes must renew at most every 10ms, and more often than every %v", plane.Grace)
	case !(load.StreamingShare >= 0 && load.StreamingShare <= 1):
		return errors.New("the share of nodes that stream their lists must be from 0 to 1")
	case o.Recovery < calm:
		return fmt.Errorf("the cluster must get at least %v to recover", calm)
	}
	return errors.Join(o.validatePods(), o.validateCases())
}

func (o *Rollout) validatePods() error {
	const mostPods, mostMounts = 110, 100
	switch pods := o.Load.Pods; {
	case pods.PerNode < 0 || pods.PerNode > mostPods:
		return fmt.Errorf("a node can have 0 to %d pods", mostPods)
	case !(o.Workload.CrashingShare > 0 && o.Workload.CrashingShare <= 1):
		return errors.New("the share of pods that crash must be above 0, and at most 1")
	case o.Workload.Mounts < 1 || o.Workload.CrashingMounts < 0 || max(o.Workload.Mounts, o.Workload.CrashingMounts) > mostMounts:
		return fmt.Errorf("a pod can mount 1 to %d pairs of a ConfigMap and a Secret", mostMounts)
	case pods.LongestBackoff < time.Second:
		return errors.New("a crashing pod's longest delay must be at least 1s")
	case !(pods.ReadinessRate >= 0 && pods.ReadinessRate <= 1e6):
		return errors.New("the changes of readiness must be from 0 to a million a second")
	case !strings.HasPrefix(pods.AgentPath, "/api"):
		return errors.New("agents must read a path of the API, such as /api/v1/pods?resourceVersion=0")
	}
	return nil
}

func (o *Rollout) validateCases() error {
	var total time.Duration
	for _, c := range o.Cases {
		switch {
		case c.Flood < time.Second || c.Flood%time.Second != 0:
			return errors.New("a case must last whole seconds, and at least one")
		case (c.Rollout || c.Agents) && !o.hasPods():
			return fmt.Errorf("the case %s needs nodes with pods", c.Name)
		}
		total += c.Flood
	}
	if total == 0 || total > 50*time.Minute {
		return errors.New("the cases must last from 1s to 50m in all, since Events expire after an hour")
	}
	return nil
}

func (o *Rollout) hasPods() bool { return o.Load.Pods.PerNode > 0 }

// join registers the nodes, and starts their pods. They are observed at the given apiserver. The caller must close the player's nodes.
func (o *Rollout) join(ctx context.Context, kit *plane.Kit, apiserver plane.Address) (*player, error) {
	user, err := kit.User(operator.User, kit.ForOperator(apiserver))
	if err != nil {
		return nil, err
	}
	admin, err := kit.Observer(apiserver)
	if err != nil {
		return nil, err
	}
	store, prefix, err := kit.LeaseStore()
	if err != nil {
		return nil, err
	}
	nodes := &fleet.Fleet{Load: o.Load, CrewCommand: o.CrewCommand, ProbeCPUs: o.ProbeCPUs, Cluster: fleet.Cluster{
		Admin: admin, APIServer: apiserver.String(), LeaseStore: store, StorePrefix: prefix, Fronts: frontsOf(kit, nil), NodeCredentials: kit.NodeCredentials,
	}}
	p := &player{Rollout: o, kit: kit, nodes: nodes, operator: &operator.Operator{
		Workload: o.Workload, Load: o.Load, Admin: admin, UserConfig: user, DialFront: nodes.Dial,
	}}
	fmt.Fprintf(o.Progress, "Registering %d nodes.\n", o.Load.Nodes)
	err = nodes.Join(ctx, o.Progress)
	if err == nil && o.hasPods() {
		err = p.startPods(ctx)
	}
	if err == nil && slices.ContainsFunc(o.Cases, func(c Case) bool { return c.AgentPath == fleet.WidgetsPath }) {
		err = nodes.MakeWidgets(ctx)
	}
	if err != nil {
		nodes.Close()
		return nil, err
	}
	p.meter = plane.NewMeter(nodes.PIDs())
	return p, nil
}

// frontsOf takes a front for ready if it has no reading.
func frontsOf(kit *plane.Kit, readings plane.Readings) (fronts []fleet.Front) {
	for server, address := range kit.Fronts() {
		reading, read := readings[server]
		fronts = append(fronts, fleet.Front{Address: address, Unready: read && !reading.Ready || reading.Declines, Connections: reading.Connections})
	}
	return fronts
}

// keepBalancing is for the time before the cases. A balancer with no news deals connections out in turn, and so would keep those that gateways send away going round.
func (p *player) keepBalancing(ctx context.Context) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	gauges, err := p.kit.Follow(ctx, false)
	if err != nil {
		cancel()
		return nil, err
	}
	var balancing sync.WaitGroup
	balancing.Go(func() {
		for pause.For(ctx, time.Second) {
			p.nodes.Balance(frontsOf(p.kit, gauges.Read()))
		}
	})
	return func() { cancel(); balancing.Wait() }, nil
}

// startPods returns once all are ready, and the nodes have sent all that they have to say of it.
func (p *player) startPods(ctx context.Context) error {
	began := time.Now()
	fmt.Fprintf(p.Progress, "Starting %d pods.\n", p.Load.Nodes*p.Load.Pods.PerNode)
	stopBalancing, err := p.keepBalancing(ctx)
	if err != nil {
		return err
	}
	defer stopBalancing()
	if err := p.operator.Deploy(ctx, p.Progress); err != nil {
		return err
	}
	fmt.Fprintf(p.Progress, "All were ready after %v.\n", time.Since(began).Round(time.Second))
	ctx, cancel := context.WithTimeout(ctx, p.Recovery)
	defer cancel()
	for pause.For(ctx, time.Second) && !p.nodes.Backlog().Cleared() {
	}
	return nil
}
