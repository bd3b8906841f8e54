package doorman

import (
	"fmt"
	"slices"
	"time"
)

// A verdict must stand for this long, and in two surveys, before a door moves. The news of an election reaches routers a moment apart.
const standsFor = 500 * time.Millisecond

// A report is what a survey learned of another router of a port.
type report struct {
	router    string
	near      bool     // it runs on this machine
	silent    bool     // it neither answered nor refused
	answered  bool     // or else it is silent, or not running
	reached   []string // the Raft groups whose leaders it says that it reaches
	unreached []string // in a view, the port's other groups
}

// A view is all that is known of one port.
type view struct {
	groups    int
	unreached []string // by this router
	others    []report
	stranded  bool // most machines of the default shard are silent too
}

// whyLeave says why a client would be better off at another router, or returns "". A near client is one on this machine.
func (v view) whyLeave(near bool) string {
	others := v.others
	if near && slices.ContainsFunc(others, func(r report) bool { return r.near }) { // it has been given only this machine's routers
		others = slices.DeleteFunc(slices.Clone(others), func(r report) bool { return !r.near })
	}
	for _, r := range others {
		lacksAnother := slices.ContainsFunc(r.unreached, func(group string) bool { return !slices.Contains(v.unreached, group) })
		gained := slices.IndexFunc(v.unreached, func(group string) bool { return !slices.Contains(r.unreached, group) })
		if r.answered && !lacksAnother && gained >= 0 {
			return fmt.Sprintf("it cannot reach %s, and %s can", v.unreached[gained], r.router)
		}
	}
	if v.stranded && len(v.unreached) == v.groups && slices.ContainsFunc(others, func(r report) bool { return r.silent && !r.near }) {
		return fmt.Sprintf("it cannot reach %s, and its machine seems to be cut off", v.unreached[0])
	}
	return ""
}

// A latch holds a door still until the opposite verdict has stood for a while. It reads no clock.
type latch struct {
	why          string    // the door is shut unless this is empty
	doubtedSince time.Time // when the first of the surveys began that have disagreed since
}

// hear takes the verdict of a survey that ran from began to ended.
func (l *latch) hear(why string, began, ended time.Time) {
	switch {
	case (why == "") == (l.why == ""), !l.doubtedSince.IsZero() && ended.Sub(l.doubtedSince) >= standsFor:
		*l = latch{why: why}
	case l.doubtedSince.IsZero():
		l.doubtedSince = began
	}
}
