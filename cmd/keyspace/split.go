package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/change"
	"example.com/keyspace.git/internal/commands/kubeflags"
	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/host/adminapi"
)

func splitCommand() *cobra.Command {
	var shard topology.NewShard
	var noKubernetes, acceptLoss bool
	cmd := &cobra.Command{
		Use:    "split PREFIX NAME",
		Short:  "Move a prefix from its shard to a new one, while the cluster runs",
		PreRun: outliveTerminal,
		Args:   exactArgs(2),
	}
	cmd.Flags().StringVar((*string)(&shard.Class), "class", "", "critical, normal or bulk (default: that of the shard it leaves)")
	cmd.Flags().IntVar(&shard.Replicas, "replicas", 0, "how many replicas it gets (default as in a cluster file)")
	cmd.Flags().BoolVar(&noKubernetes, "no-kubernetes", false, "allow a part of a Kubernetes resource to move, since no kube-apiserver uses the cluster")
	cmd.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "repeat a split that a recovered catalog has forgotten, though no log of its shard is left")
	return onFile(cmd, func(own *adminapi.Client, args []string) error {
		client, err := own.Current(cmd.Context())
		if err != nil {
			return err
		}
		if err := checkMayMoveKeys(cmd, client); err != nil {
			return err
		}
		shard.Prefix, shard.Name = args[0], args[1]
		if err := kubeflags.CheckPrefix(client.Cluster, shard.Name, shard.Prefix); err != nil && !noKubernetes {
			return fmt.Errorf("nothing has moved, since afterwards %w. If none uses this cluster, add --no-kubernetes", err)
		}
		var loss change.Loss
		if acceptLoss { // own may list machines that the catalog has forgotten
			loss = func(state catalog.State, lost *topology.Shard) error {
				return repair.CheckNoLogIsLeft(cmd.Context(), own, state, lost)
			}
		}
		if recalled, err := change.RecallSplit(cmd.Context(), client, shard, loss, cmd.OutOrStdout()); recalled || err != nil {
			return err
		}
		return change.Split(cmd.Context(), client, shard, cmd.OutOrStdout())
	})
}
