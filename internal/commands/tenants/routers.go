// Package tenants is what an operator does to a running cluster about a
// flood: find the tenant, cap it, and purge its events. Each step is safe to
// interrupt and to repeat.
package tenants

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/router/traffic"
)

const (
	trafficTimeout = time.Second
	capTimeout     = 5 * time.Second
)

// Traffic returns the snapshots of the routers that answer within a second.
func Traffic(ctx context.Context, c *adminapi.Client) []traffic.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, trafficTimeout)
	defer cancel()
	var mu sync.Mutex
	byRouter := map[*topology.Router]traffic.Snapshot{}
	askRouters(c, func(r *topology.Router) error {
		var snapshot traffic.Snapshot
		err := c.Get(ctx, r.AdminAddress, "/traffic", &snapshot)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			byRouter[r] = snapshot
		}
		return err
	})
	var snapshots []traffic.Snapshot
	for _, r := range c.Cluster.Routers {
		if snapshot, ok := byRouter[r]; ok {
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots
}

// SetCap sets or lifts a cap in the catalog, and waits for every router to have that.
func SetCap(ctx context.Context, c *adminapi.Client, limit quota.Cap) error {
	if err := limit.Validate(); err != nil {
		return err
	}
	if limit.Shard != "" && !slices.ContainsFunc(c.Cluster.Shards, func(s *topology.Shard) bool { return s.Served().Name == limit.Shard }) {
		return fmt.Errorf("the cluster file has no shard named %q", limit.Shard)
	}
	state, err := c.Catalog().Request(ctx, catalog.Request{Cap: &limit})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, capTimeout)
	defer cancel()
	failures := askRouters(c, func(r *topology.Router) error {
		if err := c.AwaitRevision(ctx, r.Machine, state.Revision); err != nil {
			return err
		}
		if err := c.Get(ctx, r.AdminAddress, "/traffic", nil); !errors.Is(err, syscall.ECONNREFUSED) { // this has it read the caps, as its start does
			return err
		}
		return nil
	})
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d routers have the change, and the others take it once they and their supervisors run:\n%w",
			len(c.Cluster.Routers)-len(failures), len(c.Cluster.Routers), errors.Join(failures...))
	}
	return nil
}

// askRouters calls ask for all routers at once, and returns the failures.
func askRouters(c *adminapi.Client, ask func(*topology.Router) error) []error {
	failures := make([]error, len(c.Cluster.Routers))
	var asking sync.WaitGroup
	for i, r := range c.Cluster.Routers {
		asking.Go(func() {
			if err := ask(r); err != nil {
				failures[i] = fmt.Errorf("%s: %w", r.ID, err)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
