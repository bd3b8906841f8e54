package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A backup saves every shard that it can, since an outage is when it is needed most.
//
// Invariant: a backup with a gap never passes for a whole one. Taking it fails, verifying it fails, and
// a restore begins only if the operator names each missing shard, which then starts empty.

// A Gap is a shard that a backup lacks. A striped shard is saved whole or not at all.
type Gap struct {
	Name string `json:"name"`
	Owns string `json:"owns"`
	Why  string `json:"why"`
}

// leaveOut records a gap, in place of whatever the manifest has of the shard.
func (m *Manifest) leaveOut(shard *topology.Shard, why error) {
	m.Shards = slices.DeleteFunc(m.Shards, func(saved Shard) bool {
		return saved.Name == shard.Name || slices.ContainsFunc(shard.Stripes, func(s *topology.Shard) bool { return s.Name == saved.Name })
	})
	m.Gaps = append(m.Gaps, Gap{shard.Name, ownedKeys(shard), why.Error()})
}

func (m Manifest) missing() (names []string) {
	for _, gap := range m.Gaps {
		names = append(names, gap.Name)
	}
	return names
}

// checkShards is CheckShards for the shards that are not left out. It leaves out any that has no leader to answer for its keys.
func (m *Manifest) checkShards(ctx context.Context, client *adminapi.Client) (_ *adminapi.Client, err error) {
	for {
		client, err = followingMoves(ctx, client, func(client *adminapi.Client) error { return client.CheckShards(ctx, m.missing()...) })
		down, ok := errors.AsType[adminapi.NoLeaderError](err)
		if !ok {
			return client, err
		}
		m.leaveOut(client.Cluster.Shard(down.Shard), err)
	}
}

// checkWhole names each gap.
func (m Manifest) checkWhole(dir string) error {
	if len(m.Gaps) == 0 {
		return nil
	}
	var causes strings.Builder
	for _, gap := range m.Gaps {
		fmt.Fprintf(&causes, "\n  it lacks the shard %q: %q", gap.Name, gap.Why)
	}
	if len(m.Shards) == 0 {
		return fmt.Errorf("no shard could be saved in %s:%s", dir, &causes)
	}
	return fmt.Errorf("the backup in %s is INCOMPLETE:%s\nTo restore the other shards, and start these with no keys, add --restore-empty %q to --restore",
		dir, &causes, strings.Join(m.missing(), ","))
}

// acceptGaps makes the manifest list its gaps as shards, for the checks of a layout, if they are just those that the operator has named.
func (m *Manifest) acceptGaps(dir string, empty []string) error {
	for _, name := range empty {
		if !slices.Contains(m.missing(), name) {
			return fmt.Errorf("--restore-empty names %q, which is not a shard that the backup in %s lacks", name, dir)
		}
	}
	for _, gap := range m.Gaps {
		if !slices.Contains(empty, gap.Name) {
			return m.checkWhole(dir)
		}
		m.Shards = append(m.Shards, Shard{Name: gap.Name, Owns: gap.Owns})
	}
	return nil
}
