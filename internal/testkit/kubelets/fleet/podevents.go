package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/util/flowcontrol"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// These are the limits of client-go's recorder.
const (
	queuedEvents  = 1000
	eventTries    = 12 // if no answer comes
	eventTryPause = 10 * time.Second
	// A pod may have so many Normal Events at once, and then one in spamInterval. It may have as many Warnings.
	spamBurst    = 25
	spamInterval = 5 * time.Minute
)

// An eventQueue sends the Events of a node's pods by the rules of client-go's recorder. That recorder itself sends
// a write again unchanged, so the ledger could not tell which of the two was applied.
type eventQueue struct {
	node    *node
	waiting chan *podEvent
	oldest  atomic.Int64 // when the Event that is being sent happened, in Unix nanoseconds, or 0
}

// An eventSubject is a pod, as the queue knows it. Only the goroutine that sends uses its maps.
type eventSubject struct {
	reference  corev1.ObjectReference
	numbers    map[string]int                            // of its stored Events, by reason
	allowances map[string]flowcontrol.PassiveRateLimiter // by type
}

type podEvent struct {
	about *eventSubject
	remark
	at time.Time
}

func newEventSubject(pod *corev1.Pod) *eventSubject {
	allowance := func() flowcontrol.PassiveRateLimiter {
		return flowcontrol.NewTokenBucketPassiveRateLimiter(float32(1/spamInterval.Seconds()), spamBurst)
	}
	return &eventSubject{
		reference:  containerReference(pod.Namespace, pod.Name, pod.UID, pod.ResourceVersion),
		numbers:    map[string]int{},
		allowances: map[string]flowcontrol.PassiveRateLimiter{corev1.EventTypeNormal: allowance(), corev1.EventTypeWarning: allowance()},
	}
}

func (q *eventQueue) add(about *eventSubject, remarks ...remark) {
	for _, said := range remarks {
		select {
		case q.waiting <- &podEvent{about, said, time.Now()}:
		default:
			q.node.notes.count("events dropped from a full queue")
		}
	}
}

// run sends one Event at a time, until ctx ends.
func (q *eventQueue) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case e := <-q.waiting:
			q.oldest.Store(e.at.UnixNano())
			if e.about.allowances[e.kind].TryAccept() {
				q.deliver(ctx, e)
			}
			q.oldest.Store(0)
		}
	}
}

// deliver gives up at any answer that client-go's own retries have not got past.
func (q *eventQueue) deliver(ctx context.Context, e *podEvent) {
	wait := rand.N(eventTryPause)
	for range eventTries {
		err := q.send(ctx, e)
		_, answered := errors.AsType[*apierrors.StatusError](err)
		if err == nil || answered || !pause.For(ctx, wait) {
			return
		}
		wait = eventTryPause
	}
}

func (q *eventQueue) send(ctx context.Context, e *podEvent) error {
	n, now := q.node, time.Now()
	flow := record.Events
	if e.about.reference.Namespace == n.load.QuietNamespace() {
		flow = record.Quiet
	}
	n.notes.offer(flow, e.at)
	var v version
	if number, stored := e.about.numbers[e.reason]; stored {
		v = n.ledger.repeat(number, now)
	} else {
		v = n.ledger.create(now)
	}
	err := n.sendEvent(ctx, n.eventAbout(e.about.reference, e.remark, v), v, clientRetries)
	outcome, why := Judge(err)
	n.ledger.answer(v, outcome)
	n.notes.finish(flow, now, outcome, why)
	if err == nil {
		e.about.numbers[e.reason] = v.event
	}
	if err == nil && v.count > 1 {
		n.notes.count(Patches)
	}
	return err
}

// overdue counts the Events that wait, if one has done so since before then.
func (q *eventQueue) overdue(since time.Time) int64 {
	if oldest := q.oldest.Load(); oldest == 0 || oldest > since.UnixNano() {
		return 0
	}
	return int64(1 + len(q.waiting))
}
