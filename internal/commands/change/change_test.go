package change

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// shardOf makes a shard whose replicas are named 1, 2, ... on machines m1, m2, ...
func shardOf(roles string) adminapi.ShardStatus {
	var shard adminapi.ShardStatus
	voting, voters := 0, 0
	for i, role := range strings.Fields(roles) {
		r := adminapi.ReplicaStatus{Role: role, ProcessStatus: adminapi.ProcessStatus{ID: fmt.Sprint(i + 1), Machine: fmt.Sprint("m", i+1)}}
		switch role {
		case "sick":
			r.Role, r.Sick = "follower", true
		case "joining":
			r.Role, r.Joining = "recovering", true
		case "learner":
			r.Joining = true
		}
		if !r.Joining {
			voters++
		}
		shard.Replicas = append(shard.Replicas, r)
		if r.Voting() {
			voting++
		}
	}
	shard.Committing = voting > voters/2
	return shard
}

func TestCheckSpare(t *testing.T) {
	for roles, safe := range map[string]bool{
		"leader follower follower":                 true,
		"leader follower recovering":               false,
		"leader follower sick":                     false,
		"sick leader follower":                     true,
		"leader follower follower follower down":   true,
		"leader follower follower down down":       false,
		"leader follower follower joining joining": true,
		"leader follower down learner learner":     false,
	} {
		if err := shardOf(roles).CheckSpare("1"); (err == nil) != safe {
			t.Errorf("%s: %v", roles, err)
		}
	}
}

func TestADenialIsLiftedOnlyOnPurpose(t *testing.T) {
	const denial, change = "admission: {rules: [{prefix: /secret/, deny: true}]}\n", "watch_progress_interval: 1s\n"
	parse := func(text string) *topology.Cluster {
		c, err := topology.Parse([]byte("name: x\n" + text))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	s := session{out: io.Discard, cluster: parse(denial)}
	for target, allowed := range map[string]bool{"": true, denial + change: true, change: false} {
		if err := s.checkDenials(s.cluster.Admission, parse(target), ApplyOptions{}); (err == nil) != allowed {
			t.Errorf("%q: %v", target, err)
		}
	}
}
