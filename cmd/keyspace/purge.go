package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"keyspace/internal/host"
	"keyspace/internal/throttle"
)

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge-events NAMESPACE",
		Short: "Delete all of a namespace's events, in small steps",
		Args:  cobra.ExactArgs(1),
	}
	return onCluster(cmd, func(client *host.Client, args []string) error {
		deleted, err := throttle.PurgeEvents(cmd.Context(), client, args[0], cmd.ErrOrStderr())
		fmt.Fprintf(cmd.OutOrStdout(), "Deleted %d events of %q.\n", deleted, args[0])
		return err
	})
}
