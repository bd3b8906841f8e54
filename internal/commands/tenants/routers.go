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
	"time"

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

// SetCap sets or lifts a cap on every router. If some fail, the others keep the change.
func SetCap(ctx context.Context, c *adminapi.Client, limit quota.Cap) error {
	if err := limit.Validate(); err != nil {
		return err
	}
	if limit.Shard != "" && !slices.ContainsFunc(c.Cluster.Shards, func(s *topology.Shard) bool { return s.Served().Name == limit.Shard }) {
		return fmt.Errorf("the cluster file has no shard named %q", limit.Shard)
	}
	telling, cancel := context.WithTimeout(ctx, capTimeout)
	defer cancel()
	failures := askRouters(c, func(r *topology.Router) error { return c.Post(telling, r.AdminAddress, "/caps", limit, nil) })
	// Only now, so that a machine that hangs delays no cap.
	if err := c.CheckPlaces(ctx, func(p topology.Process) bool { return p.Kind == topology.RouterKind }); err != nil {
		return fmt.Errorf("not every router took the change: %w", err)
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d routers took the change; repeat it for the rest:\n%w",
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
