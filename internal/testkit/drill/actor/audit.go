package actor

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/ledger"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	auditInterval = 100 * time.Millisecond
	// A watcher that is behind at the end gets this long to catch up, unless it stands still.
	catchUpLimit, standstillLimit = 30 * time.Second, 15 * time.Second
)

// An audit follows one flow's writes from their sending to their delivery, and records what is wrong.
type audit struct {
	name     string
	recorder *record.Recorder
	flow     *record.Flow
	ledger   *ledger.Ledger
	inFlight atomic.Int64
}

func newAudit(env *Env, flow string) *audit {
	return &audit{name: flow, recorder: env.Recorder, flow: env.Recorder.Flow(flow), ledger: ledger.New()}
}

// stamp opens a write in the ledger. due is zero for a write made before the run.
func (a *audit) stamp(tag int, due time.Time) objects.Stamp {
	s := objects.Stamp{Sequence: a.ledger.Open(uint32(tag)), Tag: uint32(tag)}
	if !due.IsZero() {
		s.Due = due.UnixNano()
	}
	return s
}

// answered enters the answer to a stamped write.
func (a *audit) answered(sequence uint64, answer client.Answer) {
	var err error
	switch {
	case answer.Malformed:
		a.ledger.InDoubt(sequence)
		err = errors.New("answered with a malformed response")
	case answer.Succeeded:
		err = a.ledger.Stored(sequence, answer.Revision)
	case answer.Outcome == record.Unknown:
		a.ledger.InDoubt(sequence)
	default:
		err = a.ledger.Rejected(sequence)
	}
	if err != nil {
		a.recorder.Wrong("%s: write %d was %v", a.name, sequence, err)
	}
}

// verify returns the stamp of a value, which must be one that the drill wrote under that key.
func (a *audit) verify(key, value []byte) (objects.Stamp, bool) {
	stamp, ok := objects.Verify(key, value)
	if !ok {
		a.recorder.Wrong("%s: %q has a value that was never written to it", a.name, key)
	}
	return stamp, ok
}

// delivered enters a put that a watch delivered.
func (a *audit) delivered(c *client.Change, stamp objects.Stamp) {
	if err := a.ledger.Delivered(stamp.Sequence, c.KV.Mod); err != nil {
		a.recorder.Wrong("%s: a write of %q was %v", a.name, c.KV.Key, err)
	} else if stamp.Due != 0 {
		a.flow.Deliver(time.Duration(c.Arrived.UnixNano() - stamp.Due))
	}
}

// drain waits until every write has been answered or has timed out.
func (a *audit) drain(ctx context.Context) {
	for a.inFlight.Load() > 0 {
		if !pause.For(ctx, auditInterval) {
			return
		}
	}
}

// settle waits for every answer, and then for every acknowledged write to reach the watch of its tag.
func (a *audit) settle(ctx context.Context, watchOf func(tag uint32) *client.Watch) {
	a.drain(ctx)
	coverage := func(tag uint32, revision int64) ledger.Coverage { return watchOf(tag).Coverage(revision) }
	began, moved, fewest := time.Now(), time.Now(), int64(math.MaxInt64)
	for {
		waiting, gaps := a.ledger.Audit(coverage)
		if waiting < fewest {
			moved, fewest = time.Now(), waiting
		}
		if waiting == 0 || time.Since(moved) > standstillLimit || time.Since(began) > catchUpLimit || !pause.For(ctx, auditInterval) {
			a.recorder.Count(record.Undelivered, waiting)
			for _, revision := range gaps {
				a.recorder.Wrong("%s: a watch passed over the write acknowledged at revision %d", a.name, revision)
			}
			return
		}
	}
}
