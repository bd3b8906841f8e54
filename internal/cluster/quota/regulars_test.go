package quota

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestARegularFloodThatAsksMoreThanNodesHasAFlowOfItsOwn(t *testing.T) {
	start := time.Now()
	r := NewRenewals(start)
	flowOf := func(key string, size int, every time.Duration) admission.Flow {
		renew(r, start, []byte(key), true)
		_, interval := r.Ask(start.Add(every), []byte(key))
		ticket := admission.Ticket{Cost: admission.Cost(size)}.ForRenewal(interval)
		if !ticket.Regular {
			t.Fatalf("%s is no regular", key)
		}
		return ticket.Flow
	}
	if flowOf("flood", 1800, 5500*time.Millisecond) == flowOf("node", 600, 10*time.Second) {
		t.Error("they share a flow")
	}
}

func TestRegularsOutliveTheirRouter(t *testing.T) {
	start := time.Now()
	before, after := NewRenewals(start), NewRenewals(start.Add(time.Second))
	for i := range 1000 {
		renew(before, start, fmt.Append(nil, "node", i), true)
	}
	saved, changed := before.Save()
	if _, again := before.Save(); !changed || again {
		t.Errorf("the table counts as changed: %v, and with no new key: %v", changed, again)
	}
	after.Load(append(saved, "torn"...))
	for i := range 1000 {
		if !renew(after, start.Add(2*time.Second), fmt.Append(nil, "node", i), true) {
			t.Fatalf("node %d is forgotten", i)
		}
	}
	if renew(after, start.Add(2*time.Second), []byte("other"), true) {
		t.Error("a new key is a regular")
	}
}
