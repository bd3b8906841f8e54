package main

import (
	"context"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func runReplica(ctx context.Context, p host.Process) error {
	return replica.Run(ctx, replica.Options{
		Cluster: p.Cluster, ID: p.ID, Member: p.Member, DataDir: p.DataDir, RunDir: p.RunDir,
		Share: p.Share, AdmitCaller: p.AdmitCaller,
		Trust: p.Trust, Log: p.Log, Admin: p.Admin, Metrics: p.Metrics,
		Beside: func(ctx context.Context, chores func() shardapi.LeaseChores) {
			if shard := p.Cluster.Replica(p.ID).Shard; shard.Whole == nil { // a stripe's leases are its ordering group's
				leaseparts.Tend(ctx, p.Cluster, shard.Name, p.Trust, p.Log, chores)
			}
		},
	})
}
