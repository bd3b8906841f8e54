package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// withStalledRevoke returns a home whose lease 1 has some keys, and an intent that nobody settles.
func withStalledRevoke(t *testing.T, keys ...string) *state.Store {
	s := state.New()
	t.Cleanup(s.Close)
	write := func(op shardapi.Op, body []byte) {
		var code shardapi.Code
		entry := version.Newest.Stamp(state.EncodeEntry(0, shardapi.Command{Op: op, Body: body}.Append(nil)))
		if err := s.Apply(entry, func(_ int, r shardapi.Reply) { code = r.Code }); err != nil || code != shardapi.OK {
			t.Fatalf("operation %d got code %d: %v", op, code, err)
		}
	}
	write(shardapi.OpLeaseGrant, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 600), 2, 1))
	for _, key := range keys {
		write(shardapi.OpPut, etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, []byte(key)), 3, 1))
	}
	lease := shardapi.LeasePart{ID: 1}
	facts, err := shardapi.ParseLeaseFacts(s.Read(shardapi.OpLeaseFacts, lease.Append(nil), nil).Body)
	if err != nil {
		t.Fatal(err)
	}
	write(shardapi.OpIntend, shardapi.PartChange{LeasePart: lease, Grant: facts.Grant, Replaces: 1 << 62, Left: time.Second}.Append(nil))
	return s
}

func TestAStalledRevokeHoldsRenewalsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := withStalledRevoke(t, "key"), time.Now()
		for range 10 {
			if goesOn := awaitRevokes(s.UnsettledRevokes(), true); !goesOn || time.Since(began) != 50*time.Millisecond {
				t.Fatalf("gets have waited for %v, and the last goes on: %t", time.Since(began), goesOn)
			}
		}
	})
}

func TestAGetWaitsForNoRevokeWithoutKeysInItsShard(t *testing.T) {
	for keys, s := range []*state.Store{withStalledRevoke(t), withStalledRevoke(t, "key")} {
		for op, want := range map[shardapi.Op]int{shardapi.OpGets: keys, shardapi.OpRange: keys, shardapi.OpLeaseTimeToLive: 1} {
			if got := len(concerning(op, s.UnsettledRevokes())); got != want {
				t.Errorf("with %d keys on the lease, read %d waits for %d Revokes", keys, op, got)
			}
		}
	}
}

func TestNoReadOfLeasesIsHurriedPastARevoke(t *testing.T) {
	for op, want := range map[shardapi.Op]bool{shardapi.OpGets: true, shardapi.OpLeaseTimeToLive: false, shardapi.OpLeaseLeases: false} {
		if renewalMayNeed(question{ReadRequest: shardapi.ReadRequest{Op: op}}) != want {
			t.Errorf("read %d is hurried: %t", op, !want)
		}
	}
}

func TestAStalledRevokeHoldsNoReadOfOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := withStalledRevoke(t, "key"), time.Now()
		var held error
		if !awaitRevokes(concerning(shardapi.OpGets, s.UnsettledRevokes()), false) {
			held = fmt.Errorf("it was sent back after %v", time.Since(began))
		}
		knownbug.Shows(t, "A Revoke that meets a fault holds up reads of other keys", held)
	})
}
