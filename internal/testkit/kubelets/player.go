package kubelets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/operator"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
	"example.com/keyspace.git/internal/wire/pause"
)

// calm is how long the nodes run before each case's trouble, and at least how long after it.
const calm = 3 * time.Second

// A player plays a Rollout's cases on nodes that have joined, and records them second by second.
type player struct {
	*Rollout
	kit      *plane.Kit
	plane    *plane.Plane // nil if it runs elsewhere
	nodes    *fleet.Fleet
	operator *operator.Operator
	meter    *plane.Meter
	// agree returns when all parts are to begin a case. It is nil if there are no others.
	agree func(ctx context.Context, nextCase int) (time.Time, error)

	gauges  *plane.Gauges
	start   time.Time
	seconds record.Record
}

// play runs all the cases from the start on, or at once if that is zero, and then checks what is stored.
func (p *player) play(ctx context.Context, start time.Time) (_ *Report, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.gauges, err = p.kit.Follow(ctx, p.hasPods() && !p.OnlyNodes); err != nil {
		return nil, err
	}
	p.nodes.Begin(ctx)
	if !pause.For(ctx, time.Until(start)) {
		return nil, ctx.Err()
	}
	p.nodes.AwaitNotes()
	setUp := p.take() // its times do not count, but its answers do
	p.meter.Read()
	p.start = cmp.Or(start, time.Now())
	fmt.Fprintln(p.Progress, report.ProgressHeading())
	var acts []Act
	for i, c := range p.Cases {
		if i > 0 && p.agree != nil {
			err = errors.Join(err, p.awaitOthers(ctx, i))
		}
		act, caseErr := p.playCase(ctx, c)
		acts, err = append(acts, act), errors.Join(err, caseErr)
	}
	fmt.Fprintln(p.Progress, "Checking what is stored.")
	stale := p.nodes.Audit(ctx, p.Recovery, p.Progress)
	caches := map[string]fleet.LeaseCache{p.nodes.APIServer: p.nodes.LeaseCache(ctx)}
	p.nodes.AwaitNotes()
	last := len(p.seconds)
	p.seconds.Add(last, p.take())
	p.seconds.Add(last, verdictsOf(setUp))
	return newReport(Played{
		Start: p.start, Acts: acts, Loads: []fleet.Load{p.Load}, Workload: p.Workload, Seconds: p.seconds, LeaseCaches: caches,
		Early: earlyIn(record.Record{setUp}), Stale: stale,
	}), errors.Join(err, ctx.Err())
}

// verdictsOf returns only those parts of a sample that can break a promise.
func verdictsOf(s record.Sample) record.Sample {
	counts := map[string]int64{}
	for _, name := range forbidden {
		if s.Counts[name] > 0 {
			counts[name] = s.Counts[name]
		}
	}
	return record.Sample{Counts: counts, Wrong: s.Wrong}
}

func (p *player) take() record.Sample {
	var sum record.Record
	sum.Add(0, p.nodes.Take())
	sum.Add(0, p.operator.Take())
	if p.plane != nil {
		sum.Add(0, p.plane.Take())
	}
	return sum[0]
}

// now is the end of the last second that was recorded.
func (p *player) now() time.Time { return p.start.Add(time.Duration(len(p.seconds)) * time.Second) }

// record takes a sample at the end of each of the next seconds.
func (p *player) record(ctx context.Context, length time.Duration) {
	for range length / time.Second {
		if !pause.For(ctx, time.Until(p.now().Add(time.Second))) {
			return
		}
		usage := p.meter.Read()
		p.nodes.Balance(frontsOf(p.kit, p.gauges.Read()))
		second, sample := len(p.seconds), p.take()
		sample.Store = usage
		p.seconds.Add(second, sample)
		fmt.Fprintln(p.Progress, report.Progress(p.seconds, second)+starvedNote(sample))
	}
}

// backlog goes on recording while it waits for the nodes' answers.
func (p *player) backlog(ctx context.Context) fleet.Backlog {
	answer := make(chan fleet.Backlog, 1)
	go func() { answer <- p.nodes.Backlog() }()
	for ctx.Err() == nil {
		select {
		case backlog := <-answer:
			return backlog
		case <-time.After(time.Until(p.now().Add(time.Second))):
			p.record(ctx, time.Second)
		}
	}
	return <-answer
}

// awaitOthers goes on recording until all parts begin the next case.
func (p *player) awaitOthers(ctx context.Context, nextCase int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, p.Recovery+time.Minute) // since a part may have ended
	defer cancel()
	agreed := make(chan time.Time, 1)
	go func() {
		var start time.Time
		start, err = p.agree(ctx, nextCase)
		agreed <- start
	}()
	for len(agreed) == 0 && ctx.Err() == nil {
		p.record(ctx, time.Second)
	}
	if start := <-agreed; err == nil {
		p.record(ctx, start.Sub(p.now()))
	}
	return err
}

func (p *player) playCase(ctx context.Context, c Case) (Act, error) {
	fmt.Fprintf(p.Progress, "The case %s begins in %v, and lasts %v.\n", c.Name, calm, c.Flood)
	act := Act{Case: c, From: len(p.seconds)}
	first := p.gauges.Read()
	begins, ends := p.now().Add(calm), p.now().Add(calm+c.Flood)
	recovering, cancel := context.WithDeadline(ctx, ends.Add(p.Recovery))
	defer cancel()
	over := make(chan error, 1)
	go func() { over <- p.makeTrouble(recovering, c, begins, ends, &act.UndoSteps) }()

	p.record(ctx, calm)
	act.Before = p.gauges.Read().Since(first)
	p.record(ctx, c.Flood)
	act.AtWorst = p.gauges.Read().Since(first)
	for {
		p.record(ctx, time.Second)
		act.Backlog = p.backlog(ctx)
		if len(over) > 0 && act.Backlog.Cleared() && p.gauges.Read().AllReady() {
			act.Recovery = p.now().Sub(ends)
			break
		}
		if recovering.Err() != nil {
			break
		}
	}
	err := <-over
	p.record(ctx, calm-time.Second)
	act.After, act.To = p.gauges.Read().Since(first), len(p.seconds)
	return act, err
}

// makeTrouble returns when the trouble is over and the operator has done all that they began, or when ctx ends.
func (p *player) makeTrouble(ctx context.Context, c Case, begins, ends time.Time, steps *operator.Steps) error {
	if !pause.For(ctx, time.Until(begins)) {
		return nil
	}
	flood, cancel := context.WithDeadline(ctx, ends)
	defer cancel()
	var all errgroup.Group
	do := func(wanted bool, part func()) {
		if wanted {
			all.Go(func() error { part(); return nil })
		}
	}
	undone := make(chan struct{})
	do(c.Events, func() { p.nodes.Flood(ends) })
	do(c.Agents, func() {
		orders := fleet.AgentOrders{Path: cmp.Or(c.AgentPath, p.Load.Pods.AgentPath), Pause: p.Load.Pods.AgentPause, Until: ends}
		if c.AgentsNeverPause {
			orders.Pause = 0
		}
		p.nodes.RunAgents(orders)
	})
	do(p.hasPods() && !p.OnlyNodes, func() { p.operator.Work(ctx, undone) })
	do(c.Reconnect, func() {
		if pause.For(flood, c.Flood/5) {
			p.nodes.HangUp()
		}
	})
	if c.Fault != (plane.Fault{}) {
		all.Go(func() error {
			if !pause.For(flood, c.Flood/5) {
				return nil
			}
			return p.plane.Strike(flood, c.Fault)
		})
	}
	var rolloutErr error
	if c.Rollout {
		if err := p.operator.RollOut(flood); err != nil {
			rolloutErr = fmt.Errorf("the bad release was not rolled out: %w", err)
		}
	}
	<-flood.Done()
	if c.Rollout {
		*steps = p.operator.UndoRollout(ctx, p.Progress)
	}
	close(undone)
	return errors.Join(rolloutErr, all.Wait())
}
