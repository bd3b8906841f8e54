package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// Check compares each shard's replicas at one place in its log. It fails if any replica differs, could not be hashed, or has a damaged file.
func Check(ctx context.Context, client *adminapi.Client, shards []*topology.Shard, progress io.Writer) error {
	var problems []error
	for _, shard := range shards {
		check, err := compare(ctx, client, shard, "", progress)
		problems = append(problems, err, problemsOf(check, shard), checkFiles(ctx, client, shard, check))
	}
	return errors.Join(problems...)
}

// checkFiles has each replica that was hashed read all its files.
func checkFiles(ctx context.Context, client *adminapi.Client, shard *topology.Shard, check replica.Check) error {
	problems := make([]error, len(shard.Replicas))
	var reading sync.WaitGroup
	for i, r := range shard.Replicas {
		if !wasHashed(check, r) {
			continue
		}
		reading.Go(func() {
			var status replica.Status
			if err := client.Get(ctx, r.AdminAddress, replica.StatusOfFiles, &status); err != nil {
				problems[i] = fmt.Errorf("%s did not read its files: %w", r.ID, err)
			} else if status.Damage != "" {
				problems[i] = fmt.Errorf("%s must replace its files, so leave it running and check again: %s", r.ID, status.Damage)
			}
		})
	}
	reading.Wait()
	return errors.Join(problems...)
}

func wasHashed(check replica.Check, r *topology.Replica) bool {
	return slices.ContainsFunc(check.Replicas, func(h replica.Hash) bool { return h.ID == r.ID && h.Problem == "" })
}

// Trust settles a difference that no majority can: the replica, and those like it, serve again, and the others are rebuilt from them.
func Trust(ctx context.Context, client *adminapi.Client, trusted *topology.Replica, progress io.Writer) error {
	check, err := compare(ctx, client, trusted.Shard, trusted.ID, progress)
	if err != nil {
		return err
	}
	if !wasHashed(check, trusted) || slices.Contains(check.Differing, trusted.ID) {
		return fmt.Errorf("%s cannot be trusted while it is down, or while other replicas are backed against it: %w", trusted.ID, problemsOf(check, trusted.Shard))
	}
	if _, _, err := AwaitLeader(ctx, client, trusted.Shard); err != nil { // leadership may have to pass to it
		return fmt.Errorf("%s is now trusted, but %w", trusted.ID, err)
	}
	_, err = fmt.Fprintf(progress, "%s may serve, and any replica that differs from it is rebuilt once all are up\n", trusted.ID)
	return err
}

// compare has a shard's leader compare the replicas. Leadership may move meanwhile, so it gets a few tries.
func compare(ctx context.Context, client *adminapi.Client, shard *topology.Shard, trusted string, progress io.Writer) (check replica.Check, err error) {
	for range 3 {
		leader, _, lost := awaitNewest(ctx, client, shard, func(s *replica.Status) bool {
			return leadsWell(s) || s.Leader == s.ID && slices.Contains(s.Differing, s.ID)
		})
		if lost != nil {
			return check, lost
		}
		if err = client.Post(ctx, leader.AdminAddress, "/check?trust="+url.QueryEscape(trusted), nil, &check); err == nil {
			break
		}
	}
	if err != nil {
		return check, fmt.Errorf("%s: %w", shard.Name, err)
	}
	for _, r := range check.Replicas {
		origin := ""
		if r.Copied && len(check.Differing) > 0 {
			origin = ", copied from a peer"
		}
		if r.Problem == "" {
			_, _ = fmt.Fprintf(progress, "%s: hash %08x at revision %d, TTL leases %08x%s\n", r.ID, r.Hash, r.Revision, r.Leases, origin)
		}
	}
	if check.Rebuilding != "" {
		_, _ = fmt.Fprintf(progress, "%s has set its files aside, and is copying the others'\n", check.Rebuilding)
	}
	return check, nil
}

func problemsOf(check replica.Check, shard *topology.Shard) error {
	var problems []error
	for _, r := range check.Replicas {
		if r.Problem != "" {
			problems = append(problems, fmt.Errorf("%s could not be hashed: %s", r.ID, r.Problem))
		}
	}
	if len(check.Differing) > 0 {
		problems = append(problems, fmt.Errorf("differing from the rest of %s: %s", shard.Name, strings.Join(check.Differing, ", ")))
	}
	if check.Undecided {
		problems = append(problems, fmt.Errorf("%s serves nothing and nothing is rebuilt, since no majority agrees without copies: "+
			"start any replica that is down, or name the right one with `keyspace check --trust REPLICA`", shard.Name))
	}
	return errors.Join(problems...)
}
