package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/tenants"
	"example.com/keyspace.git/internal/host/adminapi"
)

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge-events NAMESPACE",
		Short: "Delete all of a namespace's events, in small steps",
		Args:  exactArgs(1),
	}
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		namespace := strings.TrimSpace(args[0])
		deleted, err := tenants.PurgeEvents(cmd.Context(), client, namespace, cmd.ErrOrStderr())
		if err == nil || deleted > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "Deleted %d events of %q.\n", deleted, namespace)
		}
		return err
	})
}
