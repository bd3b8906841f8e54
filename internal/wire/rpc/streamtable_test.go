package rpc

import (
	"math/rand/v2"
	"testing"
)

func TestAStreamTableActsAsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, model := streamTable{others: map[uint32]*stream{}}, map[uint32]*stream{}
	for range 50_000 {
		id := 1 + 2*random.Uint32N(3*streamSlots)
		if got := table.get(id); got != model[id] || table.count != len(model) {
			t.Fatalf("stream %d is %p among %d, want %p among %d", id, got, table.count, model[id], len(model))
		}
		if s := model[id]; s != nil {
			table.remove(s)
			delete(model, id)
		} else {
			model[id] = &stream{id: id}
			table.add(model[id])
		}
	}
	for s := range table.all() {
		table.remove(s)
		delete(model, s.id)
	}
	if table.count != 0 || len(model) != 0 {
		t.Errorf("after removing all, the count is %d and %d were not visited", table.count, len(model))
	}
}
