package router

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestWhichChangesOfLeaseShortenAKeysLife(t *testing.T) {
	lease := func(ttl, left int64) shardapi.LeaseFacts {
		return shardapi.LeaseFacts{TTL: ttl, Left: time.Duration(left) * time.Second}
	}
	for name, c := range map[string]struct {
		old, next shardapi.LeaseFacts
		want      bool
	}{
		"to one that another apiserver has reused for a minute": {lease(3660, 3660), lease(3660, 3600), false},
		"to one that is due for its keep-alive":                 {lease(60, 60), lease(60, 39), false},
		"to an old one that ends later":                         {lease(3660, 100), lease(3660, 200), false},
		"from one that has ended":                               {lease(0, -5), lease(60, 1), false},
		"to a lower TTL":                                        {lease(3660, 100), lease(600, 600), true},
		"to one that is about to end":                           {lease(3660, 3660), lease(3660, 1), true},
		"to a longer one that is about to end":                  {lease(60, 60), lease(3660, 1), true},
		"by a second small step":                                {lease(3660, 3500), lease(3660, 3400), true},
	} {
		if got := shortensLife(c.old, c.next); got != c.want {
			t.Errorf("a move %s: %t", name, got)
		}
	}
}
