package main

import (
	"github.com/spf13/cobra"

	"keyspace/internal/host"
	"keyspace/internal/rolling"
)

func restartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart",
		Short: "Restart, one at a time, the processes whose program has been replaced",
		Args:  cobra.NoArgs,
	}
	all := cmd.Flags().Bool("all", false, "restart those that are up to date too")
	return onCluster(cmd, func(client *host.Client, _ []string) error {
		return rolling.Restart(cmd.Context(), client, *all, cmd.OutOrStdout())
	})
}
