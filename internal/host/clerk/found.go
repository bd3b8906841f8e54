package clerk

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

const foundTimeout = 2 * time.Second

// foundByMajority has a new group's founders go on without those that are silent. If that fails, the next decision repeats it.
// A recovered catalog can have forgotten the end of a split, and a silent founder then has the keys. So the old shard must still serve them.
func foundByMajority(ctx context.Context, client *adminapi.Client, file *topology.Cluster, group *topology.Shard) {
	ctx, cancel := context.WithTimeout(ctx, foundTimeout)
	defer cancel()
	if group.Split == topology.Copying {
		done, err := file.EndSplit()
		if err != nil || !client.Serves(ctx, group.From, done.Ownership(done.Shard(group.Name))) {
			return
		}
	}
	var telling sync.WaitGroup
	for _, replica := range group.Replicas {
		telling.Go(func() { _ = client.Post(ctx, replica.AdminAddress, "/found-by-majority", nil, nil) })
	}
	telling.Wait()
}
