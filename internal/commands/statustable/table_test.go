package statustable

import (
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

func TestATableOfAThousandShardsStaysShortAndCountsEachKind(t *testing.T) {
	var status adminapi.Status
	for i := range 1020 {
		shard := adminapi.ShardStatus{Name: fmt.Sprint("p", i), Healthy: i < 920, Replicas: []adminapi.ReplicaStatus{{Role: replica.RoleLeader}, {Role: replica.RoleFollower}}}
		if i >= 620 {
			shard.Replicas[1] = adminapi.ReplicaStatus{Role: adminapi.RoleDown, ProcessStatus: adminapi.ProcessStatus{Problem: "does not answer"}}
		}
		status.Shards = append(status.Shards, shard)
	}
	var table strings.Builder
	if err := Write(&table, status, false); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"600 more healthy", "300 more degraded", "80 more DOWN", "p920 "} {
		if !strings.Contains(table.String(), want) || strings.Count(table.String(), "\n") > 80 {
			t.Fatalf("want a short table with %q:\n%s", want, &table)
		}
	}
}

func TestALargeTableShowsWhatIsWrong(t *testing.T) {
	var status adminapi.Status
	for range 1000 {
		status.Shards = append(status.Shards, adminapi.ShardStatus{Name: "fine", Healthy: true})
	}
	status.Shards[700] = adminapi.ShardStatus{Name: "broken", Replicas: []adminapi.ReplicaStatus{
		{Role: adminapi.RoleDown, ProcessStatus: adminapi.ProcessStatus{ID: "broken-1", Problem: "odd\x1b[2J\nwords"}},
	}}
	var table strings.Builder
	if err := Write(&table, status, false); err != nil {
		t.Fatal(err)
	}
	if text := table.String(); strings.Count(text, "\n") > 30 || !strings.Contains(text, "DOWN") || !strings.Contains(text, "odd [2J words") {
		t.Errorf("the table is\n%s", text)
	}
}

func TestOverridesAreAdvisedOnlyForAGroupThatLacksAMajority(t *testing.T) {
	group := func(stripe *int, roles ...string) (replicas []adminapi.ReplicaStatus) {
		for _, role := range roles {
			replicas = append(replicas, adminapi.ReplicaStatus{Role: role, Stripe: stripe})
		}
		return replicas
	}
	const follower, recovering, down = replica.RoleFollower, replica.RoleRecovering, adminapi.RoleDown
	electing, stuck := group(nil, follower, follower, recovering), group(nil, follower, down, recovering)
	for name, c := range map[string]struct {
		shard   adminapi.ShardStatus
		advised bool
	}{
		"electing in a move":       {adminapi.ShardStatus{Replicas: electing}, false},
		"stuck":                    {adminapi.ShardStatus{Replicas: stuck}, true},
		"a stripe elects":          {adminapi.ShardStatus{Stripes: 1, Order: electing, Replicas: group(new(0), follower, follower, recovering)}, false},
		"a stripe is stuck":        {adminapi.ShardStatus{Stripes: 1, Order: electing, Replicas: group(new(0), follower, down, recovering)}, true},
		"its ordering group stuck": {adminapi.ShardStatus{Stripes: 1, Order: stuck, Replicas: group(new(0), follower, follower, follower)}, true},
	} {
		var table strings.Builder
		err := WriteRemedy(&table, adminapi.Status{Shards: []adminapi.ShardStatus{c.shard}}, "")
		if text := table.String(); err != nil || strings.Contains(text, "keyspace recover") != c.advised || strings.Contains(text, "keyspace vouch") != c.advised {
			t.Errorf("%s: got %v:\n%s", name, err, text)
		}
	}
}
