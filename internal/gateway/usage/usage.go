// Package usage tells an operator who costs the apiservers most, and lets them cap that user for a time. Neither needs an apiserver.
package usage

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A report covers between one and two periods.
	period = 10 * time.Second
	// Callers can make resources up. Past mostKeys in a period, new ones are counted by user alone, and past twice that all together.
	mostKeys = 4096
)

// A Key is a sort of request. In a cap, an empty resource or verb stands for all.
type Key struct {
	User     string `json:"user"`
	Resource string `json:"resource"`
	Verb     string `json:"verb"`
}

// A Tally counts one key's requests. It is safe for concurrent use.
type Tally struct{ passed, refused, bytes, waited atomic.Int64 }

// Passed counts a request that was answered, after so long at an apiserver.
func (t *Tally) Passed(atAPIServer time.Duration) {
	t.passed.Add(1)
	t.waited.Add(int64(atAPIServer))
}

// Refused counts a request that the gateway has turned away.
func (t *Tally) Refused() { t.refused.Add(1) }

// Brought counts bytes of an answer.
func (t *Tally) Brought(bytes int) { t.bytes.Add(int64(bytes)) }

// A Row has one key's rates.
type Row struct {
	Key
	Passed  float64 `json:"passed_per_s"`
	Refused float64 `json:"refused_per_s"`
	Bytes   float64 `json:"bytes_per_s"`
	// Busy is how many of its requests apiservers were working on, on average.
	Busy float64 `json:"busy"`
}

func (r Row) plus(o Row) Row {
	return Row{o.Key, r.Passed + o.Passed, r.Refused + o.Refused, r.Bytes + o.Bytes, r.Busy + o.Busy}
}

// A Ledger has the tallies of the latest requests. It is safe for concurrent use.
type Ledger struct {
	mu                sync.RWMutex
	current, previous tallies
}

type tallies struct {
	since time.Time
	of    map[Key]*Tally
}

// NewLedger returns an empty ledger.
func NewLedger() *Ledger {
	now := time.Now()
	return &Ledger{current: tallies{now, map[Key]*Tally{}}, previous: tallies{since: now}}
}

// Tally returns where a key's requests are counted now.
func (l *Ledger) Tally(key Key) *Tally {
	l.mu.RLock()
	tally, since := l.current.of[key], l.current.since
	l.mu.RUnlock()
	if tally != nil && time.Since(since) < period {
		return tally
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turnLocked()
	of := l.current.of
	if of[key] == nil && len(of) >= mostKeys {
		key = Key{User: key.User}
	}
	if of[key] == nil && len(of) >= 2*mostKeys {
		key = Key{}
	}
	if of[key] == nil {
		of[Key{strings.Clone(key.User), strings.Clone(key.Resource), key.Verb}] = new(Tally) // so that no request's head is kept
	}
	return of[key]
}

// turnLocked begins a new period, if that is due.
func (l *Ledger) turnLocked() {
	now := time.Now()
	age := now.Sub(l.current.since)
	switch {
	case age < period:
		return
	case age < 2*period:
		l.previous = l.current
	default:
		l.previous = tallies{since: now.Add(-period)}
	}
	l.current = tallies{now, map[Key]*Tally{}}
}

// Rows returns the rates of the last 10 to 20 seconds, in no order. A key can have two rows, which add up.
func (l *Ledger) Rows() (rows []Row) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turnLocked()
	seconds := max(time.Since(l.previous.since), time.Second).Seconds()
	for _, part := range []tallies{l.previous, l.current} {
		for key, t := range part.of {
			rate := func(count *atomic.Int64) float64 { return float64(count.Load()) / seconds }
			rows = append(rows, Row{key, rate(&t.passed), rate(&t.refused), rate(&t.bytes), rate(&t.waited) / float64(time.Second)})
		}
	}
	return rows
}
