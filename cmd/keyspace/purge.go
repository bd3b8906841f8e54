package main

import (
	"github.com/spf13/cobra"

	"keyspace/internal/throttle"
)

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge-events NAMESPACE",
		Short: "Delete all of a namespace's events, in small steps",
		Args:  cobra.ExactArgs(1),
	}
	cluster := addClusterFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := cluster.open()
		if err != nil {
			return err
		}
		defer client.Close()
		deleted, err := throttle.PurgeEvents(cmd.Context(), client, args[0], cmd.ErrOrStderr())
		cmd.Printf("Deleted %d events of %q.\n", deleted, args[0])
		return err
	}
	return cmd
}
