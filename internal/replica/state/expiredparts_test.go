package state

import "testing"

func TestTheNewestExpiredPartOutlastsAnyNumberOfOthers(t *testing.T) {
	const many = 3 * mostExpiredParts
	e, newest := expiredParts{}, expiredPart{id: -1, number: many}
	e.add("down", newest)
	for i := range uint64(many) {
		e.add("down", expiredPart{id: int64(i), number: i})
		e.add("up", expiredPart{id: int64(many + i), number: many + 1 + i})
	}
	if home, last := e.last(newest.id); home != "down" || last != newest || len(e["down"]) != mostExpiredParts {
		t.Errorf("it remembers %+v of %q, among %d", last, home, len(e["down"]))
	}
}
