package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// VouchOptions say what the operator vouches for.
type VouchOptions struct {
	Machine      *topology.Machine // or nil for all that answer
	AcceptLoss   bool              // without it, Vouch says what it would do and returns an error
	SilentAreOff bool              // the machines that do not answer are switched off, so they keep no seal
}

func (o VouchOptions) covers(m *topology.Machine) bool {
	return o.Machine == nil || m.Name == o.Machine.Name
}

// Vouch tells replicas, on the operator's word, that their disks are as they left them, so that they vote again
// without proof. It passes over those whose shard can prove them. For the whole cluster it succeeds only if all shards then commit.
func Vouch(ctx context.Context, client *adminapi.Client, o VouchOptions, progress io.Writer) error {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(progress, format+"\n", args...) }
	shards, seats := findUnproven(ctx, client, o)
	if !o.AcceptLoss && (len(seats) > 0 || slices.ContainsFunc(shards, func(s leaderlessShard) bool { return len(s.unproven) > 0 })) {
		return explainVouching(shards, seats, say)
	}
	vouched, failures := make([][]string, len(shards)), make([]error, len(shards))
	var vouching sync.WaitGroup
	for i, shard := range shards {
		vouching.Go(func() { vouched[i], failures[i] = shard.vouch(ctx, client, o) })
	}
	for _, m := range seats {
		if client.Catalog().Vouch(ctx, m) == nil {
			say("%s has its vote in the catalog", m.Name)
		}
	}
	vouching.Wait()
	all, err := slices.Concat(vouched...), errors.Join(failures...)
	for _, id := range all {
		say("%s votes again, with the log that it has", id)
	}
	if len(all) == 0 && err == nil {
		say("no replica on %s needs vouching for", cmp.Or(o.Machine, &topology.Machine{Name: "any machine"}).Name)
	}
	return err
}

// A leaderlessShard is a Raft group that has no healthy leader to prove its replicas.
type leaderlessShard struct {
	*topology.Shard
	unproven []*topology.Replica // that the operator's word covers
	silent   []*topology.Replica
}

// findUnproven returns the shards that lack a leader, and the catalog's voters if that does.
func findUnproven(ctx context.Context, client *adminapi.Client, o VouchOptions) (shards []leaderlessShard, seats []*topology.Machine) {
	found := make([]leaderlessShard, len(client.Cluster.Shards))
	var asking sync.WaitGroup // each survey may wait for a dead machine
	for i, shard := range client.Cluster.Shards {
		if shard != nil && slices.ContainsFunc(shard.Replicas, func(r *topology.Replica) bool { return o.covers(r.Machine) }) {
			asking.Go(func() { found[i] = sortReplicas(shard, survey(ctx, client, shard), o) })
		}
	}
	latest := client.Catalog().Latest(ctx)
	for _, name := range latest.State.Seats() {
		m := client.Cluster.Machine(name)
		if !latest.Leads && m != nil && o.covers(m) {
			seats = append(seats, m)
		}
	}
	asking.Wait()
	return slices.DeleteFunc(found, func(s leaderlessShard) bool { return s.Shard == nil }), seats
}

// sortReplicas returns the zero value for a shard that has a healthy leader.
func sortReplicas(shard *topology.Shard, statuses []*replica.Status, o VouchOptions) leaderlessShard {
	s := leaderlessShard{Shard: shard}
	for i, r := range shard.Replicas {
		status := statuses[i]
		if status != nil && leadsWell(status) {
			return leaderlessShard{}
		}
		heldBack := status == nil && len(shard.Replicas) == 1 // its supervisor may wait for the operator's word to start it
		named := status == nil && o.Machine != nil            // the operator must hear that this one failed
		if o.covers(r.Machine) && (heldBack || named || status != nil && status.Role == replica.RoleRecovering) {
			s.unproven = append(s.unproven, r)
		}
		if status == nil {
			s.silent = append(s.silent, r)
		}
	}
	return s
}

// explainVouching says what the operator would consent to, and returns the error that asks for that.
func explainVouching(shards []leaderlessShard, seats []*topology.Machine, say func(string, ...any)) error {
	for _, shard := range shards {
		for _, r := range shard.Replicas {
			switch {
			case slices.Contains(shard.unproven, r):
				say("%s on %s: would vote with the log that it has", r.ID, r.Machine.Name)
			case slices.Contains(shard.silent, r):
				say("%s on %s: does not answer", r.ID, r.Machine.Name)
			}
		}
	}
	for _, m := range seats {
		say("%s: would vote in the catalog with the copy that it has, if it answers", m.Name)
	}
	return fmt.Errorf("%w: if one of those disks was put back from a snapshot or another copy, vouching for it can silently lose acknowledged writes. "+
		"If you know that none was, repeat with --accept-data-loss", errUnconfirmed)
}

// vouch returns the replicas that took the operator's word.
func (s leaderlessShard) vouch(ctx context.Context, client *adminapi.Client, o VouchOptions) (vouched []string, failures error) {
	for _, r := range s.unproven {
		address := r.AdminAddress
		if len(s.Replicas) == 1 && len(s.silent) == 1 {
			address = r.Machine.AdminAddress // its supervisor has not started it
		}
		err := client.Post(ctx, address, fmt.Sprintf("/vouch?id=%s&despite-seal=%t", r.ID, o.SilentAreOff), nil, nil)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", r.ID, err))
		} else {
			vouched = append(vouched, r.ID)
		}
	}
	if o.Machine != nil {
		return vouched, failures
	}
	// Once enough vote, the rest refuse, since their new leader can prove them.
	_, _, err := AwaitLeader(ctx, client, s.Shard)
	if err != nil {
		return vouched, errors.Join(failures, err)
	}
	return vouched, nil
}
