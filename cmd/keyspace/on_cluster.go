package main

import (
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host/adminapi"
)

// onCluster gives cmd the flags that find a running cluster, and has it call run with a client of that.
func onCluster(cmd *cobra.Command, run func(client *adminapi.Client, args []string) error) *cobra.Command {
	cluster := addClusterFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := cluster.open()
		if err != nil {
			return err
		}
		defer client.Close()
		return run(client, args)
	}
	return cmd
}
