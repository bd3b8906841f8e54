package migrate

import (
	"errors"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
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
	var l lockKeys
	l.note(&keyValue{Key: []byte("/a/1"), Lease: 3, Version: 2})
	l.note(&keyValue{Key: []byte("/a/2"), Lease: 2, Version: 1})
	var missed error
	if len(l.contended()) == 0 {
		missed = errors.New("no waiter is noticed")
	}
	knownbug.Shows(t, "a resumed leader's short name is taken for a plain key's", missed)
}
