package state

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// Each entry takes a commit, so a key's delay grows with their number.
func TestALeasesKeyDoesNotWaitForACrowdOfEmptyLeases(t *testing.T) {
	entriesBehind := func(crowd int64) (entries int) {
		s := newShard(t)
		s.version = version.Newest
		for id := range crowd {
			s.grant(id+2, 10, shardapi.OK)
		}
		s.pass(time.Millisecond)
		s.grant(1, 10, shardapi.OK)
		s.put("lock", nil, 1)
		for s.now += 10 * time.Second; s.Stats().Keys > 0; entries++ {
			if s.apply(); int64(entries) > 1+crowd/choresPerEntry {
				t.Fatalf("behind %d leases, the key is there after %d entries", crowd, entries)
			}
		}
		return entries
	}
	if entries := entriesBehind(100); entries != 1 {
		t.Errorf("behind a few leases, the key goes after %d entries", entries)
	}
	var late error
	if entries := entriesBehind(10_000); entries > 2 {
		late = fmt.Errorf("the key goes after %d entries", entries)
	}
	knownbug.Shows(t, "a lease ends late behind a crowd of others", late)
}
