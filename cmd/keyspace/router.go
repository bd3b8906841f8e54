package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/router"
	"example.com/keyspace.git/internal/router/tracing"
)

func routerCommand() *cobra.Command {
	var traced tracing.Settings
	cmd := processCommand(topology.RouterKind, func(ctx context.Context, p host.Process) error { return runRouter(ctx, p, traced) })
	cmd.Flags().AddFlagSet(tracingFlags(&traced))
	return cmd
}

func runRouter(ctx context.Context, p host.Process, traced tracing.Settings) error {
	memory, err := share.MachineMemory()
	if err != nil {
		return err
	}
	stamps, err := disk.OpenReadStamps(p.RunDir)
	if err != nil {
		return fmt.Errorf("share memory with the machine's other routers: %w", err)
	}
	return router.Run(ctx, router.Options{
		Cluster: p.Cluster, ID: p.ID, Tenure: p.Tenure, RunDir: p.RunDir, Stamps: stamps, MemoryBytes: memory, Tracing: traced,
		Trust: p.Trust, Log: p.Log, Admin: p.Admin, Metrics: p.Metrics, Latest: p.Latest, Pulse: p.Pulse,
	})
}
