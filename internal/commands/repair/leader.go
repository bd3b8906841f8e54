// Package repair carries out an operator's orders to a running shard, through
// its replicas' admin servers. Each order is safe to interrupt and to repeat.
package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

const (
	askWithin    = time.Second
	leaderWithin = 10 * time.Second
	pollEvery    = 20 * time.Millisecond
)

// survey returns each replica's status, or nil for one that does not answer.
func survey(ctx context.Context, client *adminapi.Client, shard *topology.Shard) []*replica.Status {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	statuses := make([]*replica.Status, len(shard.Replicas))
	var asking sync.WaitGroup
	for i, r := range shard.Replicas {
		asking.Go(func() {
			var status replica.Status
			if client.Get(ctx, r.AdminAddress, "/status", &status) == nil && status.ID == r.ID {
				statuses[i] = &status
			}
		})
	}
	asking.Wait()
	return statuses
}

// AwaitLeader waits briefly for a shard to have a healthy leader, and returns it with its status.
func AwaitLeader(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (*topology.Replica, *replica.Status, error) {
	return awaitNewest(ctx, client, shard, leadsWell)
}

func leadsWell(s *replica.Status) bool { return s.Role == replica.RoleLeader && s.Healthy }

// awaitNewest returns the replica with the highest term, of those that seem to lead.
func awaitNewest(ctx context.Context, client *adminapi.Client, shard *topology.Shard, leads func(*replica.Status) bool) (*topology.Replica, *replica.Status, error) {
	leader, status, err := client.AwaitLeader(ctx, shard, leads)
	if errors.As(err, &adminapi.NoLeaderError{}) {
		err = fmt.Errorf("the shard %s has no healthy leader: `keyspace status` says why", shard.Name)
	}
	return leader, status, err
}

// AcknowledgedIndex returns a shard's leader, and a place in its log that covers every write acknowledged so far.
func AcknowledgedIndex(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (leader *topology.Replica, mark replica.Mark, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*leaderWithin)
	defer cancel()
	for ; ; time.Sleep(pollEvery) {
		if leader, _, err = AwaitLeader(ctx, client, shard); err != nil {
			return nil, mark, err
		}
		asking, stop := context.WithTimeout(ctx, leaderWithin/2)
		err = client.Get(asking, leader.AdminAddress, "/index", &mark)
		if stop(); err == nil {
			return leader, mark, nil
		}
	}
}

// MoveLeader makes a replica the leader of its shard. One that stalls in the handover loses the election, so it gets a few.
func MoveLeader(ctx context.Context, client *adminapi.Client, to *topology.Replica, progress io.Writer) error {
	leader, _, err := AwaitLeader(ctx, client, to.Shard)
	if err != nil {
		return err
	}
	for tries := 3; leader != to && tries > 0; tries-- {
		if err := client.Post(ctx, leader.AdminAddress, "/handover?to="+url.QueryEscape(to.ID), nil, nil); err != nil {
			return err
		}
		if leader, _, err = AwaitLeader(ctx, client, to.Shard); err != nil {
			return err
		}
	}
	if leader != to {
		return fmt.Errorf("%s leads instead of %s", leader.ID, to.ID)
	}
	_, err = fmt.Fprintf(progress, "%s leads %s\n", to.ID, to.Shard.Name)
	return err
}
