package main

import (
	"context"

	"keyspace/internal/host"
	"keyspace/internal/router"
	"keyspace/internal/share"
)

func runRouter(ctx context.Context, p host.Process) error {
	memory, err := share.MachineMemory()
	if err != nil {
		return err
	}
	return router.Run(ctx, router.Options{
		Cluster: p.Cluster, ID: p.ID, RunDir: p.RunDir, MemoryBytes: memory,
		Trust: p.Trust, Log: p.Log, Admin: p.Admin, Metrics: p.Metrics,
	})
}
