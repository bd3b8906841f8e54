package main

import (
	"github.com/spf13/cobra"

	"keyspace/internal/adminapi"
	"keyspace/internal/rolling"
)

func restartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart",
		Short: "Restart, one at a time, the processes whose program has been replaced",
		Args:  cobra.NoArgs,
	}
	var o rolling.RestartOptions
	cmd.Flags().BoolVar(&o.All, "all", false, "restart those that are up to date too")
	cmd.Flags().BoolVar(&o.Together, "together", false, "restart at once those that cannot talk to the new program; their shards pause")
	return onCluster(cmd, func(client *adminapi.Client, _ []string) error {
		return rolling.Restart(cmd.Context(), client, o, cmd.OutOrStdout())
	})
}
