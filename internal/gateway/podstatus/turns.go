// Package podstatus lets healthy pods' statuses pass those of pods that crash in a loop.
//
// A kubelet sends all its pods' statuses on one goroutine, each as a GET of the pod and a PATCH of what differs. So a status that
// waits holds up its whole node. But after a refusal with no Retry-After the kubelet goes on to its next pod, keeps only the newest status,
// and tries again within 10 s. While the apiservers have no seat to spare, the gateway therefore refuses crashing pods' statuses at once.
// It remembers those pods, so that it can refuse their GETs too, and give them turns. Nothing is acknowledged that is not stored.
//
// A refused GET hides what its PATCH would have said. So a pod's GETs always pass while it is stored as ready, and once its node's watch
// has shown that it is being deleted. A crashing pod's recovery waits for its turn.
package podstatus

import (
	"hash/maphash"
	"maps"
	"sync"
	"time"
)

const (
	// A PATCH follows its GET within this time.
	turnLasts = 5 * time.Second

	// A pod's turns are at least the least wait apart, which is adjusted this often. It grows while over a fifth of the pods that
	// have waited so long still find no seat. So seats go to those that have waited longest, and not to the nodes that try most often.
	adjustEvery, waitStep = 250 * time.Millisecond, 50 * time.Millisecond
	// longestLeastWait and a kubelet's 10 s leave every status right well within a minute of a flood's end.
	longestLeastWait = 30 * time.Second
	// Until pods have been put off, so many statuses may queue for a seat. Then a burst in a calm cluster passes.
	calmQueue = 32
	// A slow status gives up its seat, so slow apiservers may have no queue at the gateway. So many such in slowWithin show that they are busy.
	manySlow, slowWithin = 4, time.Second
	// However busy they are, one pod that has waited for longestLeastWait has its turn this often.
	turnAtLeastEvery = 200 * time.Millisecond

	// A kubelet's longest back-off is five minutes.
	forgetAfter, sweepEvery = 15 * time.Minute, time.Minute
	// mostPods take about 100 MB. Past that, further pods' GETs are not put off.
	mostPods = 1 << 20
)

// A Pod is one pod of one node.
type Pod uint64

var seed = maphash.MakeSeed()

// PodOf names a pod as a node's account knows it, so that no node can affect another's.
func PodOf(account uint64, namespace, name string) Pod {
	return Pod(maphash.Comparable(seed, struct {
		account         uint64
		namespace, name string
	}{account, namespace, name}))
}

// A Verdict is what to do with a GET or a PATCH.
type Verdict int

// The verdicts.
const (
	Pass   Verdict = iota // as any other request
	InTurn                // pass, though it could be put off: it must not be made to wait or to be repeated
	PutOff
)

// Turns knows the pods that crash. It takes the time as an input, and is safe for concurrent use.
type Turns struct {
	mu   sync.Mutex
	pods map[Pod]record

	leastWait        time.Duration
	adjusted, swept  time.Time
	lastTurn         time.Time
	slowAt           [manySlow]time.Time // of the latest slow statuses, the oldest first
	due, foundNoSeat int                 // since the last adjustment
}

type record struct {
	crashing, mayBeReady, deleting bool      // mayBeReady is of the stored status
	waitsSince                     time.Time // its last turn, or else when it was first put off
	turnBegan, used                time.Time
}

// NewTurns returns Turns that know no pod.
func NewTurns() *Turns { return &Turns{pods: map[Pod]record{}} }

// Get judges a node's GET of a pod. queued returns how many statuses wait for a seat.
func (t *Turns) Get(now time.Time, pod Pod, queued func() int) Verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.pods[pod]
	if !r.crashing || r.mayBeReady || r.deleting {
		return Pass
	}
	verdict := t.takeTurn(now, &r, queued())
	t.keep(now, pod, r)
	return verdict
}

// Patch judges a node's PATCH of a pod's status.
func (t *Turns) Patch(now time.Time, pod Pod, body []byte, queued func() int) Verdict {
	c := changeOf(body, now)
	t.mu.Lock()
	defer t.mu.Unlock()
	r, known := t.pods[pod]
	r.mayBeReady = r.mayBeReady || !known
	verdict := Pass
	switch {
	case !c.canWait() || r.deleting:
	case now.Sub(r.turnBegan) < turnLasts:
		verdict = InTurn
	default:
		verdict = t.takeTurn(now, &r, queued())
	}
	r.turnBegan = time.Time{}
	if c.tellsOfContainers {
		r.crashing = c.crashing
	}
	// A patch that passes may yet fail, so only a later one shows that the pod is stored as unready: by making it ready, or by not having to make it unready.
	switch {
	case c.toUnready, c.toReady && verdict != PutOff:
		r.mayBeReady = true
	case c.toReady, c.unreadyContainer:
		r.mayBeReady = false
	}
	t.keep(now, pod, r)
	return verdict
}

// Deleting says that a pod is being deleted, so that its last statuses must not wait.
func (t *Turns) Deleting(now time.Time, pod Pod) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keep(now, pod, record{deleting: true})
}

// Forget says that a pod is gone, or new. Another can have had its name.
func (t *Turns) Forget(pod Pod) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.pods, pod)
}

// StatusWasSlow says that an apiserver has held some status for longer than it may keep a seat.
func (t *Turns) StatusWasSlow(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	copy(t.slowAt[:], t.slowAt[1:])
	t.slowAt[manySlow-1] = now
}

func (t *Turns) takeTurn(now time.Time, r *record, queued int) Verdict {
	t.adjust(now)
	if r.waitsSince.IsZero() {
		r.waitsSince = now
	}
	if now.Sub(r.waitsSince) < t.leastWait {
		return PutOff
	}
	t.due++
	if queued > calmQueue || queued > 0 && t.leastWait > 0 || now.Sub(t.slowAt[0]) < slowWithin {
		t.foundNoSeat++
		if now.Sub(t.lastTurn) < turnAtLeastEvery || now.Sub(r.waitsSince) < longestLeastWait {
			return PutOff
		}
	}
	r.waitsSince, r.turnBegan, t.lastTurn = now, now, now
	return InTurn
}

func (t *Turns) adjust(now time.Time) {
	periods := now.Sub(t.adjusted) / adjustEvery
	if periods < 1 {
		return
	}
	if t.foundNoSeat*5 > t.due && periods <= 2 {
		t.leastWait = min(t.leastWait+t.leastWait/20+waitStep, longestLeastWait)
	} else {
		for ; periods > 0 && t.leastWait > 0; periods-- {
			t.leastWait = max(t.leastWait-t.leastWait/20-waitStep, 0)
		}
	}
	t.adjusted, t.due, t.foundNoSeat = now, 0, 0
}

func (t *Turns) keep(now time.Time, pod Pod, r record) {
	if now.Sub(t.swept) > sweepEvery {
		t.swept = now
		maps.DeleteFunc(t.pods, func(_ Pod, r record) bool { return now.Sub(r.used) > forgetAfter })
	}
	_, known := t.pods[pod]
	r.used = now
	switch {
	case !r.crashing && !r.deleting:
		delete(t.pods, pod)
	case known || len(t.pods) < mostPods:
		t.pods[pod] = r
	}
}
