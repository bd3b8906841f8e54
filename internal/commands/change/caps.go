package change

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/traffic"
)

// routerStart is how long a router that a step has added is waited for. One that needs longer gets its caps at the end.
const routerStart = 2 * time.Second

// capsInForce is what the routers held at some time.
type capsInForce struct {
	caps []quota.Cap
	at   time.Time
}

// onRouters calls do for each router whose machine answers.
func (s *session) onRouters(do func(*topology.Router) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, r := range s.cluster.Routers {
		if s.running[r.Machine.Name] != nil {
			group.Go(func() error { return do(r) })
		}
	}
	return group.Wait()
}

// gatherCaps must come before any router stops, since it may be the last that has a cap.
func (s *session) gatherCaps(ctx context.Context) capsInForce {
	var mu sync.Mutex
	found := capsInForce{at: time.Now()}
	_ = s.onRouters(func(r *topology.Router) error { // the others have the same
		var has traffic.Snapshot
		err := s.ask(ctx, r.AdminAddress, "/traffic", &has)
		mu.Lock()
		defer mu.Unlock()
		for _, limit := range has.Caps {
			if !slices.ContainsFunc(found.caps, func(c quota.Cap) bool { return c.Namespace == limit.Namespace && c.Shard == limit.Shard }) {
				found.caps = append(found.caps, limit)
			}
		}
		return err
	})
	return found
}

// passCaps gives the caps to each router that has never been told of any, as one that has just arrived has not.
func (s *session) passCaps(ctx context.Context, from capsInForce) error {
	if len(from.caps) == 0 {
		return nil
	}
	return s.onRouters(func(r *topology.Router) error {
		var has traffic.Snapshot
		err := s.await(ctx, routerStart, func() error { return s.ask(ctx, r.AdminAddress, "/traffic", &has) })
		for _, limit := range from.caps {
			if limit.For -= time.Since(from.at); err == nil && has.Untold && limit.For > 0 {
				err = s.tell(ctx, r.AdminAddress, "/caps", limit)
			}
		}
		if err != nil {
			return fmt.Errorf("%s may lack the caps in force: set them again with `keyspace cap`: %w", r.ID, err)
		}
		return nil
	})
}
