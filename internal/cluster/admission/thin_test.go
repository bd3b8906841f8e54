package admission

import (
	"testing"
	"time"
)

// The router has one core, which reads requests in the order of their arrival. It could serve all that the shard takes, but not also refuse the rest.
func TestARouterThatIsShortOfCPUKeepsUpWithItsSockets(t *testing.T) {
	const toRefuse, toServe, between = 2 * time.Microsecond, 30 * time.Microsecond, 5 * time.Microsecond
	const calm, end = 4 * time.Second, 8 * time.Second
	q := NewQueue[Flow]()
	var now, emptiedAt, servedAt time.Duration
	var quietWaits []time.Duration
	stored := 0
	for n := 0; now < end; n++ {
		arrived := time.Duration(n) * between
		if arrived >= now {
			now, emptiedAt = arrived, arrived
		}
		ticket := Ticket{Level: Bulk, Flow: 1, Cost: eventCost, Late: now-emptiedAt > LateAfter}
		if n%2000 == 0 {
			ticket.Flow = 2
		}
		_, refused := q.Bars(now, ticket)
		if now += toRefuse; !refused {
			_, ok := q.Push(now, ticket, ticket.Flow)
			if refused = !ok; ok {
				now += toServe - toRefuse
			}
		}
		if ticket.Flow == 2 && now > calm {
			if quietWaits = append(quietWaits, now-arrived); refused {
				t.Fatalf("a quiet tenant was refused at %v", now)
			}
		}
		for ; servedAt < now; servedAt += toServe * 5 / 4 {
			if _, ok := q.Pop(now); ok && now > calm {
				stored++
			}
		}
		q.Shed(now, func(Flow, time.Duration) {})
	}
	possible := (end - calm).Seconds() * (1 - toRefuse.Seconds()/between.Seconds()) / (toServe - toRefuse).Seconds()
	t.Logf("stored %.2f of what the core allows; the quiet tenant's p99 was %v", float64(stored)/possible, p99(quietWaits))
	if float64(stored) < 0.9*possible || p99(quietWaits) > 30*ms {
		t.Fail()
	}
}

func TestLateRequestsAreNotRefusedWithoutOverload(t *testing.T) {
	q, ticket := NewQueue[int](), Ticket{Level: Bulk, Flow: 1, Cost: eventCost, Late: true}
	for now := time.Duration(0); now < 3*time.Second; now += 20 * time.Microsecond {
		for q.Len() < 5000 { // callers that wait for their answers
			would := q.WouldBar(now, ticket)
			_, barred := q.Bars(now, ticket)
			if would != barred {
				panic("WouldBar and Bars disagree")
			}
			if _, ok := q.Push(now, ticket, 0); barred || !ok {
				t.Fatalf("refused at %v", now)
			}
		}
		q.Pop(now)
	}
}
