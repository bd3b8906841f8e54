package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/kubeflags"
)

// withFlowSchema gives the cap command its --flowschema form, which needs no cluster.
func withFlowSchema(cmd *cobra.Command) *cobra.Command {
	wanted := cmd.Flags().Bool("flowschema", false, "cap nothing here, and print a FlowSchema with which the apiservers limit the namespace's Events")
	cmd.MarkFlagsOneRequired("rate", "lift", "flowschema")
	for _, other := range []string{"rate", "lift", "for", "shard", "all-shards"} {
		cmd.MarkFlagsMutuallyExclusive("flowschema", other)
	}
	setCap := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*wanted {
			return setCap(cmd, args)
		}
		objects, err := kubeflags.FlowSchema(strings.TrimSpace(args[0]))
		if err == nil {
			_, err = fmt.Fprint(cmd.OutOrStdout(), objects)
		}
		return err
	}
	return cmd
}
