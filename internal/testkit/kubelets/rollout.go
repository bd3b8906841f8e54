package kubelets

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
	"example.com/keyspace.git/internal/wire/pause"
)

// calm is how long the nodes run before the flood, and after it.
const calm = 3 * time.Second

// A Rollout is what some nodes play.
type Rollout struct {
	Load  fleet.Load
	Flood time.Duration
	// CrewCommand and ProbeCPUs are the Fleet's.
	CrewCommand []string
	ProbeCPUs   string
	Progress    io.Writer
}

// Validate reports the first option that no drill can be played with.
func (o *Rollout) Validate() error {
	const mostEventsOfANode = 1000
	switch load := o.Load; {
	case load.Nodes < 1 || load.Namespaces < 1:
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
	case o.Flood < time.Second || o.Flood > 50*time.Minute || o.Flood%time.Second != 0:
		return errors.New("the flood must last whole seconds, from 1s to 50m, since Events expire after an hour")
	}
	return nil
}

// join registers the nodes. Their administrator uses the given apiserver.
func (o *Rollout) join(ctx context.Context, kit *plane.Kit, apiserver plane.Address) (*fleet.Fleet, error) {
	admin, err := kit.Admin(apiserver)
	if err != nil {
		return nil, err
	}
	store, prefix, err := kit.LeaseStore()
	if err != nil {
		return nil, err
	}
	nodes := &fleet.Fleet{Load: o.Load, CrewCommand: o.CrewCommand, ProbeCPUs: o.ProbeCPUs, Cluster: fleet.Cluster{
		Admin: admin, APIServer: apiserver.String(), LeaseStore: store, StorePrefix: prefix, Fronts: kit.Fronts(), NodeCredentials: kit.NodeCredentials,
	}}
	fmt.Fprintf(o.Progress, "Registering %d nodes.\n", o.Load.Nodes)
	if err := nodes.Join(ctx); err != nil {
		nodes.Close()
		return nil, err
	}
	return nodes, nil
}

// play records the calm, the flood and the calm after it, second by second, and then checks what is stored.
func (o *Rollout) play(ctx context.Context, start time.Time, nodes *fleet.Fleet, meter *plane.Meter) *Report {
	var seconds record.Record
	setUp := nodes.Take() // its times do not count, but its answers do
	seconds.Add(0, record.Sample{Counts: setUp.Counts, Wrong: setUp.Wrong})
	meter.Read()
	var flood sync.WaitGroup
	flood.Go(func() {
		if pause.For(ctx, time.Until(start.Add(calm))) {
			nodes.Flood(start.Add(calm + o.Flood))
		}
	})
	fmt.Fprintln(o.Progress, report.ProgressHeading())
	for second := 0; second < int((o.Flood+2*calm)/time.Second) && pause.For(ctx, time.Until(start.Add(time.Duration(second+1)*time.Second))); second++ {
		sample := nodes.Take()
		sample.Store = meter.Read()
		seconds.Add(second, sample)
		fmt.Fprintln(o.Progress, report.Progress(seconds, second))
	}
	flood.Wait()
	fmt.Fprintln(o.Progress, "Checking what is stored.")
	nodes.Audit(ctx)
	caches := map[string]fleet.LeaseCache{nodes.APIServer: nodes.LeaseCache(ctx)}
	seconds.Add(len(seconds), nodes.Take())
	return newReport(Played{
		Start: start, Flood: o.Flood, Loads: []fleet.Load{o.Load}, Seconds: seconds, LeaseCaches: caches,
		Early: earlyIn(record.Record{setUp}),
	})
}
