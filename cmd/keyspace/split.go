package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/change"
	"example.com/keyspace.git/internal/commands/kubeflags"
	"example.com/keyspace.git/internal/host/adminapi"
)

func splitCommand() *cobra.Command {
	var shard topology.NewShard
	var noKubernetes bool
	cmd := &cobra.Command{
		Use:    "split PREFIX NAME",
		Short:  "Move a prefix from its shard to a new one, while the cluster runs",
		PreRun: outliveTerminal,
		Args:   exactArgs(2),
	}
	cmd.Flags().StringVar((*string)(&shard.Class), "class", "", "critical, normal or bulk (default: that of the shard it leaves)")
	cmd.Flags().IntVar(&shard.Replicas, "replicas", 0, "how many replicas it gets (default as in a cluster file)")
	cmd.Flags().BoolVar(&noKubernetes, "no-kubernetes", false, "allow a part of a Kubernetes resource to move, since no kube-apiserver uses the cluster")
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		if err := checkMayMoveKeys(cmd, client); err != nil {
			return err
		}
		shard.Prefix, shard.Name = args[0], args[1]
		if err := kubeflags.CheckPrefix(client.Cluster, shard.Name, shard.Prefix); err != nil && !noKubernetes {
			return fmt.Errorf("nothing has moved, since afterwards %w. If none uses this cluster, add --no-kubernetes", err)
		}
		if recalled, err := change.RecallSplit(cmd.Context(), client, shard, cmd.OutOrStdout()); recalled || err != nil {
			return err
		}
		return change.Split(cmd.Context(), client, shard, cmd.OutOrStdout())
	})
}
