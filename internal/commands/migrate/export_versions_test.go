package migrate

import (
	"fmt"
	"strings"
	"testing"
)

func TestVersionsThatAreOutOfReachAreRefused(t *testing.T) {
	l := &line{through: 10, pending: map[string]keyValue{
		"/new": {Key: []byte("/new"), Create: 11, Mod: 20, Version: 5},
		"/old": {Key: []byte("/old"), Create: 1, Mod: 21, Version: 2 * maxCounts},
	}}
	if _, err := l.countsFor(map[string]keyValue{"/old": {Version: 1}}); err == nil || !strings.Contains(err.Error(), `"/old"`) {
		t.Errorf("got %v", err)
	}
	c, err := l.countsFor(map[string]keyValue{"/new": {Version: 9}, "/old": {Version: 2*maxCounts - 8}})
	if err != nil || c.uncreated["/new"] != 3 || c.due["/old"] != 7 {
		t.Errorf("with most of the puts made, got %+v and %v", c, err)
	}
}

func TestKeysThatArePutThreeTimesInARowShareTheirWaitsForEtcd(t *testing.T) {
	l := &line{pending: map[string]keyValue{}}
	for i := range int64(100) {
		key := fmt.Sprint("/jobs/", i)
		l.pending[key] = keyValue{Key: []byte(key), Create: 3*i + 1, Mod: 3*i + 3, Version: 3}
	}
	c, err := l.countsFor(nil)
	if err != nil {
		t.Fatal(err)
	}
	turns := c.asTurns(l.turns())
	if n := c.admit(turns); n != 300 || len(turns) != n || len(c.due) > 0 {
		t.Fatalf("%d of %d turns are admitted, and %v are due", n, len(turns), c.due)
	}
	for i, puts := range turns {
		if len(puts) != 1 || string(puts[0].Key) != fmt.Sprint("/jobs/", i/3) || puts[0].Version != int64(i%3+1) {
			t.Fatalf("turn %d is %+v", i, puts)
		}
	}
}
