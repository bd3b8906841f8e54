package state

import (
	"slices"
	"testing"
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
