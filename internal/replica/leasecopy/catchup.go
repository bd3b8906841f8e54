package leasecopy

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Revoke that was given up may have ended a lease, or still be on its way to the lender. A linearizable read of the
// lender settles which, so one comes before each linearizable read of a shard that holds copies.

const (
	// A round lasts at most this many steps, of which a pause of this process uses up only one.
	// That must leave a stripe time for its own part of a read, or a slow lender would fail it.
	patienceSteps, patienceStep = 4, 125 * time.Millisecond
	// The next round begins beside one that has taken this long, so that no read waits for two.
	overlapAfter = 25 * time.Millisecond
)

// A lender is a shard whose leases this one may have copies of.
type lender struct {
	client
	asker       *rounds.Asker[<-chan struct{}] // its answer is closed when the round has ended
	leftOut     atomic.Bool                    // it has missed a round, and answered none in time since
	unforgotten atomic.Bool                    // a round has ended copies, which a sweep must have it forget
}

// CatchUp returns once the keys are gone of every lease that has ended, or that a Revoke which was given up can still end.
// It leaves out a lender that does not answer in time.
func (t *Tender) CatchUp(ctx context.Context) {
	var next []*rounds.Round[<-chan struct{}]
	for _, l := range t.lenders {
		if !l.leftOut.Load() {
			next = append(next, l.asker.Next())
		}
	}
	for _, round := range next {
		select {
		case <-round.Done:
		case <-ctx.Done():
			return
		}
		<-round.Answer
	}
}

// serveCatchUps makes one lender's part of CatchUp, until ctx ends.
func (t *Tender) serveCatchUps(ctx context.Context, l *lender) {
	l.asker.Run(ctx, func() <-chan struct{} {
		ended := make(chan struct{})
		go func() {
			leavesOut := !t.round(ctx, l) && l.leftOut.CompareAndSwap(false, true)
			if close(ended); leavesOut {
				for ctx.Err() == nil && !t.round(ctx, l) {
				}
				l.leftOut.Store(false)
			}
		}()
		select {
		case <-ended:
		case <-time.After(overlapAfter):
		}
		return ended
	})
}

// round ends the copies that a linearizable read of the lender lists. It reports whether that read was answered in time.
func (t *Tender) round(ctx context.Context, l *lender) (answered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for i := 0; i < patienceSteps && pause.For(ctx, patienceStep); i++ {
		}
	}()
	for {
		ended, err := l.copies(ctx, shardclient.Read{Op: shardapi.OpEndedLeases, Body: []byte(t.Shard.Name), Linearizable: true})
		if answered = answered || err == nil; len(ended) > 0 {
			err = t.end(ctx, ended)
			l.unforgotten.Store(true)
		}
		if err == nil && len(ended) < shardapi.MaxEndedCopies {
			return true
		}
		if err == nil {
			_, err = l.write(ctx, shardapi.OpLeaseForget, ended...) // only then does it list the rest
		}
		if err != nil && !pause.For(ctx, sweepEvery) {
			return answered
		}
	}
}
