package main

import (
	"context"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/router"
)

func runRouter(ctx context.Context, p host.Process) error {
	memory, err := share.MachineMemory()
	if err != nil {
		return err
	}
	return router.Run(ctx, router.Options{
		Cluster: p.Cluster, ID: p.ID, Tenure: p.Tenure, RunDir: p.RunDir, MemoryBytes: memory,
		Trust: p.Trust, Log: p.Log, Admin: p.Admin, Metrics: p.Metrics, Latest: p.Latest, Pulse: p.Pulse,
	})
}
