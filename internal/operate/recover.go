package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"keyspace/internal/consensus"
	"keyspace/internal/host"
	"keyspace/internal/replica"
	"keyspace/internal/topology"
)

// A shard that is only between leaders has one again within this time.
const settleFor = 2 * time.Second

// Recover restarts a shard that is down from the most current log among the
// replicas that answer. Writes that only the others held are lost. Unless
// acceptLoss is set, it says what it would do and returns an error.
func Recover(ctx context.Context, client *host.Client, shard *topology.Shard, acceptLoss bool, progress io.Writer) error {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(progress, format+"\n", args...) }
	var statuses []*replica.Status
	for began := time.Now(); time.Since(began) < settleFor; time.Sleep(pollEvery) {
		statuses = survey(ctx, client, shard)
		for _, s := range statuses {
			if s != nil && s.Role == replica.RoleLeader && s.Healthy && time.Since(began) > settleFor/2 {
				say("%s leads %s: there is nothing to recover", s.ID, shard.Name)
				return nil
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}

	best, answering, epoch := -1, 0, uint64(time.Now().Unix())
	for i, s := range statuses {
		if s == nil {
			say("%s: does not answer; writes that only it holds would be lost", shard.Replicas[i].ID)
			continue
		}
		if s.LogClosed {
			return fmt.Errorf("%s has not opened its log, which may be the most current (%s): wait for it, or stop its machine to go on without it", s.ID, s.Waiting)
		}
		say("%s: log ends at entry %d of term %d", s.ID, s.LastIndex, s.LastTerm)
		answering, epoch = answering+1, max(epoch, s.Epoch+1)
		if s.LastIndex > 0 && (best < 0 || logEnd(statuses[best]).Before(logEnd(s))) {
			best = i
		}
	}
	switch quorum := len(statuses)/2 + 1; {
	case best < 0:
		return errors.New("no replica that answers holds any data: start one that does, or restore a backup")
	case answering < quorum:
		return fmt.Errorf("%d of the %d replicas must be running, if only with empty directories, and %d answer", quorum, len(statuses), answering)
	case !acceptLoss:
		return fmt.Errorf("nothing was changed: to restart %s from the log of %s, repeat with --accept-data-loss", shard.Name, statuses[best].ID)
	}

	if err := client.Post(ctx, shard.Replicas[best].AdminAddress, fmt.Sprint("/force?epoch=", epoch), nil, nil); err != nil {
		return err
	}
	say("restarting %s from the log of %s; the others are copying it", shard.Name, statuses[best].ID)
	for {
		leader, status, err := AwaitLeader(ctx, client, shard)
		if err == nil {
			say("%s leads %s at revision %d; every client will list afresh", leader.ID, shard.Name, status.Revision)
			return regrow(ctx, client, shard, say)
		}
		if ctx.Err() != nil {
			return err
		}
		say("still waiting for a majority to have the data; it is safe to interrupt")
	}
}

// regrow makes voters of the replicas that joined after the chosen log ends.
func regrow(ctx context.Context, client *host.Client, shard *topology.Shard, say func(string, ...any)) error {
	for deadline := time.Now().Add(leaderWithin); ; time.Sleep(pollEvery) {
		leader, _, err := AwaitLeader(ctx, client, shard)
		if err != nil {
			return err
		}
		if err = client.Post(ctx, leader.AdminAddress, "/members", nil, nil); err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			say("not every replica votes yet (%v): run `keyspace apply` to finish", err)
			return nil
		}
	}
}

func logEnd(s *replica.Status) consensus.Position {
	return consensus.Position{Term: s.LastTerm, Index: s.LastIndex}
}
