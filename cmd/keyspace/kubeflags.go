package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyspace/internal/kubeflags"
)

func kubeFlagsCommand() *cobra.Command {
	var unified bool
	cmd := &cobra.Command{
		Use:   "kube-flags",
		Short: "Print the flags that point kube-apiserver at the cluster, one to a line",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&unified, "unified", false, "use the unified port alone, instead of a port for each shard")
	where := addClusterFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := where.open()
		if err != nil {
			return err
		}
		defer client.Close()
		flags, notes, err := kubeflags.For(client.Cluster, unified)
		if err != nil {
			return err
		}
		for _, note := range notes {
			fmt.Fprintln(cmd.ErrOrStderr(), note)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(flags, "\n"))
		return err
	}
	return cmd
}
