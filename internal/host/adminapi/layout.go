package adminapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	supervisorTimeout = 2 * time.Second
	leaderTimeout     = 10 * time.Second
)

// CheckShards fails if a command on all of the client's shards could miss keys which have left one of them, or find them twice.
// It does not ask the shards named in except.
func (c *Client) CheckShards(ctx context.Context, except ...string) error {
	if err := c.checkNoSplit(ctx); err != nil {
		return err
	}
	for _, shard := range c.Cluster.Served() {
		if shard.Split == topology.Copying {
			return fmt.Errorf("this cluster file is from the middle of the split of %s: finish that, and use cluster.yaml from a machine's directory", shard.Name)
		}
		if slices.Contains(except, shard.Name) {
			continue
		}
		access, err := c.leadersAccess(ctx, shard)
		if err != nil {
			return err
		}
		if access.Owned != nil && !access.Owned.Includes(c.Cluster.Ownership(shard)) {
			return fmt.Errorf("%s: %s", shard.Name, staleFile)
		}
		for _, f := range access.MoveState.Fences {
			if !wholeShard(f) {
				return errors.New(fenceProblem(c.Cluster, shard, f))
			}
		}
	}
	return nil
}

// BeforeSplit returns a client that leaves out the new shard of a split whose command has gone, or else c. The old shard still has the keys.
// CheckShards holds it to that: no fence may be up, and no command may have begun since, as that could have raised one meanwhile.
func (c *Client) BeforeSplit(latest Supervisor) (*Client, error) {
	operation := latest.State.Operation
	before, err := c.Cluster.WithoutSplit()
	if err != nil || before == c.Cluster || !latest.Leads || operation.Running() && operation.Kind == catalog.Hold {
		return c, err
	}
	other := *c
	other.Cluster, other.restingSplit = before, &operation
	return &other, nil
}

// checkNoSplit asks the catalog, which has a split before any key moves.
func (c *Client) checkNoSplit(ctx context.Context) error {
	current, err := c.Current(ctx)
	if err != nil {
		return err
	}
	for _, shard := range current.Cluster.Shards {
		switch known := c.Cluster.Shard(shard.Name); {
		case shard.Split == topology.Copying && c.restingSplit != nil && c.Catalog().Latest(ctx).State.Operation.ID == c.restingSplit.ID:
		case shard.Split == topology.Copying:
			return fmt.Errorf("the shard %s is being split off: finish that first", shard.Name)
		case known == nil && shard.IsSpare(): // it serves no key
		case known == nil && shard.Whole != nil:
			return fmt.Errorf("the stripes of %s changed while this command ran: run it again", shard.Whole.Name)
		case known == nil || known.Split != shard.Split:
			return fmt.Errorf("the shard %s was split off while this command ran: run it again", shard.Name)
		}
	}
	return nil
}

// Owns reports whether a shard has given up none of some keys.
func (c *Client) Owns(ctx context.Context, shard *topology.Shard, keys shardapi.Ownership) (bool, error) {
	access, err := c.leadersAccess(ctx, shard)
	return err == nil && (access.Owned == nil || access.Owned.Includes(keys)), err
}

// OwnsJust reports whether a shard has given up all keys but some.
func (c *Client) OwnsJust(ctx context.Context, shard *topology.Shard, keys shardapi.Ownership) (bool, error) {
	access, err := c.leadersAccess(ctx, shard)
	return err == nil && access.Owned != nil && access.Owned.Includes(keys) && keys.Includes(*access.Owned), err
}

// OwnsAny reports whether a shard has yet to give up some of the keys.
func (c *Client) OwnsAny(ctx context.Context, shard *topology.Shard, keys shardapi.Ownership) (bool, error) {
	access, err := c.leadersAccess(ctx, shard)
	return err == nil && (access.Owned == nil || slices.ContainsFunc(keys.Ranges, access.Owned.Overlaps)), err
}

// Serves reports whether a shard owns some keys and has no fence, so that no split can have opened another shard for them.
func (c *Client) Serves(ctx context.Context, shard *topology.Shard, keys shardapi.Ownership) bool {
	_, s, err := c.AwaitLeader(ctx, shard, func(s *replica.Status) bool { return s.Role == replica.RoleLeader && s.Healthy })
	return err == nil && len(s.Access.MoveState.Fences) == 0 && (s.Access.Owned == nil || s.Access.Owned.Includes(keys))
}

// IsLoading reports whether a shard is closed until a split or an import opens it.
func (c *Client) IsLoading(ctx context.Context, shard *topology.Shard) (bool, error) {
	for _, group := range append([]*topology.Shard{shard}, shard.Stripes...) {
		if access, err := c.leadersAccess(ctx, group); err != nil || access.MoveState.Loading {
			return err == nil, err
		}
	}
	return false, nil
}
