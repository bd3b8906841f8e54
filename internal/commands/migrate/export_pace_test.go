package migrate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyLongRoundsThatGainNothingAreOutpaced(t *testing.T) {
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
		{map[string]int{"key%d": 100}, []string{""}},
		{nil, nil},
	} {
		var keys []string
		for format, n := range c.keys {
			for i := range n {
				keys = append(keys, fmt.Sprintf(format, i))
			}
		}
		if got := busiest(keys); !slices.Equal(got, c.want) {
			t.Errorf("%v: got %q, want %q", c.keys, got, c.want)
		}
	}
}

func TestAnOutpacedExportFencesOnlyIfItsBacklogFitsAFreeze(t *testing.T) {
	for backlog, want := range map[int]struct{ steady, refused bool }{50: {}, 100: {steady: true}, 200: {refused: true}} {
		l := &line{pending: map[string]keyValue{"/queue/a": {}}}
		for i := range backlog {
			l.pending[fmt.Sprint("/services/", i)] = keyValue{}
		}
		const round = 8 * time.Second
		now := time.Now()
		m := &exporter{lines: map[lineID]*line{{}: l}, pace: pace{began: now.Add(-round), took: round, backlog: 100, behind: 1}}
		err := m.keepPace(now)
		if m.pace.steady != want.steady || (err != nil) != want.refused || err != nil && !strings.Contains(err.Error(), `["/services/"]`) {
			t.Errorf("with %d keys after 100 in %v, steady is %v, and the error %v", backlog, round, m.pace.steady, err)
		}
	}
}

func TestOnlyPutsForVersionsAfterTheFirstRoundCountAgainstTheirKeys(t *testing.T) {
	l := &line{pending: map[string]keyValue{"/hot/key": {Key: []byte("/hot/key"), Create: 1, Mod: 100_000, Version: 100_000}}}
	for i := range 5000 {
		l.pending[fmt.Sprint("/quiet/", i)] = keyValue{}
	}
	m, now := &exporter{lines: map[lineID]*line{{}: l}}, time.Now()
	round := func() error {
		refusal := m.keepPace(now)
		if _, err := l.countsFor(nil); err != nil {
			t.Fatal(err)
		}
		m.pace.took = 30 * time.Second
		now = now.Add(m.pace.took)
		return refusal
	}
	for n := range 2 {
		if err := round(); err != nil {
			t.Fatalf("after %d rounds, got %v", n, err)
		}
	}
	if err := fmt.Sprint(round()); !strings.Contains(err, `["/hot/"]`) || !strings.Contains(err, "--will-restart") {
		t.Errorf("after two long rounds, got %v", err)
	}
}

func TestPutsForVersionsThatAreFewOrPastDoNotCount(t *testing.T) {
	for _, earlierRounds := range []int{0, 1} {
		l := &line{through: 1, pending: map[string]keyValue{"/hot/key": {Key: []byte("/hot/key"), Create: 1, Mod: 100_000, Version: 100_000}}}
		for i := range 5000 {
			l.pending[fmt.Sprint("/busy/", i)] = keyValue{}
		}
		m, now := &exporter{lines: map[lineID]*line{{}: l}}, time.Now()
		copies := slices.Repeat([]map[string]keyValue{nil}, earlierRounds)
		for _, copied := range append(copies, map[string]keyValue{"/hot/key": {Version: 99_990}}) {
			if err := m.keepPace(now); err != nil {
				t.Fatal(err)
			}
			if _, err := l.countsFor(copied); err != nil {
				t.Fatal(err)
			}
			m.pace.took = 30 * time.Second
			now = now.Add(m.pace.took)
		}
		if err := fmt.Sprint(m.keepPace(now)); !strings.Contains(err, `["/busy/"]`) || strings.Contains(err, "--will-restart") {
			t.Errorf("after a long round with few of them, and %d with many, got %v", earlierRounds, err)
		}
	}
}
