package adminapi

import (
	"context"
	"fmt"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
)

// Members returns a group's leader, and its current account of the group. A replica that is silent holds nothing up.
func (c *Client) Members(ctx context.Context, group *topology.Shard) (*topology.Replica, roster.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from   *topology.Replica
		report roster.Report
		err    error
	}
	answers := make(chan answer, len(group.Replicas))
	for _, r := range group.Replicas {
		go func() {
			a, timeout := answer{from: r}, reportTimeout
			if c.IsSilent(r.Machine) { // the others all refuse while a change is being committed
				timeout = statusTimeout
			}
			asking, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			a.err = c.Get(asking, r.AdminAddress, "/members?shard="+group.Name, &a.report)
			answers <- a
		}()
	}
	for range group.Replicas {
		if a := <-answers; a.err == nil {
			return a.from, a.report, nil
		}
	}
	return nil, roster.Report{}, fmt.Errorf("%s has no leader", group.Name)
}

// ShortenReplay has a replica begin any snapshot that would make its restart quicker. It reports false only while that is worth waiting for.
func (c *Client) ShortenReplay(ctx context.Context, r *topology.Replica) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return c.Post(ctx, r.AdminAddress, "/shorten-replay", nil, &done) != nil || done
}
