package migrate

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// etcd makes one revision for a request, and a shard can make them faster than that. No export could then keep every key's order
// and end. So when the rounds stay too long for a freeze, it fences if a longer one has room for what is left, and else names the prefixes to slow down.

// longestSteadyRound leaves a freeze time for its other steps, and for a round that takes longer than expected.
const longestSteadyRound = livecopy.MaxFreeze * 3 / 5

// A pace is how the ordering keeps up with the cluster.
type pace struct {
	began   time.Time     // of the last ordering
	took    time.Duration // by it
	backlog int           // its keys
	behind  int           // the rounds in a row that were too long, and left about as much to do
	rounds  int           // that have begun
	steady  bool          // the rounds get no shorter, and a freeze has room for one
}

// outpaced takes the backlog of a new round. One slow round proves nothing, since etcd may have paused,
// unless it had much to do and was far too long. The next would then be longer still.
func (p *pace) outpaced(now time.Time, backlog int) bool {
	if p.behind++; now.Sub(p.began) < livecopy.LongestRound || p.took < livecopy.LongestRound/2 || backlog < p.backlog*3/4 {
		p.behind = 0
	}
	const much = 5000
	far := p.took > livecopy.MaxFreeze && p.backlog >= much
	p.began, p.backlog, p.rounds = now, backlog, p.rounds+1
	return p.behind >= 2 || p.behind == 1 && far
}

// keepPace fails if etcd cannot follow, and would not catch up in a freeze.
func (m *exporter) keepPace(now time.Time) error {
	var keys, raised []string
	for _, l := range m.lines {
		keys = slices.AppendSeq(keys, maps.Keys(l.pending))
		raised = append(raised, l.raised...)
	}
	if m.pace.rounds == 1 && len(raised) > m.pace.backlog {
		m.pace.took = 0 // It went on the keys' past versions, which are made only once.
	}
	expected := now.Sub(m.pace.began).Seconds() * float64(len(keys)) / float64(max(m.pace.backlog, 1))
	outpaced := m.pace.outpaced(now, len(keys))
	if m.pace.steady = outpaced && expected < longestSteadyRound.Seconds(); !outpaced || m.pace.steady {
		return nil
	}
	remedy := "slow down or stop their writers"
	if len(raised) > len(keys) {
		remedy += ", or give them to --will-restart if their clients compare no versions or will all be restarted"
	}
	return fmt.Errorf("the keys under %q change faster than etcd can take them in order, and a freeze would take %.0f s: "+
		"%s, and repeat the command", busiest(append(keys, raised...)), expected, remedy)
}

// busiest returns long prefixes that cover at least half of the keys.
func busiest(keys []string) (prefixes []string) {
	for all := len(keys); len(keys) > all/2; {
		prefix := ""
		for {
			counts := map[string]int{}
			for _, key := range keys {
				if rest, under := strings.CutPrefix(key, prefix); under && strings.Contains(rest, "/") {
					counts[key[:len(prefix)+strings.Index(rest, "/")+1]]++
				}
			}
			maps.DeleteFunc(counts, func(_ string, n int) bool { return n*10 < all })
			if len(counts) == 0 {
				break
			}
			prefix = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
		}
		prefixes = append(prefixes, prefix)
		keys = slices.DeleteFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) })
	}
	return prefixes
}
