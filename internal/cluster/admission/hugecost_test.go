package admission

import "testing"

func TestOneHugeCostDoesNotStarveItsLevel(t *testing.T) {
	const backlog, cost = 1000, 64 << 10
	q := NewQueue[string]()
	q.Push(0, Ticket{Level: High, Flow: 1, Cost: 2 << 30}, "huge")
	q.Pop(0)
	for i := range backlog {
		q.Push(0, Ticket{Level: Critical, Flow: Flow(10 + i), Cost: cost}, "backlog")
	}
	q.Push(0, Ticket{Level: High, Flow: 2, Cost: cost}, "neighbour")
	for q.Len() > 1 {
		if item, _ := q.Pop(0); item == "neighbour" {
			return
		}
	}
	t.Error("another flow of the level waited for the whole backlog of another level")
}
