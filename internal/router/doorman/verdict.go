package doorman

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A verdict must stand for this long, and in two surveys, before a door moves. The news of an election reaches routers a moment apart.
const standsFor = 500 * time.Millisecond

// Stripes and bulk shards are minor groups. A router that lacks only such, and reaches some other of its port, must have lacked one for this long.
// An overloaded leader is late for some routers and not others, and that is no cause to move everybody's renewals and watches.
const minorLastsFor = 5 * time.Second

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
	passing   []string // those of them that are minor, and not yet missed for long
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
		gained := slices.IndexFunc(v.unreached, func(group string) bool {
			return !slices.Contains(r.unreached, group) && (len(v.unreached) == v.groups || !slices.Contains(v.passing, group))
		})
		if r.answered && !lacksAnother && gained >= 0 {
			return fmt.Sprintf("it cannot reach %s, and %s can", v.unreached[gained], r.router)
		}
	}
	if v.stranded && len(v.unreached) == v.groups && slices.ContainsFunc(others, func(r report) bool { return r.silent && !r.near }) {
		return fmt.Sprintf("it cannot reach %s, and its machine seems to be cut off", v.unreached[0])
	}
	return ""
}

// absences has the time since which each minor Raft group has been unreached. It reads no clock.
type absences map[string]time.Time

// passing takes the groups that are unreached now, and returns the minor ones among them that have not been so for long.
func (a absences) passing(c *topology.Cluster, unreached []string, now time.Time) (groups []string) {
	maps.DeleteFunc(a, func(name string, _ time.Time) bool { return !slices.Contains(unreached, name) })
	for _, name := range unreached {
		if group := c.Shard(name); group != nil && group.Whole == nil && !group.Class.Policy().Floods {
			continue
		}
		if a[name] = cmp.Or(a[name], now); now.Sub(a[name]) < minorLastsFor {
			groups = append(groups, name)
		}
	}
	return groups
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
