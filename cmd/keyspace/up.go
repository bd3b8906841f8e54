package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/commands/statustable"
	"example.com/keyspace.git/internal/host"
)

func upCommand() *cobra.Command {
	o := host.LocalOptions{Outlive: true}
	cmd := &cobra.Command{
		Use:    "up",
		Short:  "Run a whole cluster on this machine, until interrupted",
		Args:   cobra.NoArgs,
		PreRun: stopOnlyInOrder,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Port < 0 || o.Port > 65535 {
				return fmt.Errorf("--port %d is not a port", o.Port)
			}
			o.Output = cmd.ErrOrStderr()
			local, err := host.StartLocal(cmd.Context(), o)
			if err != nil {
				return err
			}
			defer local.Stop()
			starting, cancel := context.WithTimeout(cmd.Context(), 10*time.Second)
			defer cancel()
			// If the cluster is not ready by then, the table says what it waits for.
			if status, _ := local.WaitReady(starting); cmd.Context().Err() == nil {
				_ = statustable.Write(cmd.OutOrStdout(), status, false) // the cluster runs on without a reader
			}
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", defaultDir, "where the cluster keeps its data and logs")
	flags.IntVar(&o.Port, "port", topology.DefaultPort, "the unified port, and the first of up to 200 that the cluster uses; 0 finds free ones")
	flags.StringVar(&o.Config, "config", "", "a cluster file (default: the layout that the directory last ran with, or five standard shards)")
	flags.BoolVar(&o.NoRestart, "no-restart", false, "leave a dead or frozen process alone")
	flags.DurationVar(&o.WatchProgressInterval, "watch-progress-interval", 0, "how often watches that ask for progress get it (default 5s)")
	addTracingFlags(cmd, &o.RouterFlags)
	addRestoreFlags(cmd, func(dir string, empty []string) {
		o.Found = backup.Founder(cmd.Context(), dir, cmd.ErrOrStderr(), empty...)
	})
	return cmd
}
