package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// An Outcome is how a request ended.
type Outcome int

// The outcomes, as Tally counts them.
const (
	Stored Outcome = iota
	Refused
	Unknown
	Unsent
)

// A Recorder collects one process's measurements until they are taken. The zero value is ready.
type Recorder struct {
	mu     sync.Mutex
	flows  map[string]*Flow
	counts map[string]int64
	wrong  []string
	unread []string
}

// Flow returns the flow with that name, which it makes at first use.
func (r *Recorder) Flow(name string) *Flow {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.flows == nil {
		r.flows = map[string]*Flow{}
	}
	if r.flows[name] == nil {
		r.flows[name] = new(Flow)
	}
	return r.flows[name]
}

// Count adds n to a named count.
func (r *Recorder) Count(name string, n int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[string]int64{}
	}
	r.counts[name] += n
}

// Wrong records a wrong answer, which fails the drill.
func (r *Recorder) Wrong(format string, args ...any) {
	r.Count(WrongAnswers, 1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.wrong) < maxExamples {
		r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
	}
}

// Unchecked records a final read that failed, which fails the drill.
func (r *Recorder) Unchecked(of string, err error) {
	r.Count(Unchecked, 1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unread) < maxExamples {
		r.unread = append(r.unread, fmt.Sprintf("the final read of %s: %v", of, err))
	}
}

// Take returns all that was recorded since the last call.
func (r *Recorder) Take() Sample {
	r.mu.Lock()
	s := Sample{Flows: map[string]Tally{}, Errors: map[string]int64{}, Counts: r.counts, Wrong: r.wrong}
	for _, why := range r.unread {
		s.Errors[why]++
	}
	r.counts, r.wrong, r.unread = nil, nil, nil
	flows := maps.Clone(r.flows)
	r.mu.Unlock()

	for name, f := range flows {
		var tallies []Tally
		for i := range f.stripes {
			if p := f.stripes[i].take(); p != nil {
				p.Write, p.Refusal = freeze(p.write), freeze(p.refusal)
				p.Delivery, p.Lateness = freeze(p.delivery), freeze(p.lateness)
				tallies = append(tallies, p.Tally)
				for message, n := range p.errors {
					s.Errors[name+": "+message] += n
				}
			}
		}
		s.Flows[name] = sum(tallies)
	}
	return s
}

// A Flow records one stream of like requests.
type Flow struct {
	stripes    [8]stripe
	lastStored time.Time // guarded by the first stripe's lock
}

// A stripe holds a part of a Flow's counts. Under one lock, an overload's refusals would queue in the generator.
type stripe struct {
	mu     sync.Mutex
	period *period // nil until it is needed
	_      [48]byte
}

// lock locks the first stripe, or any if that is busy and any will do.
func (f *Flow) lock(anyWillDo bool) *stripe {
	s := &f.stripes[0]
	if !s.mu.TryLock() {
		if anyWillDo {
			s = &f.stripes[1+rand.IntN(len(f.stripes)-1)]
		}
		s.mu.Lock()
	}
	if s.period == nil {
		s.period = newPeriod()
	}
	return s
}

// period is a Tally in the making.
type period struct {
	Tally
	write, refusal, delivery, lateness *hdrhistogram.Histogram
	errors                             map[string]int64
}

func newPeriod() *period {
	return &period{write: newCounts(), refusal: newCounts(), delivery: newCounts(), lateness: newCounts(), errors: map[string]int64{}}
}

func (s *stripe) take() *period {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.period
	s.period = nil
	return last
}

// Offer counts n requests that have fallen due, the first of them that long ago.
func (f *Flow) Offer(n int64, late time.Duration) {
	s := f.lock(true)
	defer s.mu.Unlock()
	s.period.Offered += n
	observe(s.period.lateness, late, n)
}

// Finish records how an offered request ended and, unless it was stored, why.
func (f *Flow) Finish(due time.Time, outcome Outcome, why string) {
	latency := time.Since(due)
	s := f.lock(outcome != Stored)
	defer s.mu.Unlock()
	p := s.period
	switch outcome {
	case Stored:
		p.Stored++
		observe(p.write, latency, 1)
		if now := due.Add(latency); now.After(f.lastStored) {
			if !f.lastStored.IsZero() {
				p.LongestGap = max(p.LongestGap, now.Sub(f.lastStored))
			}
			f.lastStored = now
		}
		return
	case Refused:
		p.Refused++
		observe(p.refusal, latency, 1)
	case Unknown:
		p.Unknown++
		observe(p.write, latency, 1)
	case Unsent:
		p.Unsent++
	}
	if len(p.errors) < maxExamples || p.errors[why] > 0 {
		p.errors[why]++
	}
}

// Time records one thing that began then, outside any schedule, and has just succeeded.
func (f *Flow) Time(began time.Time) {
	f.Offer(1, 0)
	f.Finish(began, Stored, "")
}

// Deliver records that a watcher got a write that long after it was due.
func (f *Flow) Deliver(latency time.Duration) {
	s := f.lock(true)
	defer s.mu.Unlock()
	s.period.Delivered++
	observe(s.period.delivery, latency, 1)
}
