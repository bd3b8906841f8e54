package repair

import (
	"context"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// tellDoubts says which keys the end of a recovered log has written, since that may never have been committed.
// before is the chosen replica's status from before it was forced into an epoch.
func tellDoubts(ctx context.Context, client *adminapi.Client, chosen *topology.Replica, before *replica.Status, epoch uint64, say func(string, ...any)) {
	ctx, cancel := context.WithTimeout(ctx, leaderWithin)
	defer cancel()
	var unsure state.Unsure
	switch group := chosen.Shard; {
	case len(group.Stripes) > 0 || before.Mirror: // its log has no client's write of a key
	case group.Whole != nil:
		say("keys that %s has changed or deleted after revision %d are in doubt until they are written again: "+
			"their writes may have timed out, or have had earlier revisions", group.Name, before.Revision)
	case client.Get(ctx, chosen.AdminAddress, "/unsure", &unsure) != nil || unsure.Epoch < epoch:
		say("keys that were changed or deleted after revision %d are in doubt until they are written again: their writes may have timed out", before.Revision)
	default:
		listDoubts(unsure, say)
	}
}

// repeatDoubts lists the doubts of a shard's last recovery again, in case its command died. Only the replica that it chose knows them.
func repeatDoubts(ctx context.Context, client *adminapi.Client, shard *topology.Shard, statuses []*replica.Status, say func(string, ...any)) {
	ctx, cancel := context.WithTimeout(ctx, leaderWithin)
	defer cancel()
	for i, s := range statuses {
		var unsure state.Unsure
		if s == nil || s.Epoch == 0 || client.Get(ctx, shard.Replicas[i].AdminAddress, "/unsure", &unsure) != nil {
			continue
		}
		if unsure.Epoch == s.Epoch && (unsure.Last >= unsure.First || unsure.Deletes > 0) {
			say("the last recovery of %s left these doubts, which hold for each key until it is written again:", shard.Name)
			listDoubts(unsure, say)
			return
		}
	}
}

func listDoubts(unsure state.Unsure, say func(string, ...any)) {
	if unsure.Last >= unsure.First {
		say("keys with a mod_revision from %d to %d are in doubt: their last writes may have timed out", unsure.First, unsure.Last)
	}
	for _, key := range unsure.Deleted {
		say("%q is gone, but in doubt: its delete may have timed out", key)
	}
	if more := unsure.Deletes - len(unsure.Deleted); more > 0 {
		say("%d more deletes are in doubt", more)
	}
}
