package main

import (
	"github.com/spf13/cobra"

	"keyspace/internal/host"
	"keyspace/internal/rolling"
	"keyspace/internal/topology"
)

func splitCommand() *cobra.Command {
	var shard topology.NewShard
	cmd := &cobra.Command{
		Use:   "split PREFIX NAME",
		Short: "Move a prefix from the default shard to a new shard, while the cluster runs",
		Args:  cobra.ExactArgs(2),
	}
	cmd.Flags().StringVar((*string)(&shard.Class), "class", "", "critical, normal or bulk (default as in a cluster file)")
	cmd.Flags().IntVar(&shard.Replicas, "replicas", 0, "how many replicas it gets (default as in a cluster file)")
	return onCluster(cmd, func(client *host.Client, args []string) error {
		shard.Prefix, shard.Name = args[0], args[1]
		return rolling.Split(cmd.Context(), client, shard, cmd.OutOrStdout())
	})
}
