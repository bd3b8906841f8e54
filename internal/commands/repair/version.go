package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/version"
)

// A survivor may have missed `finalize`, and nothing that is left need show that. So a recovery always puts the newest cluster
// version in force: a replica that is forced takes it by itself, and the command raises the other groups of a striped shard.
// If it dies before that, a recovered stripe waits for its ordering group to have the version, and does not rejoin under older rules.

// checkOneVersion refuses a recovery while a supervisor or a process answers whose newest version is not this command's.
func checkOneVersion(ctx context.Context, client *adminapi.Client) error {
	var supervisors map[string]adminapi.Supervisor
	var asking sync.WaitGroup
	asking.Go(func() { supervisors = client.Supervisors(ctx, client.Cluster.Machines) })
	processes := client.Cluster.Processes()
	answers := client.AskAll(ctx, adminapi.AskStatus, adminapi.TargetsOf(processes))
	asking.Wait()

	for _, m := range client.Cluster.Machines {
		if err := checkBuild("the supervisor", m, supervisors[m.Name].Build); err != nil {
			return err
		}
	}
	for _, p := range processes {
		if err := checkBuild(p.ID, p.Machine, answers[p.AdminAddress].Build); err != nil {
			return err
		}
	}
	return nil
}

// checkBuild passes for the zero build, which is that of a process that does not answer.
func checkBuild(who string, on *topology.Machine, runs build.Info) error {
	switch {
	case runs.Protocol > version.Newest:
		return fmt.Errorf("nothing was changed, since %s on %s runs %s, which is newer than this command: run the command with that program", who, on.Name, runs.Name())
	case runs.Protocol != 0 && runs.Protocol < version.Newest:
		return fmt.Errorf("nothing was changed, since %s on %s runs %s, and a recovery puts cluster version %d in force: install this program there, and restart `keyspace host`. "+
			"If no machine runs this program yet, run the command with theirs", who, on.Name, runs.Name(), version.Newest)
	}
	return nil
}

// raiseGroups puts the newest version in force in those groups of a striped shard that work, and in the stripes first, as `finalize` does.
// It does nothing while the ordering group is down, since every group is then about to be forced. shard is nil for a group that is no stripe.
func raiseGroups(ctx context.Context, client *adminapi.Client, shard *topology.Shard) {
	if shard == nil || !leads(ctx, client, shard, leadsWell) {
		return
	}
	var raising sync.WaitGroup
	for _, stripe := range shard.Stripes {
		raising.Go(func() { raiseGroup(ctx, client, stripe) })
	}
	raising.Wait()
	raiseGroup(ctx, client, shard)
}

func raiseGroup(ctx context.Context, client *adminapi.Client, group *topology.Shard) {
	statuses := survey(ctx, client, group)
	leader := slices.IndexFunc(statuses, func(s *replica.Status) bool { return s != nil && leadsWell(s) })
	if leader < 0 || statuses[leader].ClusterVersion == version.Newest {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderWithin)
	defer cancel()
	// If this fails, awaitRejoining tries again, and `keyspace status` asks for `finalize`.
	_ = client.Post(ctx, group.Replicas[leader].AdminAddress, fmt.Sprint("/version?to=", version.Newest), nil, nil)
}
