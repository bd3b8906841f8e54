package etcdapi

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// A Campaign that was given up lands after its retry, and its router stalls before it can withdraw.
func TestACampaignWinsWithItsOwnValue(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	stalling, client := cluster.Dial(nil, cluster.Endpoints("")[0]), cluster.Dial(nil, cluster.Endpoints("")[1])
	first, err := campaign(within(t), client, "e", grant(t, client, 600))
	must(t, err)
	lease := grant(t, client, 600)
	stand := func(ctx context.Context, c *clientv3.Client, value string) *errgroup.Group {
		var call errgroup.Group
		call.Go(func() error {
			_, err := elections(c).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(lease), Value: []byte(value)})
			return err
		})
		eventually(t, "its value to be written", func() bool {
			found := get(t, client, fmt.Sprintf("e/%x", lease)).Kvs
			return len(found) > 0 && string(found[0].Value) == value
		})
		return &call
	}
	retry := stand(within(t), client, "wanted")
	impatient, giveUp := context.WithCancel(t.Context())
	stand(impatient, stalling, "abandoned")
	cluster.Pause("main-a")
	defer cluster.Resume("main-a")
	giveUp()

	_, err = elections(client).Resign(within(t), &v3electionpb.ResignRequest{Leader: first})
	must(t, err)
	must(t, retry.Wait())
	leader, err := elections(client).Leader(within(t), &v3electionpb.LeaderRequest{Name: []byte("e")})
	if must(t, err); string(leader.Kv.Value) != "wanted" {
		t.Errorf("the Campaign won with the value %q", leader.Kv.Value)
	}
}

// The Campaign reaches its router only after its retry has won, and well ahead of its cancel.
func TestACampaignThatWasGivenUpReplacesNoWinnersValue(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client := cluster.Dial(nil, cluster.Endpoints("")[1])
	for _, name := range []string{"late", "waiting"} {
		held, line := dialHeld(t, cluster, cluster.Endpoints("")[0])
		lease := grant(t, held, 600)
		stand := func(ctx context.Context, c *clientv3.Client, value string) error {
			_, err := elections(c).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: int64(lease), Value: []byte(value)})
			return err
		}
		first, err := campaign(within(t), client, name, grant(t, client, 600))
		must(t, err)
		request := 0
		if name == "late" {
			request = line.giveUp(t, func(ctx context.Context) { _ = stand(ctx, held, "abandoned") })
		} else { // it is in line, and only its cancel is late
			ctx, cancel := context.WithCancel(t.Context())
			var call errgroup.Group
			call.Go(func() error { return stand(ctx, held, "abandoned") })
			eventually(t, "it to be in line", func() bool { return inLine(t, client, name) == 2 })
			line.hold()
			cancel()
			_ = call.Wait()
		}
		_, err = elections(client).Resign(within(t), &v3electionpb.ResignRequest{Leader: first})
		must(t, err)
		must(t, stand(within(t), client, "wanted"))
		line.pass(request)
		leader, err := elections(client).Leader(within(t), &v3electionpb.LeaderRequest{Name: []byte(name)})
		if must(t, err); string(leader.Kv.Value) != "wanted" {
			t.Errorf("a %s Campaign has left the value %q", name, leader.Kv.Value)
		}
	}
}
