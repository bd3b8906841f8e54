package linkqueue

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
)

const (
	answerBytes = 900
	nearTrip    = time.Millisecond
	commitTime  = 50 * time.Millisecond
	delayedAck  = 40 * time.Millisecond
	settling    = time.Second
	measured    = 4 * time.Second
)

// A network has one queue, through which all writes pass, and nodes that each send an Event as soon as they have the answer to the last.
type network struct {
	link     *Link
	perWrite time.Duration
	began    time.Time

	mu      sync.Mutex
	dice    *rand.Rand
	drained time.Time
	// These are measured after the time for settling.
	queues       []time.Duration
	holds        map[string][]time.Duration // by namespace
	writesOfBulk int
}

type node struct {
	*network
	trip, lateBy time.Duration // the second is added to each acknowledgement
	written      int64
	acks         []ack
}

type ack struct {
	at    time.Time
	bytes int64
}

func newNetwork(writesPerSecond int) *network {
	return &network{link: New(), perWrite: time.Second / time.Duration(writesPerSecond), began: time.Now(), dice: rand.New(rand.NewPCG(1, 0)), holds: map[string][]time.Duration{}}
}

func (n *network) isOver() bool      { return time.Since(n.began) > settling+measured }
func (n *network) isMeasuring() bool { return time.Since(n.began) > settling && !n.isOver() }

func (n *node) Progress() (poll.Progress, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var acknowledged int64
	for _, a := range n.acks {
		if !time.Now().Before(a.at) {
			acknowledged = a.bytes
		}
	}
	return poll.Progress{Acknowledged: acknowledged, Pending: n.written - acknowledged, ShortestTrip: n.trip}, true
}

// write returns the time until the node has answered. A fifth of all acknowledgements are delayed.
func (n *node) write() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	queue := max(time.Until(n.drained), 0)
	n.drained = time.Now().Add(queue + n.perWrite)
	if n.isMeasuring() {
		n.queues = append(n.queues, queue)
	}
	at := n.drained.Add(n.trip + n.lateBy)
	if n.dice.IntN(5) == 0 {
		at = at.Add(delayedAck)
	}
	n.written += answerBytes
	n.acks = append(n.acks, ack{at, n.written})
	return queue + n.perWrite + n.trip
}

func (n *node) sendEvents(namespace string) {
	if n.isOver() {
		return
	}
	stored := time.Now()
	answer := func() {
		next := n.write() + commitTime
		n.link.SentEvent(n, answerBytes)
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.isMeasuring() {
			n.holds[namespace] = append(n.holds[namespace], time.Since(stored))
		}
		time.AfterFunc(next, func() { n.sendEvents(namespace) })
	}
	if n.link.HasRoomForEvent() {
		answer()
	} else {
		n.link.Hold(namespace, answer)
	}
}

func (n *network) add(count int, namespace string, like node) {
	for i := range count {
		added := &node{network: n, trip: cmp.Or(like.trip, nearTrip), lateBy: like.lateBy}
		time.AfterFunc(commitTime*time.Duration(i)/time.Duration(count), func() { added.sendEvents(namespace) })
	}
}

func (n *network) sendBulk() {
	for !n.isOver() {
		to := &node{network: n, trip: nearTrip}
		to.write()
		n.link.SentBulk(to, answerBytes)
		n.link.AwaitRoomForBulk(0)
		if n.isMeasuring() {
			n.writesOfBulk++
		}
	}
}

func (n *network) finish() {
	time.Sleep(settling + measured + 2*longestHold)
	synctest.Wait()
}

// use is the part of the link's time that so many writes take.
func (n *network) use(writes int) float64 {
	return float64(writes) * n.perWrite.Seconds() / measured.Seconds()
}

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[(len(times)-1)*99/100]
}

func TestEventsFillALinkAndKeepItsQueueShort(t *testing.T) {
	for _, trip := range []time.Duration{nearTrip, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetwork(5000)
			n.add(2000, "flood", node{trip: trip})
			n.add(2, "quiet", node{trip: trip})
			n.finish()
			use, queue, quiet := n.use(len(n.queues)), p99(n.queues), p99(n.holds["quiet"])
			if use < 0.8 || queue > 10*time.Millisecond+trip/2 || quiet > 20*time.Millisecond {
				t.Errorf("at %v: the link is %.0f%% used, with a queue of %v, and a quiet namespace waits %v", trip, 100*use, queue, quiet)
			}
			if stats := n.link.Stats(); stats.HeldEvents != 0 || stats.Busy < measured {
				t.Errorf("at %v, afterwards: %+v", trip, stats)
			}
		})
	}
}

func TestTroubledNodesHoldNoEventsOnALinkWithRoom(t *testing.T) {
	for name, c := range map[string]struct {
		sound, troubled int
		like            node
	}{
		"a third is far away":     {200, 100, node{trip: 200 * time.Millisecond}},
		"a third is starved":      {200, 100, node{lateBy: 2 * time.Second}},
		"all are far away":        {0, 300, node{trip: 80 * time.Millisecond}},
		"the only few are silent": {0, enoughWitnesses - 1, node{lateBy: time.Hour}},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetwork(100_000)
			n.add(c.sound, "shop", node{})
			n.add(c.troubled, "shop", c.like)
			n.finish()
			// Now and then all marks fall on such nodes, or on delayed acknowledgements. That holds Events for at most delayedAck.
			var held time.Duration
			for _, hold := range n.holds["shop"] {
				held += hold
			}
			if mean := held / time.Duration(len(n.holds["shop"])); mean > time.Millisecond {
				t.Errorf("%s: Events are held for %v in the mean", name, mean)
			}
		})
	}
}

// As behind a tunnel that gathers packets, whose shortest round trip was seen while it was idle.
func TestADelayThatIsNotTheGatewaysSlowsNoEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 500
		n := newNetwork(100_000)
		n.add(nodes, "shop", node{lateBy: 2 * toleratedQueue})
		n.finish()
		answered, unhindered := len(n.holds["shop"]), int(nodes*measured/(commitTime+nearTrip))
		if answered < unhindered*95/100 {
			t.Errorf("%d Events were answered, of %d", answered, unhindered)
		}
	})
}

func TestEventsAndBulkShareAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(10_000)
		n.add(2000, "flood", node{})
		go n.sendBulk()
		n.finish()
		events, bulk, queue := n.use(len(n.holds["flood"])), n.use(n.writesOfBulk), p99(n.queues)
		if events < 0.6 || bulk < 0.27 || queue > 10*time.Millisecond {
			t.Errorf("Events have %.0f%% of the link and bulk %.0f%%, with a queue of %v", 100*events, 100*bulk, queue)
		}
	})
}

func TestNoAnswerIsHeldForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(10)
		n.add(1000, "flood", node{})
		time.Sleep(commitTime + longestHold - time.Second)
		before := n.link.Stats().HeldEvents
		time.Sleep(time.Second + 2*waitStep)
		if after := n.link.Stats().HeldEvents; before < 500 || after > 100 {
			t.Errorf("%d answers were held, and then %d", before, after)
		}
		time.Sleep(time.Hour)
	})
}
