package repair

import (
	"context"
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// A recovery repeats the range deletes that a stripe has missed, but the groups keep only so many. Without one,
// that stripe's keys would come back while the other stripes' stayed away. So that takes the operator's choice of a replica.

// vetForStripe returns a check that refuses a stripe's replica from before a range delete that the ordering group cannot issue again.
// One of a later epoch than that group knows has been chosen already. orderLost says that that group is about to be recovered too.
func vetForStripe(ctx context.Context, client *adminapi.Client, stripe *topology.Shard, orderLost bool) func(*replica.Status) error {
	var forgotten []state.ForgottenDelete
	heard := soon(ctx, func() (enough bool) {
		forgotten, enough = askForgotten(ctx, client, stripe, orderLost)
		return enough
	})
	return func(survivor *replica.Status) error {
		if survivor.Mirror {
			return fmt.Errorf("%s never took over its keys, and may lack any of them: start a replica that is more current, call off the change of stripes if the shard has not switched, or restore a backup", survivor.ID)
		}
		for _, last := range forgotten {
			if survivor.Revision < last.Revision && survivor.Epoch <= last.Epoch {
				return errDeleteForgotten(survivor.ID, stripe, survivor.ID)
			}
		}
		if !heard {
			return fmt.Errorf("%s does not say whether it can repeat the range deletes that %s may have missed: "+
				"start its replicas and try again, recover it too with `--shard %[1]s`, or go on with `--shard %[3]s --from %[2]s --accept-data-loss` and repeat your range deletes",
				stripe.Whole.Name, survivor.ID, stripe.Name)
		}
		return nil
	}
}

// askForgotten returns what the ordering group's replicas say of a stripe. Any but its leader may be behind, so that one's answer is needed.
// From a group that is lost, it needs those of all the replicas that its recovery would choose from.
func askForgotten(ctx context.Context, client *adminapi.Client, stripe *topology.Shard, orderLost bool) (forgotten []state.ForgottenDelete, enough bool) {
	running, answering := 0, 0
	for i, s := range survey(ctx, client, stripe.Whole) {
		if s == nil {
			continue
		}
		var all []state.ForgottenDelete
		asking, stop := context.WithTimeout(ctx, askWithin)
		err := client.Get(asking, stripe.Whole.Replicas[i].AdminAddress, "/forgotten-deletes", &all)
		stop()
		if running++; err != nil {
			continue
		}
		if answering++; stripe.Stripe < len(all) {
			forgotten, enough = append(forgotten, all[stripe.Stripe]), enough || s.Role == replica.RoleLeader
		}
	}
	return forgotten, enough || orderLost && answering == running && answering > len(stripe.Whole.Replicas)/2
}

// checkLostDeletes is vetSurvivors before anything is changed, as far as the replicas answer.
func checkLostDeletes(ctx context.Context, client *adminapi.Client, shard *topology.Shard) error {
	order := furthest(survey(ctx, client, shard))
	stripes := make([]replica.Status, len(shard.Stripes))
	_ = eachStripe(shard, io.Discard, func(stripe *topology.Shard, _ io.Writer) error {
		stripes[stripe.Stripe] = furthest(survey(ctx, client, stripe))
		return nil
	})
	return vetSurvivors(shard, &order, stripes)
}

// vetSurvivors refuses to recover an ordering group if it and a stripe have both missed a range delete that the other stripes cannot give it.
func vetSurvivors(shard *topology.Shard, order *replica.Status, stripes []replica.Status) error {
	for _, behind := range stripes {
		if behind.ID != "" && lackDeleteAfter(stripes, max(order.Revision, behind.Revision)) {
			return errDeleteForgotten(order.ID+" and "+behind.ID, shard, order.ID)
		}
	}
	return nil
}

// lackDeleteAfter reports whether the stripes know of a range delete after a revision, and may not hold it as it was first issued.
func lackDeleteAfter(stripes []replica.Status, revision int64) bool {
	var repeated int64
	for _, s := range stripes {
		if repeated = max(repeated, s.RepeatedDelete); s.ForgottenDelete > revision {
			return true
		}
	}
	hasOriginals := func(s replica.Status) bool { return s.Revision >= repeated && s.RepeatedDelete <= revision }
	return repeated > revision && !slices.ContainsFunc(stripes, hasOriginals)
}

// furthest returns the status with the highest revision, or a zero one.
func furthest(statuses []*replica.Status) (best replica.Status) {
	for _, s := range statuses {
		if s != nil && s.LastIndex > 0 && s.Revision >= best.Revision {
			best = *s
		}
	}
	return best
}

func errDeleteForgotten(who string, group *topology.Shard, from string) error {
	return fmt.Errorf("%s missed a range delete that no group can repeat, so its keys would come back: try again if a replica is still loading its data, "+
		"start one that is more current, restore a backup, or go on with `--shard %s --from %s --accept-data-loss` and repeat your range deletes", who, group.Name, from)
}
