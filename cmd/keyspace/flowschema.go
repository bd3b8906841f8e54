package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyspace/internal/kubeflags"
)

// withFlowSchema gives the cap command its --flowschema form, which needs no cluster.
func withFlowSchema(cmd *cobra.Command) *cobra.Command {
	wanted := cmd.Flags().Bool("flowschema", false, "cap nothing here, and print a FlowSchema with which the apiservers limit the namespace's Events")
	cmd.MarkFlagsOneRequired("rate", "lift", "flowschema")
	for _, other := range []string{"lift", "for", "shard"} {
		cmd.MarkFlagsMutuallyExclusive("flowschema", other)
	}
	setCap := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*wanted {
			return setCap(cmd, args)
		}
		rate := cmd.Flag("rate")
		if rate.Value.String() != "0" {
			return errors.New("a FlowSchema limits the writes under way, not their rate: leave --rate out, or give 0 to block")
		}
		objects, err := kubeflags.FlowSchema(strings.TrimSpace(args[0]), rate.Changed)
		if err == nil {
			_, err = fmt.Fprint(cmd.OutOrStdout(), objects)
		}
		return err
	}
	return cmd
}
