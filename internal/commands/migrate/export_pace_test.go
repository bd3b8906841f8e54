package migrate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestOnlyLongRoundsThatGainNothingGiveUpOrder(t *testing.T) {
	type round struct {
		backlog int
		seconds int
	}
	for name, c := range map[string]struct {
		rounds []round
		want   bool
	}{
		"steady":       {[]round{{9000, 6}, {9000, 6}, {9000, 6}}, true},
		"growing":      {[]round{{100, 6}, {200, 12}, {400, 24}}, true},
		"far behind":   {[]round{{9000, 30}, {20000, 70}}, true},
		"a long pause": {[]round{{10, 30}, {9000, 4}, {9000, 4}}, false},
		"shrinking":    {[]round{{8000, 80}, {4000, 40}, {2000, 20}, {1000, 10}}, false},
		"short":        {[]round{{9000, 4}, {9000, 4}, {9000, 4}, {9000, 4}}, false},
		"a pause":      {[]round{{10, 0}, {10, 9}, {9000, 4}, {9000, 4}}, false},
	} {
		p, now, got := pace{}, time.Now(), false
		for _, r := range c.rounds {
			got = p.outpaced(now, r.backlog) || got
			p.took = time.Duration(r.seconds) * time.Second
			now = now.Add(p.took)
		}
		if got != c.want {
			t.Errorf("%s: outpaced is %v", name, got)
		}
	}
}

func TestTheBusiestPrefixesAreLong(t *testing.T) {
	for _, c := range []struct {
		keys map[string]int
		want []string
	}{
		{map[string]int{"/app/users/%d/name": 90, "/app/queue/%d": 10}, []string{"/app/users/"}},
		{map[string]int{"/a/%d": 40, "/b/%d": 30, "/c/%d": 25, "/queue/%d": 5}, []string{"/a/", "/b/"}},
		{map[string]int{"/jobs/%d": 45, "/registry/a/%d": 30, "/registry/b/%d": 25}, []string{"/registry/a/", "/registry/b/"}},
		{map[string]int{"key%d": 100}, []string{""}},
		{nil, nil},
	} {
		var keys []string
		for format, n := range c.keys {
			for i := range n {
				keys = append(keys, fmt.Sprintf(format, i))
			}
		}
		if got := busiest(keys, "/registry/"); !slices.Equal(got, c.want) {
			t.Errorf("%v: got %q, want %q", c.keys, got, c.want)
		}
	}
}

func TestBusyKeysNamedByTheirLeasesKeepOnlyTheOrderOfCreation(t *testing.T) {
	const through = 1000
	for name, c := range map[string]struct {
		firstCreate int64
		unordered   []string
		turns       int
	}{
		"old keys change":          {1, []string{"/services/"}, 1},
		"new keys change":          {2000, []string{"/services/"}, 101},
		"new keys are all to take": {3000, nil, 101},
	} {
		l := &line{through: through, pending: map[string]keyValue{"/queue/a": {Key: []byte("/queue/a"), Create: 4000, Mod: 4000, Version: 1}}}
		for i := range int64(100) {
			key := fmt.Sprintf("/services/%x", i+1)
			l.pending[key] = keyValue{Key: []byte(key), Create: c.firstCreate + i, Mod: 3000 + i, Version: 1, Lease: i + 1}
		}
		m := &exporter{transfer: &transfer{cluster: &topology.Cluster{EtcdPrefix: "/registry/"}}, lines: map[lineID]*line{{}: l}}
		m.Say, m.pace = t.Logf, pace{took: time.Minute, behind: 1}
		if m.keepPace(); !slices.Equal(m.unordered, c.unordered) || len(l.turns()) != c.turns {
			t.Errorf("%s: gave up %q and has %d turns left, want %q and %d", name, m.unordered, len(l.turns()), c.unordered, c.turns)
		}
	}
}
