package main

import (
	"encoding/json"

	"github.com/spf13/cobra"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every shard and process",
		Args:  cobra.NoArgs,
	}
	cluster := addClusterFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print everything as JSON")
	all := cmd.Flags().Bool("all", false, "leave nothing out of a large cluster's table")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := cluster.open()
		if err != nil {
			return err
		}
		defer client.Close()
		status := client.Describe(cmd.Context())
		if !*asJSON {
			return status.WriteTable(cmd.OutOrStdout(), *all)
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	return cmd
}
