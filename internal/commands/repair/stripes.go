package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// RecoverStriped is Recover for each group of a striped shard that is down.
//
// An ordering group that loses part of its log may have given out revisions that it no longer knows of, and that only some
// of a stripe's replicas have used. So it can go on only if every stripe also starts again from one replica's log.
func RecoverStriped(ctx context.Context, client *adminapi.Client, shard *topology.Shard, from string, acceptLoss bool, progress io.Writer) error {
	if from != "" && !slices.ContainsFunc(shard.Replicas, func(r *topology.Replica) bool { return r.ID == from }) {
		return fmt.Errorf("%s is striped: to keep a stripe's replica with --from, name that stripe, such as --shard %s", shard.Name, shard.Stripes[0].Name)
	}
	err := Recover(ctx, client, shard, from, false, progress)
	orderLost := err != nil
	ifDown := func(stripe *topology.Shard, progress io.Writer) error {
		switch disowned := leads(ctx, client, stripe, func(s *replica.Status) bool { return s.Disowned && !s.AwaitsOrder }); {
		case disowned && acceptLoss:
			return restartStripe(ctx, client, stripe, orderLost, progress)
		case disowned:
			return fmt.Errorf("%w: its ordering group has lost track of it: to restart it from its most current log, repeat with --accept-data-loss", errUnconfirmed)
		case leads(ctx, client, stripe, func(s *replica.Status) bool { return s.Healthy }):
			return nil
		}
		return recoverVetted(ctx, electWithin, client, stripe, "", acceptLoss, progress, vetForStripe(ctx, client, stripe, orderLost))
	}
	switch {
	case err == nil: // the ordering group is well
		if err := eachStripe(shard, progress, ifDown); err != nil {
			return err
		}
		return awaitRejoining(ctx, client, shard, leaderWithin, progress)
	case !errors.Is(err, errUnconfirmed):
		return err
	case !acceptLoss:
		_, _ = fmt.Fprintf(progress, "%s orders the writes of %d stripes, and each would also restart from its most current log\n", shard.Name, len(shard.Stripes))
		return errors.Join(err, eachStripe(shard, progress, ifDown))
	case from == "":
		if err := checkLostDeletes(ctx, client, shard); err != nil {
			return err
		}
	}
	restarted := make([]replica.Status, len(shard.Stripes))
	if err := eachStripe(shard, progress, func(stripe *topology.Shard, progress io.Writer) error {
		awaitsOrder := func(s *replica.Status) bool {
			restarted[stripe.Stripe] = *s
			return s.AwaitsOrder
		}
		err := restartStripe(ctx, client, stripe, orderLost, progress)
		if err == nil && !soon(ctx, func() bool { return leads(ctx, client, stripe, awaitsOrder) }) {
			return errors.New("it has not begun a new epoch: try again")
		}
		return err
	}); err != nil {
		return err
	}
	// A stripe may have started, or loaded its data, only since the first check.
	vet := func(order *replica.Status) error { return vetSurvivors(shard, order, restarted) }
	if err := recoverVetted(ctx, 0, client, shard, from, true, progress, vet); err != nil {
		return err
	}
	return awaitRejoining(ctx, client, shard, leaderWithin, progress)
}

// awaitRejoining waits for as long as the ordering group works on a stripe's claim, since that time grows with the leases.
// It runs out of patience only while the stripes that are left have no leader or are refused, or that group does not answer.
func awaitRejoining(ctx context.Context, client *adminapi.Client, shard *topology.Shard, patience time.Duration, progress io.Writer) error {
	var rejoined sync.Map
	for workedAt, saidAt := time.Now(), time.Now(); ; time.Sleep(pollEvery) {
		var claiming atomic.Bool
		err := eachStripe(shard, io.Discard, func(stripe *topology.Shard, _ io.Writer) error {
			if _, ok := rejoined.Load(stripe); ok || leads(ctx, client, stripe, func(s *replica.Status) bool {
				claiming.CompareAndSwap(false, s.AwaitsOrder && !s.Disowned)
				return !s.AwaitsOrder && !s.Disowned
			}) {
				rejoined.Store(stripe, nil)
				return nil
			}
			return errors.New("it has not rejoined its ordering group, which may wait for another stripe: see `keyspace status`, and run the command again")
		})
		if claiming.Load() && leads(ctx, client, shard, always) {
			workedAt = time.Now()
			raiseGroups(ctx, client, shard)
		}
		if err == nil || ctx.Err() != nil || time.Since(workedAt) > patience {
			return err
		}
		if time.Since(saidAt) > patience {
			saidAt = time.Now()
			_, _ = fmt.Fprintf(progress, "still waiting for %s to take its stripes back; it is safe to interrupt\n", shard.Name)
		}
	}
}

func always(*replica.Status) bool { return true }

// restartStripe gives a stripe a new epoch, even if it is well or has only just begun one.
// The ordering group may have heard of that one, and would then never take the stripe back.
func restartStripe(ctx context.Context, client *adminapi.Client, stripe *topology.Shard, orderLost bool, progress io.Writer) error {
	vet := vetForStripe(ctx, client, stripe, orderLost)
	standDown(ctx, client, stripe)
	if !soon(ctx, func() bool { return !leads(ctx, client, stripe, always) }) {
		return errors.New("its leader does not stand down")
	}
	return recoverVetted(ctx, 0, client, stripe, "", true, progress, vet)
}

// standDown tells all replicas at once and waits briefly, since each obeys for only so long.
// One that does not hear can commit nothing without those that did. Recover names it, and needs a majority.
func standDown(ctx context.Context, client *adminapi.Client, stripe *topology.Shard) {
	ctx, cancel := context.WithTimeout(ctx, 2*askWithin)
	defer cancel()
	var telling sync.WaitGroup
	for _, r := range stripe.Replicas {
		telling.Go(func() { _ = client.Post(ctx, r.AdminAddress, "/stand-down", nil, nil) })
	}
	telling.Wait()
}

// eachStripe does a job for all stripes at once, and reports each one's progress when it is done.
func eachStripe(shard *topology.Shard, progress io.Writer, job func(*topology.Shard, io.Writer) error) error {
	var jobs sync.WaitGroup
	var mu sync.Mutex
	failures := make([]error, len(shard.Stripes))
	for i, stripe := range shard.Stripes {
		jobs.Go(func() {
			var said bytes.Buffer
			if err := job(stripe, &said); err != nil {
				failures[i] = fmt.Errorf("%s: %w", stripe.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			_, _ = said.WriteTo(progress)
		})
	}
	jobs.Wait()
	return errors.Join(failures...)
}

// leads reports whether a group has a leader of which something is true.
func leads(ctx context.Context, client *adminapi.Client, group *topology.Shard, is func(*replica.Status) bool) bool {
	return slices.ContainsFunc(survey(ctx, client, group), func(s *replica.Status) bool {
		return s != nil && s.Role == replica.RoleLeader && is(s)
	})
}

func soon(ctx context.Context, done func() bool) bool {
	for deadline := time.Now().Add(leaderWithin); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(pollEvery) {
		if done() {
			return true
		}
	}
	return false
}
