package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// Check compares the hashes of each shard's replicas at one revision. It fails
// if any replica differs, or could not be hashed.
func Check(ctx context.Context, client *adminapi.Client, shards []*topology.Shard, progress io.Writer) error {
	var problems []error
	for _, shard := range shards {
		if err := checkShard(ctx, client, shard, progress); err != nil {
			problems = append(problems, err)
		}
	}
	return errors.Join(problems...)
}

func checkShard(ctx context.Context, client *adminapi.Client, shard *topology.Shard, progress io.Writer) error {
	leader, _, err := AwaitLeader(ctx, client, shard)
	if err != nil {
		return err
	}
	var check replica.Check
	if err := client.Post(ctx, leader.AdminAddress, "/check", nil, &check); err != nil {
		return fmt.Errorf("%s: %w", shard.Name, err)
	}
	var problems []error
	for _, r := range check.Replicas {
		if r.Problem != "" {
			problems = append(problems, fmt.Errorf("%s could not be hashed: %s", r.ID, r.Problem))
		} else {
			_, _ = fmt.Fprintf(progress, "%s: hash %08x at revision %d\n", r.ID, r.Hash, check.Revision)
		}
	}
	if check.Rebuilding != "" {
		_, _ = fmt.Fprintf(progress, "%s has set its files aside, and is copying the others'\n", check.Rebuilding)
	}
	if len(check.Differing) > 0 {
		problems = append(problems, fmt.Errorf("differing from the rest of %s: %s", shard.Name, strings.Join(check.Differing, ", ")))
	}
	if check.Undecided {
		problems = append(problems, errors.New("nothing is rebuilt, since the rest may be copies of one wrong replica: find out which side is right, and rebuild the other by hand"))
	}
	if len(problems) == 0 && shard.Whole == nil { // a stripe's follower may hear from the ordering group before its leader
		return checkNoneAhead(ctx, client, shard, leaderWithin)
	}
	return errors.Join(problems...)
}

// checkNoneAhead fails if a follower has a revision that its leader does not reach. Hashes at the leader's revision cannot show that.
func checkNoneAhead(ctx context.Context, client *adminapi.Client, shard *topology.Shard, patience time.Duration) error {
	var ahead replica.Status
	for _, s := range survey(ctx, client, shard) {
		if s != nil && s.Role == replica.RoleFollower && s.Revision > ahead.Revision {
			ahead = *s
		}
	}
	for began := time.Now(); ; time.Sleep(pollEvery) {
		late := time.Since(began) > patience
		_, leader, err := AwaitLeader(ctx, client, shard)
		if err != nil || leader.Revision >= ahead.Revision {
			return err
		}
		if late {
			return fmt.Errorf("%s is at revision %d, and its leader %s stays at %d: check again after a write to %s, to see which of them differs",
				ahead.ID, ahead.Revision, leader.ID, leader.Revision, shard.Name)
		}
	}
}
