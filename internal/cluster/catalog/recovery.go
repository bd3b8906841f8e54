package catalog

import "example.com/keyspace.git/internal/cluster/access"

// Lost is what a recovery has found out about the revisions that its copy lacks.
type Lost struct {
	Generation int            `json:"generation"`      // none of them had a higher one
	Rules      *access.Config `json:"rules,omitempty"` // what these deny stays denied
	Removed    []string       `json:"removed,omitempty"`
}

// A Leap is the step by which a recovery took the generation past any that was lost. It is no operator's change, so it outdates no file.
type Leap struct {
	From int `json:"from"`
	To   int `json:"to"`
}

// Base returns the generation of the last change by an operator, given the catalog's.
func (l Leap) Base(running int) int {
	if running == l.To {
		return l.From
	}
	return running
}

// Outdates reports whether the catalog's generation has an operator's change that a file's lacks.
func (l Leap) Outdates(running, file int) bool { return file < l.Base(running) }

// HasRecovered reports whether a recovery lies between two revisions, so that the later may not follow from the earlier.
func HasRecovered(earlier, later uint64) bool { return later >= earlier+recoveryJump/2 }
