package state

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestTheNewestExpiredPartOutlastsAnyNumberOfOthers(t *testing.T) {
	const many = 3 * mostExpiredParts
	e, newest := expiredParts{}, expiredPart{id: -1, number: many}
	e.add("down", newest)
	for i := range uint64(many) {
		e.add("down", expiredPart{id: int64(i), number: i})
		e.add("up", expiredPart{id: int64(many + i), number: many + 1 + i})
	}
	if home, last := e.last(newest.id); home != "down" || last != newest || len(e[homeEpoch{home: "down"}].parts) != mostExpiredParts {
		t.Errorf("it remembers %+v of %q, among %d", last, home, len(e[homeEpoch{home: "down"}].parts))
	}
}

func TestOnlyTheDatesOfOldEpochsPartsAreKept(t *testing.T) {
	e := expiredParts{}
	for epoch := uint64(1); epoch <= rememberedEpochs+1; epoch++ {
		e.add("home", expiredPart{id: int64(epoch), number: epoch, listedAt: epoch<<epochShift + 7})
	}
	_, first := e.last(1)
	_, second := e.last(2)
	if forgot := e.forgot("home"); first.number != 0 || second.number != 2 || !slices.Equal(forgot, []uint64{1<<epochShift + 7}) {
		t.Errorf("it remembers %+v and %+v, and has forgotten the dates %v", first, second, forgot)
	}
}

// The expected values are those that the last release of cluster version 10 gives for the same entries.
func TestALogOfVersion10ForgetsThePartsThatItForgotThen(t *testing.T) {
	const extra = 3
	s := newShard(t)
	s.version = datesListings
	var last shardapi.PartChange
	for id := range int64(mostExpiredParts + extra) {
		last = s.makePart(id+1, 1, 0)
		last.ListedAt = uint64(id + 1)
		s.do(shardapi.OpPartRenew, last.Append(nil), shardapi.OK)
	}
	for s.Stats().Leases > 0 {
		s.pass(time.Minute)
	}
	s.restore(s.disk())
	same(t, "the forgotten dates", fmt.Sprint(s.leases.expired.forgot(last.Home)), fmt.Sprint([]int{extra}))
	same(t, "a remembered part's number", s.makePart(extra+1, 1, 0).Number, last.Number-mostExpiredParts+1)
	same(t, "a forgotten part's number", s.makePart(extra, 1, 0).Number, last.Number+1)
	same(t, "the snapshot's hash", fmt.Sprintf("%.8x", sha256.Sum256(s.disk())), "6c6aee5a36907d02")
}
