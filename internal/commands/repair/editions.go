package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// AsSwitched returns a shard with its spares for stripes, if any of those has taken over. The file says so only some seconds later.
// Once the change has been called off, only the shard's own log can say so: it may have been recovered, and have taken writes since.
func AsSwitched(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (*topology.Shard, error) {
	opened := func(s *replica.Status) bool { return s != nil && s.Opened }
	if !slices.ContainsFunc(shard.Spares, func(spare *topology.Shard) bool { return slices.ContainsFunc(survey(ctx, client, spare), opened) }) {
		return shard, nil
	}
	if shard.CalledOff {
		logs, _ := loadedLogs(ctx, client, shard) // without most replicas, the recovery is refused anyway
		if !slices.ContainsFunc(logs, func(s *replica.Status) bool { return s.Edition == shard.Spares[0].Edition.Number }) {
			return shard, nil
		}
	}
	switched, err := client.Cluster.WithOneEdition(shard.Name, true)
	if err != nil {
		return nil, err
	}
	return switched.Shard(shard.Name), nil
}

// isSwitchInDoubt reports whether a shard's log has been recovered since a time, and may have lost a switch that a missing replica of the spares has seen.
// If that one returned, its stripes would take over again, without the writes that came after the recovery.
func isSwitchInDoubt(ctx context.Context, client *adminapi.Client, shard *topology.Shard, since time.Time) bool {
	return mayHaveSwitched(ctx, client, shard) && leads(ctx, client, shard, func(s *replica.Status) bool {
		return (shard.CalledOff || s.Epoch >= uint64(since.Unix())) && s.Edition == shard.Edition.Number
	})
}

// wouldPutSwitchInDoubt is isSwitchInDoubt beforehand. It waits for replicas that are only starting.
func wouldPutSwitchInDoubt(ctx context.Context, client *adminapi.Client, shard *topology.Shard, from string) bool {
	return mayHaveSwitched(ctx, client, shard) && errors.Is(Recover(ctx, client, shard, from, false, io.Discard), errUnconfirmed) &&
		!soon(ctx, func() bool { return !mayHaveSwitched(ctx, client, shard) })
}

func mayHaveSwitched(ctx context.Context, client *adminapi.Client, shard *topology.Shard) bool {
	return slices.ContainsFunc(shard.Spares, func(spare *topology.Shard) bool {
		return slices.ContainsFunc(survey(ctx, client, spare), func(s *replica.Status) bool { return s == nil || s.Opened || s.LogClosed || s.Replaying })
	})
}

// callOff ends a shard's change of stripes, and returns once the catalog has only one edition of them.
func callOff(ctx context.Context, client *adminapi.Client, shard *topology.Shard, progress io.Writer) error {
	err := requestCallOff(ctx, client, shard.Name)
	now := shard
	if err == nil && !soon(ctx, func() bool { now = client.AsRunning(ctx).Cluster.Shard(shard.Name); return now.Spares == nil }) {
		err = context.DeadlineExceeded
	}
	if err != nil {
		return fmt.Errorf("%s is recovered, but keep the missing machines off until `keyspace apply` with `stripes: %d` has called off its change of stripes: %w", shard.Name, len(shard.KeyGroups()), err)
	}
	if now.Edition == shard.Edition {
		_, _ = fmt.Fprintf(progress, "the change of %s's stripes is called off: to make it again, start from cluster.yaml in a machine's directory\n", shard.Name)
	}
	return nil
}

// announceCallOff returns once the shard's replicas that answer have a file in which its change of stripes is called off. The one that is forced puts that in its log.
func announceCallOff(ctx context.Context, client *adminapi.Client, shard *topology.Shard) error {
	if err := requestCallOff(ctx, client, shard.Name); err != nil {
		return err
	}
	leader, err := client.Catalog().Leader(ctx)
	if err != nil {
		return err
	}
	for i, s := range survey(ctx, client, shard) {
		if s == nil {
			continue
		}
		machine := shard.Replicas[i].Machine
		if err := client.AwaitRevision(ctx, machine, leader.State.FileRevision); err != nil {
			return fmt.Errorf("see that `keyspace host` runs on %s: %w", machine.Name, err)
		}
	}
	return nil
}

func requestCallOff(ctx context.Context, client *adminapi.Client, shard string) error {
	leader, err := client.Catalog().Leader(ctx)
	if err != nil {
		return err
	}
	file, err := client.Cluster.ParseLater([]byte(leader.State.File))
	if err != nil || file.Shard(shard).Spares == nil || file.Shard(shard).CalledOff {
		return err
	}
	if file, err = file.WithOneEdition(shard, false); err != nil {
		return err
	}
	text, err := file.Encode()
	if err != nil {
		return err
	}
	_, err = client.Catalog().Request(ctx, catalog.Request{
		Operation: adminapi.NewOperation(catalog.Apply, "recover --shard "+shard), File: string(text), Healed: leader.State.Healing.Moves(),
	})
	return err
}

// finishSwitch recovers the new stripes that are down after their shard has switched to them, and that have yet to take over their keys.
// The old stripes run until they have, so they can still fetch the last changes.
func finishSwitch(ctx context.Context, client *adminapi.Client, shard *topology.Shard, acceptLoss bool, progress io.Writer) error {
	if shard.Spares == nil || !leads(ctx, client, shard, func(s *replica.Status) bool {
		return s.Edition == shard.Spares[0].Edition.Number
	}) {
		return nil
	}
	switched, err := client.Cluster.WithOneEdition(shard.Name, true)
	if err != nil {
		return err
	}
	return eachStripe(switched.Shard(shard.Name), progress, func(spare *topology.Shard, progress io.Writer) error {
		if logs, ok := loadedLogs(ctx, client, spare); !ok || !onlyMirrors(logs) || leads(ctx, client, spare, leadsWell) {
			return nil
		}
		if err := recoverVetted(ctx, electWithin, client, spare, "", acceptLoss, progress, func(*replica.Status) error { return nil }); err != nil {
			return err
		}
		if !soon(ctx, func() bool { return leads(ctx, client, spare, func(s *replica.Status) bool { return s.Opened }) }) {
			return errors.New("it runs again, and has yet to fetch its keys from the old stripes: see `keyspace status`, and run this command again once it has them")
		}
		return nil
	})
}

func onlyMirrors(logs []*replica.Status) bool {
	return !slices.ContainsFunc(logs, func(s *replica.Status) bool { return !s.Mirror })
}
