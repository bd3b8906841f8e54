package leasecopy

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Revoke that was given up may have ended a lease, or still be on its way to the lender. A linearizable read of the
// lender settles which, so one comes before each linearizable read of a shard that holds copies.

// Reads wait for a lender this many steps, and then not at all until it has answered. A pause of this process uses up only one.
const patienceSteps, patienceStep = 4, 250 * time.Millisecond

// CatchUp returns once the keys are gone of every lease that has ended, or that a Revoke which was given up can still end.
// It leaves out a lender that does not answer.
func (t *Tender) CatchUp(ctx context.Context) {
	var next []*rounds.Round[struct{}]
	for _, asker := range t.askers {
		next = append(next, asker.Next())
	}
	for _, round := range next {
		select {
		case <-round.Done:
		case <-ctx.Done():
		}
	}
}

// serveCatchUps makes one lender's part of CatchUp, until ctx ends.
func (t *Tender) serveCatchUps(ctx context.Context, lender client, asker *rounds.Asker[struct{}]) {
	list := func(ctx context.Context, lender client) ([]shardapi.LeaseCopy, error) {
		return lender.copies(ctx, shardclient.Read{Op: shardapi.OpEndedLeases, Body: []byte(t.Shard.Name), Linearizable: true})
	}
	idle := make(chan struct{}, 1)
	idle <- struct{}{}
	asker.Run(ctx, func() (done struct{}) {
		select {
		case <-idle:
		default:
			return done // an earlier round is still waiting for the lender
		}
		swept := make(chan struct{})
		go func() {
			for t.sweep(ctx, lender, list) != nil && pause.For(ctx, sweepEvery) {
			}
			idle <- done
			close(swept)
		}()
		for range patienceSteps {
			select {
			case <-swept:
				return done
			case <-time.After(patienceStep):
			}
		}
		return done
	})
}
