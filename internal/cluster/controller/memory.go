package controller

import (
	"cmp"
	"time"
)

// A Memory has the conditions that one decision found to hold. The next forgets any that it does not find again.
type Memory map[condition]memo

// A condition is something that counts only once it has lasted.
type condition struct{ kind, of string }

type memo struct {
	since   time.Time
	failure error // of an attempt
}

// lasted returns for how long a condition has held, which it does now.
func (r *round) lasted(c condition) time.Duration {
	r.Noted[c] = memo{since: cmp.Or(r.Memory[c].since, r.Now)}
	return r.Now.Sub(r.Noted[c].since)
}

// held reports whether a condition, which holds now, did so before this round's questions were asked.
func (r *round) held(c condition) bool {
	_, before := r.Memory[c]
	r.lasted(c)
	return before
}

// keep is for a condition of which this round knows nothing.
func (r *round) keep(c condition) { r.Noted[c] = r.Memory[c] }

// attempt calls try, which is costly, unless that has failed within the last rest.
func (r *round) attempt(c condition, rest time.Duration, try func() error) error {
	last := r.Memory[c]
	if last.failure == nil || r.Now.Sub(last.since) >= rest {
		last = memo{r.Now, try()}
	}
	r.Noted[c] = last
	return last.failure
}
