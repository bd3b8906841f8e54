package repair

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/replica"
)

func TestRecoverNeedsMostVotersOfAGrowingShard(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		replicas, voters int
		away             []int
		refused          bool
	}{
		{3, 1, []int{1}, true},
		{3, 1, []int{2}, false},
		{3, 2, []int{2}, true},
		{3, 2, []int{3}, false},
		{3, 3, []int{1}, false},
		{5, 1, []int{2, 3}, true},
		{5, 3, []int{2, 3}, true},
		{5, 3, []int{3, 4}, false},
		{5, 4, []int{1, 4}, true},
		{5, 5, []int{1, 2}, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			client := openCluster(t, fmt.Sprintf("shards: [{name: default, replicas: %d}]", c.replicas))
			shard := client.Cluster.Default()
			status := replica.Status{Role: replica.RoleRecovering, LastIndex: 5, Voters: []uint64{1, 2, 3, 4, 5}[:c.voters]}
			for i, r := range shard.Replicas {
				if r.AdminAddress = ""; !slices.Contains(c.away, i+1) {
					playReplica(t, r, func() replica.Status { return status })
				}
			}
			err := Recover(t.Context(), client, shard, "", false, io.Discard)
			if refused := strings.Contains(fmt.Sprint(err), "has not finished growing"); refused != c.refused || !refused && !errors.Is(err, errUnconfirmed) {
				t.Errorf("got %v", err)
			}
		})
	}
}
