package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyspace/internal/adminapi"
	"keyspace/internal/throttle"
)

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge-events NAMESPACE",
		Short: "Delete all of a namespace's events, in small steps",
		Args:  exactArgs(1),
	}
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		namespace := strings.TrimSpace(args[0])
		deleted, err := throttle.PurgeEvents(cmd.Context(), client, namespace, cmd.ErrOrStderr())
		if err == nil || deleted > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "Deleted %d events of %q.\n", deleted, namespace)
		}
		return err
	})
}
