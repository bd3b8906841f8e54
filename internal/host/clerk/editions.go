package clerk

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const planTimeout = 2 * time.Second

// plan returns what a shard said before it was given the edition. If that is lost, the next decision repeats it.
func (r *reign) plan(ctx context.Context, p controller.Plan) (editions shardapi.Editions, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, planTimeout)
	defer cancel()
	shard := shardclient.ForCommand(r.world.File, p.Shard, r.Client.Trust)
	defer shard.Close()
	reply := shard.Read(ctx, shardclient.Read{Op: shardapi.OpEditions, Linearizable: true})
	editions, err := shardapi.ParseEditions(reply.Body)
	if ok = reply.Code == shardapi.OK && err == nil; ok && p.Edition.Number > 0 {
		shard.Do(ctx, shardapi.OpPlanEdition, p.Edition.Append(nil), admission.Ticket{Level: admission.System, Cost: admission.Cost(0)})
	}
	return editions, ok
}
