// Package podstatus keeps a workload that floods the apiservers with pods' statuses from delaying those of other workloads.
//
// A kubelet sends all its pods' statuses on one goroutine, each as a GET of the pod and a PATCH of what differs. So a status that
// waits holds up its whole node. But after a refusal with no Retry-After the kubelet goes on to its next pod, keeps only the newest status,
// and tries again within 10 s. Nothing is acknowledged that is not stored.
//
// A status is judged once, at its GET, by its pod's workload and stage:
//
//   - That of a workload which sends few passes like any other request.
//   - That of a workload which sends many needs one of a few seats. It waits briefly for one, or is refused.
//   - A repeat of a crash loop takes only a seat that is spare, and never waits. So does the first status of such a workload's
//     new or deleted pod, since another soon follows it.
//
// A refused GET hides what its PATCH would have said. So a pod counts as crashing only while it is stored as unready,
// and until its node's watch shows that it is being deleted. A crashing pod's recovery waits for its turn.
package podstatus

import (
	"maps"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/gate"
)

// TickEvery is how often Tick must be called.
const TickEvery = 20 * time.Millisecond

const (
	// A workload floods once it has sent this many statuses lately: those of 20 pods that start together, or 22 a second for long.
	fewStatuses = 64
	// So does a namespace of small workloads, once it has passed this many times as many.
	workloadsInNamespace = 4
	// While this many of the statuses that passed wait at the gate, half as many count as few, and so on.
	shortQueue = 8
	// A kubelet's first GET after its watch has shown a new or deleted pod comes within this time.
	firstGetWithin = 500 * time.Millisecond

	// A kubelet's longest back-off is five minutes.
	forgetAfter, sweepPodsEvery = 15 * time.Minute, time.Minute
	sweepEvery                  = 5 * time.Second
	// mostPods take about 100 MB. Past that, further pods count as settled.
	mostPods = 1 << 19
)

// Turns judges pods' statuses. It takes the time as an input, and is safe for concurrent use.
type Turns struct {
	mu               sync.Mutex
	pods             map[uint64]record
	sent             recent[flow]
	seats            seats
	flooded          time.Time // when a status last needed a seat
	swept, sweptPods time.Time
}

// NewTurns returns Turns that know no pod.
func NewTurns(now time.Time) *Turns {
	return &Turns{pods: map[uint64]record{}, sent: recent[flow]{}, seats: newSeats(now)}
}

// unlock then gives the verdicts that have fallen due.
func (t *Turns) unlock(now time.Time) {
	var granted, refused []*Seat
	for _, seat := range t.seats.due {
		if seat.state == left {
			refused = append(refused, seat)
			continue
		}
		r := t.pods[seat.pod.id]
		r.seat, r.waitsSince = seat, now
		t.keep(now, seat.pod, r)
		granted = append(granted, seat)
	}
	t.seats.due = nil
	t.mu.Unlock()
	for _, seat := range granted {
		verdict := seat.verdict
		seat.verdict = nil // or a seat that no PATCH claims would keep its request in memory
		verdict(seat, true)
	}
	for _, seat := range refused {
		seat.verdict(nil, false)
	}
}

// Get judges a node's GET of a pod, and never waits. connection tells the node's connections apart, and queued is how many statuses wait at the gate.
//
// verdict learns whether the GET passes. If it gets a seat too, the GET needs no other, and its end must be reported to Answered.
// It may be called before Get returns, or on the goroutine of any later call, so it must not wait either.
func (t *Turns) Get(now time.Time, pod Pod, connection int64, queued int, verdict func(seat *Seat, passes bool)) {
	t.mu.Lock()
	r := t.pods[pod.id]
	r.arriveOn(connection)
	if r.waitsSince.IsZero() {
		r.waitsSince = now
	}
	stage, first := r.currentStage(), now.Sub(r.announced) < firstGetWithin
	r.announced, r.seat = time.Time{}, nil
	t.keep(now, pod, r)
	if stage == ended || stage != crashing && t.sendsFew(now, pod, stage, queued) {
		t.mu.Unlock()
		verdict(nil, true)
		return
	}
	t.flooded = now
	seat := &Seat{pod: pod, flow: flow{pod.workload, stage}, verdict: verdict}
	if stage == crashing || first {
		t.seats.takeSpare(now, seat, now.Sub(r.waitsSince))
	} else {
		t.seats.request(now, seat)
	}
	t.unlock(now)
}

// sendsFew counts a status.
func (t *Turns) sendsFew(now time.Time, pod Pod, stage Stage, queued int) bool {
	few, namespace := fewStatuses/(1+float64(queued)/shortQueue), flow{pod.namespace, stage}
	if t.sent.add(now, flow{pod.workload, stage}, 1) > few || t.sent.get(now, namespace) > few*workloadsInNamespace {
		return false
	}
	t.sent.add(now, namespace, 1)
	return true
}

// Patch takes a node's PATCH of a pod's status, which always passes. It returns the seat that its GET was given, or nil.
// With a seat the PATCH needs no other, and its end must be reported to Answered.
func (t *Turns) Patch(now time.Time, pod Pod, connection int64, body []byte) *Seat {
	return t.take(now, pod, connection, changeOf(body, now))
}

func (t *Turns) take(now time.Time, pod Pod, connection int64, c change) *Seat {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.pods[pod.id]
	seat := r.seat
	r.seat = nil
	r.arriveOn(connection)
	r.learn(c)
	t.keep(now, pod, r)
	if seat == nil {
		return nil
	}
	if seat.state == left { // the kubelet was slow
		t.seats.take(now, seat)
	}
	seat.patches, seat.sent, seat.deadline = true, now, time.Time{}
	return seat
}

// Answered says that the GET or the PATCH that had a seat has ended. served says that an apiserver has done its work. It does nothing for nil.
func (t *Turns) Answered(now time.Time, seat *Seat, served bool) {
	if seat == nil {
		return
	}
	t.mu.Lock()
	defer t.unlock(now)
	t.seats.holds.add(now, seat.pod.node, now.Sub(seat.sent).Seconds())
	if served && !seat.patches {
		seat.deadline = now.Add(patchWithin)
		return
	}
	if served {
		t.seats.pacer.Took(now.Sub(seat.sent), t.seats.seated)
	}
	t.seats.release(seat)
	t.seats.fill(now)
}

// LeaseTook says how long an apiserver took to write a Lease.
func (t *Turns) LeaseTook(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seats.pacer.LeaseTook(d, t.seats.seated)
}

// Announce says that a node's watch has shown a pod to be Starting or Deleting.
func (t *Turns) Announce(now time.Time, pod Pod, stage Stage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.pods[pod.id]
	if stage == Starting || r.stage != Deleting && r.stage != ended {
		t.keep(now, pod, record{stage: stage, announced: now, seat: r.seat})
	}
}

// Forget drops what is known of a pod.
func (t *Turns) Forget(pod Pod) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.pods, pod.id)
}

// Tick ends the waits and the seats whose time is over.
func (t *Turns) Tick(now time.Time) {
	t.mu.Lock()
	defer t.unlock(now)
	t.seats.expire(now)
	if now.Sub(t.swept) >= sweepEvery {
		t.swept = now
		t.sent.sweep(now)
		t.seats.sweep(now)
	}
	if now.Sub(t.sweptPods) >= sweepPodsEvery {
		t.sweptPods = now
		maps.DeleteFunc(t.pods, func(_ uint64, r record) bool { return now.Sub(r.used) > forgetAfter })
	}
}

// Stats describes the seats.
func (t *Turns) Stats(now time.Time) gate.Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	return gate.Stats{Seats: t.seats.most(now), Seated: t.seats.seated, Waiting: len(t.seats.queue)}
}

func (t *Turns) keep(now time.Time, pod Pod, r record) {
	_, known := t.pods[pod.id]
	r.used = now
	switch {
	case !r.worthKeeping():
		delete(t.pods, pod.id)
	case known || len(t.pods) < mostPods:
		t.pods[pod.id] = r
	}
}
