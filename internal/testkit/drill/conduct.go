package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

const (
	// startDelay is the time that the parts get to learn when to start.
	startDelay = 300 * time.Millisecond
	// progressLines is about how many lines a run prints, however long it is.
	progressLines = 30
)

// A player is the conductor's end of a part's process.
type player struct {
	name    string
	process *exec.Cmd
	orders  io.WriteCloser
	updates *json.Decoder
}

func startPlayer(ctx context.Context, o Options, index int, part scenario.Part) (*player, error) {
	p := &player{name: part.Name, process: exec.CommandContext(ctx, o.Executable, "drill", "part", part.Name)}
	p.process.Stderr = os.Stderr
	var err error
	if p.orders, err = p.process.StdinPipe(); err != nil {
		return nil, err
	}
	updates, err := p.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.updates = json.NewDecoder(updates)
	own := *o.Plan
	if o.Site == nil {
		err = p.process.Start()
	} else {
		own.Endpoints, err = o.Site.Endpoints(part.Machine()), o.Site.Start(part.Machine(), p.process)
	}
	if err != nil {
		return nil, err
	}
	p.tell(assignment{Plan: &own, Part: index})
	return p, nil
}

// tell sends a message. If the part has gone, the next call of hear says so.
func (p *player) tell(message any) { _ = json.NewEncoder(p.orders).Encode(message) }

func (p *player) hear() (update, error) {
	var u update
	if err := p.updates.Decode(&u); err != nil {
		return u, fmt.Errorf("the drill's %s process ended early: %w", p.name, err)
	}
	if u.Error != "" {
		return u, fmt.Errorf("prepare %s: %s", p.name, strconv.Quote(u.Error))
	}
	return u, nil
}

// conduct starts the parts, plays the scenario, and returns when all of it has ended.
func conduct(parent context.Context, o Options, s scenario.Scenario) (_ report.Run, err error) {
	ctx, cancel := context.WithCancelCause(parent)
	var players []*player
	defer func() {
		if err != nil && parent.Err() != nil {
			err = errors.New("interrupted")
		}
		cancel(nil)
		for _, p := range players {
			_ = p.process.Wait() // it has said its last, or is killed
		}
	}()
	// all runs the jobs at once. The first to fail ends the others, by ending the parts.
	all := func(jobs ...func() error) error {
		var group sync.WaitGroup
		for _, job := range jobs {
			group.Go(func() {
				if err := job(); err != nil {
					cancel(err)
				}
			})
		}
		group.Wait()
		return context.Cause(ctx)
	}

	fmt.Fprintln(o.Progress, "Storing the cluster's objects and opening its watches.")
	var jobs []func() error
	for i, part := range s.Parts(o.Plan) {
		p, err := startPlayer(ctx, o, i, part)
		if err != nil {
			return report.Run{}, err
		}
		players = append(players, p)
		jobs = append(jobs, func() error { _, err := p.hear(); return err })
	}
	if err := all(jobs...); err != nil {
		return report.Run{}, err
	}

	start := time.Now().Add(startDelay)
	if !o.StartAt.IsZero() {
		if o.StartAt.Before(start) {
			return report.Run{}, fmt.Errorf("the drill was ready only %s after its start time", start.Sub(o.StartAt).Round(time.Millisecond))
		}
		start = o.StartAt
	}
	stage := &scenario.Stage{Plan: o.Plan, Start: monotonic(start), Dir: o.Dir, Describe: o.describe, Executable: o.Executable, Recorder: new(record.Recorder)}
	score := &score{stage: stage, progress: o.Progress, heard: make([]int, len(players))}
	fmt.Fprintln(o.Progress, "\n"+report.ProgressHeading())
	jobs = []func() error{func() error { meterStore(ctx, o, score); return nil }}
	for i, p := range players {
		p.tell(start)
		jobs = append(jobs, func() error { return score.follow(i, p) })
	}
	if o.Site != nil {
		jobs = append(jobs, func() error { return o.Site.Observe(ctx, stage.Start, score.add) })
	}
	if s.Script != nil {
		jobs = append(jobs, func() error { return s.Script(ctx, stage) })
	}
	err = all(jobs...)
	score.add(max(0, len(score.seconds)-1), stage.Recorder.Take())
	return report.Run{Plan: *o.Plan, Start: start, Machines: 1, Faults: stage.Faults(), Seconds: score.seconds}, err
}

// A score merges what the parts record, and prints each second once all have told of it.
type score struct {
	stage    *scenario.Stage
	progress io.Writer

	mu                        sync.Mutex
	seconds                   record.Record
	heard                     []int // by part: the seconds that it has told of
	shownSeconds, shownFaults int
}

func (s *score) add(second int, sample record.Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seconds.Add(second, sample)
}

func (s *score) follow(part int, p *player) error {
	for {
		u, err := p.hear()
		if err != nil {
			return err
		}
		s.add(u.Second, u.Sample)
		s.show(part, u.Second+1)
		if u.Last {
			s.show(part, math.MaxInt) // a part that ends early must not hold the others' seconds back
			return nil
		}
	}
}

func (s *score) show(part, heard int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard[part] = heard
	length := int(s.stage.Plan.Length() / time.Second)
	for s.shownSeconds < min(length, slices.Min(s.heard)) {
		s.shownSeconds++
		for _, fault := range s.stage.Faults()[s.shownFaults:] {
			fmt.Fprintln(s.progress, "      ", fault.What)
			s.shownFaults++
		}
		if s.shownSeconds%(1+length/progressLines) == 0 {
			fmt.Fprintln(s.progress, report.Progress(s.seconds, s.shownSeconds-1))
		}
		if s.shownSeconds == length {
			fmt.Fprintln(s.progress, "Waiting for the last answers and deliveries, and reading everything back.")
		}
	}
}
