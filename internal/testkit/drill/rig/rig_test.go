package rig

import (
	"encoding/json"
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

func TestCoresAreDividedInTheRigsProportions(t *testing.T) {
	for _, c := range []struct {
		cores, store, client int
		want                 string
	}{
		{32, 0, 0, "[4 4 4 9 9 2]"}, {16, 0, 0, "[2 2 2 5 4 1]"}, {6, 0, 0, "[1 1 1 1 1 1]"}, {2, 0, 0, "[1 1 1 1 1 1]"},
		{32, 2, 6, "[2 2 2 6 6 2]"}, {8, 2, 0, "refused"}, {32, 0, 10, "refused"},
	} {
		cores := make([]int, c.cores)
		for i := range cores {
			cores[i] = 100 + i
		}
		shares, err := divideCores(cores, c.store, c.client)
		var sizes []int
		taken := map[int]bool{}
		for _, share := range shares {
			sizes = append(sizes, len(share))
			for _, core := range share {
				if taken[core] && c.cores >= len(shares) {
					t.Errorf("%+v: core %d is dealt twice", c, core)
				}
				taken[core] = true
			}
		}
		if (err != nil) != (c.want == "refused") || err == nil && fmt.Sprint(sizes) != c.want {
			t.Errorf("%+v: got %v, %v", c, sizes, err)
		}
	}
}

func TestShardSettings(t *testing.T) {
	shards, err := shardSettings([]string{"events:replicas=5", "events:budget=8GiB"})
	if got := fmt.Sprint(shards[1]); err != nil || got != "map[budget:8GiB name:events replicas:5]" {
		t.Errorf("got %s, %v", got, err)
	}
	for _, bad := range []string{"", "events", "events:budget", "widgets:budget=1GiB", "events:budget=["} {
		if _, err := shardSettings([]string{bad}); err == nil {
			t.Errorf("%q is accepted", bad)
		}
	}
}

func TestAnOlderBuildsStatusCanBeReady(t *testing.T) {
	for role, want := range map[string]bool{"follower": true, "recovering": false} {
		var status adminapi.Status
		text := `{"routers": [{"up": true}], "shards": [{"healthy": true, "replicas": [{"role": "leader"}, {"role": "` + role + `"}]}]}`
		if err := json.Unmarshal([]byte(text), &status); err != nil || ready(status) != want {
			t.Errorf("%s: ready = %t, %v", text, ready(status), err)
		}
	}
}

func TestAMachinesRoutersAreDealtAmongItsClients(t *testing.T) {
	for _, c := range []struct {
		clients int
		routers []string
		want    string
	}{
		{0, []string{"a", "b"}, "[[a b] [a b]]"},
		{2, []string{"a", "b"}, "[[a b] [a b]]"},
		{4, []string{"a", "b"}, "[[a] [a] [b] [b]]"},
		{3, []string{"a", "b", "c"}, "[[a c] [a b c] [b]]"},
		{6, []string{"a", "b"}, "[[a] [a] [b] [b] [a] [a]]"},
	} {
		r := &rig{Options: Options{Plan: &plan.Plan{Clients: c.clients}}, clients: make([]*machine, 2)}
		var shares [][]string
		for client := range max(2, c.clients) {
			shares = append(shares, r.shareOfRouters(c.routers, client))
		}
		if fmt.Sprint(shares) != c.want {
			t.Errorf("%+v: got %v", c, shares)
		}
	}
}
