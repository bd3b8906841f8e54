// Package simulation runs one shard on a simulated clock, network and disk,
// breaks it at random, and checks what it promises. A seed decides everything,
// so a failure can be replayed.
//
// Packages consensus, wal, state, proposer, session and admission run as they do in the product.
// What drives them there, the goroutines of packages replica and shardclient, is played
// here by process and router, with any delay between two steps.
//
// A run has three acts:
//
//  1. Clients work while faults come and go (faults.go), and replicas may move, join and leave (members.go).
//  2. The faults end, and every replica must come back, agree, and let the
//     leases expire.
//  3. A minority with the leader in it fails for good, and the rest must carry on.
//
// All along, a history checks each applied entry and each answer (history.go).
// A striped shard is several such groups (stripes.go).
// A run uses one goroutine and shares nothing with another.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
)

// How long the shard may take, in simulated time.
const (
	recoveryLimit = 30 * time.Second
	failoverLimit = 10 * time.Second
)

// A Result says what happened in a run.
type Result struct {
	Counts      map[string]int // of faults, answers and rare paths, by name
	Fingerprint uint64         // of the times of all events
}

// A world is one Raft group, its faults and its clients.
type world struct {
	*scheduler
	shard *stripedShard // nil unless this is one group of a striped shard
	operator
	largest              int // the most replicas that may be wanted
	byAddress            map[string]*machine
	rand                 *rand.Rand
	trace                *slog.Logger
	counts               map[string]int
	network              network
	history              history
	machines             []*machine
	clients              []*client
	undos                []func()      // end the faults so far
	bestPlaced, inTheWay uint64        // replicas, or 0
	calm                 bool          // faults have ended
	fillsTake            time.Duration // at most; see fillDelay
	keepsLogFrom         uint64        // no entry from here on is truncated; or 0
	normal               bool          // its class, if it has three replicas at most
	dozes                bool          // as a stripe does
	inflightBytes        uint64        // or 0 for the usual
	leapBytes            int64         // or 0, with which a follower leaps however little it has missed
	clockSkip            time.Duration // that has passed for seals alone
}

// A violation is a broken promise. It unwinds the run as a panic.
type violation struct{ error }

func violated(format string, args ...any) { panic(violation{fmt.Errorf(format, args...)}) }

// must ends the run on an error that no fault explains.
func must(err error) {
	if err != nil {
		violated("unexpected error: %w", err)
	}
}

// Run plays the run that seed stands for, and returns the first broken promise.
// If trace is not nil it gets the faults, the answers and the replicas' logs.
func Run(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	return play(seed, []*world{w}, w.playActs)
}

func play(seed uint64, groups []*world, acts func()) (result Result, err error) {
	w := groups[0]
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %w", seed, w.now, cause.error)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
		}
		for _, w := range groups {
			w.stop()
		}
		result = Result{w.counts, w.fingerprint}
	}()
	acts()
	return result, nil
}

// survivesFaults ends them. After a disaster, and only then, the operator may step in.
func (w *world) survivesFaults() bool {
	w.endFaults()
	return w.countAmnesiacs() <= w.minority() || w.runUntil(recoveryLimit/3, w.writesSince(w.now)) || w.forceRecovery()
}

func (w *world) playActs() {
	total := pick(w, 1, 3, 3, 3, 3, 5, 5, 5, 5)
	w.bestPlaced, w.inTheWay = pick(w, uint64(0), 1), 2
	if w.chance(0.6) {
		w.addMachines(total + pick(w, 1, 2))
		w.keepChanging(total)
	}
	w.start(min(total, pick(w, 1, 3, 3, 5, 5, 5, 5, 5)), total)
	w.planFaults()
	w.runFor(w.between(2*time.Second, 8*time.Second) + 3*w.fillsTake)
	if !w.survivesFaults() {
		return
	}
	w.awaitRecovery()
	w.awaitFailover()
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{scheduler: new(scheduler), rand: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}, byAddress: map[string]*machine{}, trace: slog.New(slog.DiscardHandler)}
	if trace != nil {
		w.trace = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(a.Key, w.now.Round(time.Microsecond))
			}
			return a
		}}))
	}
	w.network, w.history = newNetwork(w), newHistory(w)
	return w
}

// newGroup returns another world on the same clock and dice.
func (w *world) newGroup(name string) *world {
	other := &world{scheduler: w.scheduler, rand: w.rand, counts: w.counts, byAddress: map[string]*machine{}, trace: w.trace.With("group", name)}
	other.network, other.history = newNetwork(other), newHistory(other)
	return other
}

func (w *world) stop() {
	for _, m := range w.machines {
		if m.process != nil {
			m.process.end()
		}
	}
}

func (w *world) start(founders, total int) {
	w.startMachines(founders, total)
	for id := range uint64(3) {
		c := newClient(w, id)
		c.work()
		w.clients = append(w.clients, c)
	}
}

func (w *world) addMachines(total int) {
	for len(w.machines) < total {
		m := newMachine(w, uint64(len(w.machines)+1))
		w.machines, w.byAddress[m.place().Address] = append(w.machines, m), m
	}
}

func (w *world) startMachines(founders, total int) {
	w.addMachines(total)
	w.largest, w.operator = total, operator{listings: [][]roster.Member{nil}, done: true, voting: founders}
	for _, m := range w.machines[:founders] {
		m.member, w.wanted = m.id, append(w.wanted, m.place())
		w.listings[0] = append(w.listings[0], roster.Member{ID: m.member, Place: m.place()})
	}
	for _, m := range w.machines[:founders] {
		m.found()
		m.startAfter(w.between(0, 100*time.Millisecond))
	}
	if founders < total {
		w.after(w.between(0, 2*time.Second), func() { w.resize(total) })
	}
}

// awaitRecovery is the second act.
func (w *world) awaitRecovery() {
	w.require(recoveryLimit, "no write succeeds after the faults", w.writesSince(w.now))
	for _, c := range w.clients {
		c.leasing = false
	}
	w.require(recoveryLimit, "the members do not become as wanted", func() bool { return w.done })
	w.require(recoveryLimit, "a replica does not come back", func() bool {
		return w.done && !slices.ContainsFunc(w.inUse(), func(m *machine) bool {
			return m.process == nil || m.process.stopped != nil || m.amnesiac || m.newcomer || !m.process.node.Status().Healthy
		})
	})
	w.require(recoveryLimit, "a lease does not expire", w.history.leasesEnded)
	target := w.history.lastIndex
	w.require(recoveryLimit, "a replica does not catch up", func() bool {
		return w.done && !slices.ContainsFunc(w.inUse(), func(m *machine) bool {
			return m.process == nil || m.process.applied.Index < target || m.process.store.Stats().Incomplete
		})
	})
}

// forceRecovery plays the operator, who chooses the most current log that can
// be forced. It reports false if there is none.
func (w *world) forceRecovery() bool {
	for _, m := range w.machines {
		m.learn()
		m.startAfter(0)
	}
	w.require(recoveryLimit, "a replica does not start", func() bool {
		return !slices.ContainsFunc(w.inUse(), func(m *machine) bool { return m.process == nil })
	})
	for _, m := range w.byLog() {
		if p := m.process; p.log.Gap().After != 0 && p.node.Force(w.history.epoch+1) != nil {
			w.runFor(time.Second) // in which it drops what follows its gap
		}
		if m.process.node.Force(w.history.epoch+1) == nil {
			w.note("forced recovery", "replica", m.id)
			w.history.beginEpoch()
			for i, other := range w.inUse() {
				if other != m && (w.chance(0.8) || i <= len(w.inUse())/2) {
					_ = other.process.node.Yield(w.history.epoch) // one that refuses gives way to the majority
				}
			}
			for _, c := range w.clients {
				c.restart()
			}
			w.steer()
			return true
		}
	}
	return false
}

// byLog returns the machines in use, which must be running, with the most current log first.
func (w *world) byLog() []*machine {
	return slices.SortedStableFunc(slices.Values(w.inUse()), func(a, b *machine) int {
		x, y := a.process.node.Status().Last, b.process.node.Status().Last
		return cmp.Or(cmp.Compare(y.Term, x.Term), cmp.Compare(y.Index, x.Index))
	})
}

// awaitFailover is the third act.
func (w *world) awaitFailover() {
	if w.minority() == 0 {
		return
	}
	var leader *machine
	w.require(recoveryLimit, "no replica leads", func() bool {
		leader = w.leader()
		return leader != nil
	})
	w.failForGood(leader)
	if w.minority() > 1 {
		w.failForGood(pick(w, w.inUse()...))
	}
	w.require(failoverLimit, "no write succeeds with a minority down", w.writesSince(w.now))
}

// writesSince reports whether a write begun after start has been acknowledged.
func (w *world) writesSince(start time.Duration) func() bool {
	return func() bool { return w.history.newestAckedBegan > start }
}

func (w *world) require(limit time.Duration, otherwise string, done func() bool) {
	if w.runUntil(limit, done) {
		return
	}
	err := fmt.Errorf("no progress: %s in %v", otherwise, limit)
	for _, m := range w.machines {
		if m.process != nil {
			err = errors.Join(err, fmt.Errorf("replica %d: %+v", m.id, m.process.node.Status()))
		}
	}
	panic(violation{err})
}

func (w *world) minority() int { return (w.voting - 1) / 2 }

// leader returns a machine that believes it leads, or nil.
func (w *world) leader() *machine {
	for _, m := range w.machines {
		if m.process != nil && m.process.node.Serving() {
			return m
		}
	}
	return nil
}

// note counts and traces an occurrence.
func (w *world) note(what string, args ...any) {
	w.counts[what]++
	w.trace.Info(what, args...)
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.rand.Int64N(int64(hi-lo)+1))
}

// upTo draws a span of any order of magnitude from a thousandth of most to most.
func (w *world) upTo(most time.Duration) time.Duration { return w.between(0, most>>w.rand.IntN(10)) }

func pick[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }
