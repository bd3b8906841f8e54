package migrate

import (
	"slices"
	"testing"
)

func TestWhichLocksMayHaveAWaiter(t *testing.T) {
	type leases = map[string]int64
	for name, c := range map[string]struct {
		keys leases
		want []string
	}{
		"holders":        {leases{"/a/1": 1, "/ab/1": 1, "/b/2": 2, "/b/plain": 0}, nil},
		"a waiter":       {leases{"/a/1": 1, "/a/1f": 31, "/a/3": 3, "/b/2": 2}, []string{"/a/"}},
		"a longer name":  {leases{"/a/1": 1, "/a/in/2": 2}, []string{"/a/"}},
		"other names":    {leases{"/a/x": 1, "/a/y": 2, "/a/1": 3}, nil},
		"resumed leader": {leases{"/a/694d77aa9e38260f": 3, "/a/2": 2, "/b/694d77aa9e38260f": 3}, []string{"/a/"}},
		"numbered":       {leases{"/a/1": 1, "/a/12": 8}, nil},
		"readers":        {leases{"/a/read/100": 1, "/a/read/200": 2, "/b/write/300": 3}, nil},
		"read and write": {leases{"/a/read/100": 1, "/a/write/200": 2}, []string{"/a/"}},
		"writers":        {leases{"/a/write/100": 1, "/a/write/200": 2}, []string{"/a/"}},
	} {
		var l lockKeys
		for key, lease := range c.keys {
			l.note(&keyValue{Key: []byte(key), Lease: lease, Version: 1})
		}
		if got := l.contended(); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		for key := range c.keys {
			l.note(&keyValue{Key: []byte(key)})
		}
		if got := l.contended(); len(got) > 0 {
			t.Errorf("%s: with every key deleted, got %q", name, got)
		}
	}
}

func TestAResumedLeaderWithAShortLeaseIDHasItsWaiterNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		key            string
		lease, version int64
		want           []string
	}{
		"resumed":              {"/a/1", 3, 2, []string{"/a/"}},
		"seven digits":         {"/a/abcdef0", 3, 2, []string{"/a/"}},
		"a negative ID":        {"/a/-1", 3, 5, []string{"/a/"}},
		"never put again":      {"/a/1", 3, 1, nil},
		"of the same session":  {"/a/1", 2, 2, nil},
		"with no lease":        {"/a/1", 0, 2, nil},
		"not named for an ID":  {"/a/leader", 3, 2, nil},
		"with a leading zero":  {"/a/01", 3, 2, nil},
		"of another election":  {"/b/1", 3, 2, nil},
		"after the waiter too": {"/a/f", 3, 2, []string{"/a/"}},
	} {
		var l lockKeys
		l.note(&keyValue{Key: []byte(c.key), Lease: c.lease, Version: c.version})
		l.note(&keyValue{Key: []byte("/a/2"), Lease: 2, Version: 1})
		for lease, key := range []string{"/plain/10", "/plain/11", "/plain/12"} {
			l.note(&keyValue{Key: []byte(key), Lease: int64(lease), Version: 2})
		}
		if got := l.contended(); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
