package main

import (
	"encoding/json"

	"example.com/keyspace.git/internal/commands/statustable"
	"example.com/keyspace.git/internal/host/adminapi"

	"github.com/spf13/cobra"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every shard and process",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print everything as JSON")
	all := cmd.Flags().Bool("all", false, "leave nothing out of a large cluster's table")
	return onFile(cmd, func(client *adminapi.Client, _ []string) error {
		status := client.DescribeSettled(cmd.Context())
		if !*asJSON {
			return statustable.Write(cmd.OutOrStdout(), status, *all)
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	})
}
