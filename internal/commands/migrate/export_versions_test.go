package migrate

import (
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
