package adminapi

import (
	"encoding/json"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

func TestOnlyTheNewestLeaderCounts(t *testing.T) {
	shard := ShardStatus{Replicas: []ReplicaStatus{
		{Role: replica.RoleLeader, Term: 2, progressing: true}, {Role: replica.RoleLeader, Term: 3}, {Role: replica.RoleFollower, Term: 3},
	}}
	if shard.judge(); shard.Healthy || shard.Replicas[0].Role != replica.RoleFollower || shard.Replicas[1].Role != replica.RoleLeader {
		t.Errorf("a deposed leader was believed: %+v", shard)
	}
	shard = ShardStatus{Replicas: []ReplicaStatus{{Role: replica.RoleLeader, progressing: true}, {Role: RoleDown}, {Role: "recovering"}}}
	if shard.judge(); shard.Healthy {
		t.Error("a leader with no majority is healthy")
	}
}

func TestAProvenReplicaCountsWhileItFetchesOrLoadsItsData(t *testing.T) {
	cluster := topology.Default(2379)
	shard := cluster.Default()
	leader := replica.Status{Role: replica.RoleLeader, Healthy: true, Proven: true}
	fetching := replica.Status{Role: replica.RoleRecovering, Gap: true, Proven: true}
	loading := replica.Status{Role: replica.RoleRecovering, Proven: true}
	unproven := replica.Status{Role: replica.RoleRecovering, Gap: true}
	for name, c := range map[string]struct {
		running              []replica.Status
		commits, awaitsProof bool
	}{
		"beside a gap":          {[]replica.Status{leader, fetching}, true, false},
		"beside a long replay":  {[]replica.Status{leader, loading}, true, false},
		"beside a doubtful log": {[]replica.Status{leader, unproven}, false, true},
		"a gap alone":           {[]replica.Status{fetching}, false, false},
	} {
		answers := map[string]Answer{}
		for i, own := range c.running {
			own.ID = shard.Replicas[i].ID
			body, _ := json.Marshal(own)
			answers[shard.Replicas[i].AdminAddress] = Answer{Body: body}
		}
		got := (&Client{Cluster: cluster}).describeShard(t.Context(), shard, answers)
		if got.Committing != c.commits || got.AwaitsProof() != c.awaitsProof {
			t.Errorf("%s: it commits: %v; it awaits a proof: %v", name, got.Committing, got.AwaitsProof())
		}
	}
}

func TestNewStripesCountOnceTheShardHasSwitched(t *testing.T) {
	c, err := topology.Parse([]byte("shards: [{name: default, stripes: 2}]\neditions: {default: 1}\noutgoing: {default: {edition: 0, stripes: 1}}"))
	if err != nil {
		t.Fatal(err)
	}
	for edition, want := range []bool{true, false} {
		order := ShardStatus{Committing: true, Healthy: true, Replicas: []ReplicaStatus{{edition: uint64(edition)}}}
		got := joinStripes(c, []ShardStatus{order, {Committing: true, Healthy: true}, {Name: "default-e1-s1"}})[0]
		if got.Healthy != want || want == strings.Contains(got.Problem, "default-e1-s1") {
			t.Errorf("in edition %d, with a new stripe down: %+v", edition, got)
		}
	}
}
