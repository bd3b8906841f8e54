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

// withStalledRevoke returns a home whose lease 1 has some keys, and an intent that the decider never settles. That is "" for the home itself.
func withStalledRevoke(t *testing.T, decider string, keys ...string) *state.Store {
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
	write(shardapi.OpIntend, shardapi.PartChange{LeasePart: lease, Grant: facts.Grant, Replaces: 1 << 62, Left: time.Second, Home: decider}.Append(nil))
	return s
}

func readOf(op shardapi.Op, lease int64) shardapi.ReadRequest {
	return shardapi.ReadRequest{Op: op, Body: etcdwire.AppendInt(nil, 1, lease)}
}

func TestAStalledRevokeHoldsNoReadOfItsDecider(t *testing.T) {
	if revokes := withStalledRevoke(t, "", "key").UnsettledRevokes(); revokes != nil {
		t.Errorf("reads wait for %v", revokes)
	}
}

func TestAGetWaitsForNoRevokeWithoutKeysInItsShard(t *testing.T) {
	for keys, s := range []*state.Store{withStalledRevoke(t, "other"), withStalledRevoke(t, "other", "key")} {
		for op, want := range map[shardapi.Op]int{shardapi.OpGets: keys, shardapi.OpRange: keys, shardapi.OpChanges: keys, shardapi.OpLeaseTimeToLive: 1, shardapi.OpLeaseLeases: 1} {
			if got := len(concerning(readOf(op, 1), s.UnsettledRevokes())); got != want {
				t.Errorf("with %d keys on the lease, read %d waits for %d Revokes", keys, op, got)
			}
		}
		if len(concerning(readOf(shardapi.OpLeaseTimeToLive, 2), s.UnsettledRevokes())) > 0 {
			t.Error("a read of another lease waits")
		}
	}
}

func TestNoReadGetsARevisionThatLeavesAnOverdueRevokeOpen(t *testing.T) {
	s := withStalledRevoke(t, "other", "key")
	waiting := s.UnsettledRevokes()
	if err := s.Apply(state.EncodeEntry(2*time.Second, nil), nil); err != nil {
		t.Fatal(err)
	}
	for op, want := range map[shardapi.Op]shardapi.Code{shardapi.OpGets: shardapi.NoLeader, shardapi.OpFrontier: shardapi.NoLeader, shardapi.OpMoveState: shardapi.OK} {
		q := readOf(op, 0)
		if early, late := awaitRevokes(q, waiting), awaitRevokes(q, concerning(q, s.UnsettledRevokes())); early != want || late != want {
			t.Errorf("read %d got code %d if it had been waiting, and otherwise %d", op, early, late)
		}
	}
}

func TestAStalledRevokeHoldsNoReadOfOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, q, began := withStalledRevoke(t, "other", "key"), readOf(shardapi.OpGets, 0), time.Now()
		var held error
		if awaitRevokes(q, concerning(q, s.UnsettledRevokes())) == shardapi.Resend {
			held = fmt.Errorf("it was sent back after %v", time.Since(began))
		}
		knownbug.Shows(t, "A Revoke of keys in several shards that meets a fault holds up reads of other keys", held)
	})
}
