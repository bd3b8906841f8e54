package main

import (
	"context"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/replica/leasecopy"
)

func runReplica(ctx context.Context, p host.Process) error {
	return replica.Run(ctx, replica.Options{
		Cluster: p.Cluster, ID: p.ID, DataDir: p.DataDir, RunDir: p.RunDir,
		Share: p.Share, AdmitCaller: p.AdmitCaller,
		Trust: p.Trust, Log: p.Log, Admin: p.Admin, Metrics: p.Metrics,
		Beside: func(ctx context.Context, standing func() (leads, holdsCopies bool)) {
			if shard := p.Cluster.Replica(p.ID).Shard; shard.Whole == nil { // a stripe's leases are its ordering group's
				leasecopy.Run(ctx, leasecopy.Options{
					Cluster: p.Cluster, Shard: shard, Trust: p.Trust, Log: p.Log, Standing: standing,
					KeepsSeals: func() bool { return faults.For(p.RunDir, p.DataDir).On(faults.KeepSeals) },
				})
			}
		},
	})
}
