package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/change"
	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/host/adminapi"
)

func moveLeaderCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "move-leader REPLICA", Short: "Make a replica the leader of its shard", Args: exactArgs(1)}
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		to := client.Cluster.Replica(args[0])
		if to == nil {
			return fmt.Errorf("the cluster has no replica %q", args[0])
		}
		return repair.MoveLeader(cmd.Context(), client, to, cmd.OutOrStdout())
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover (--shard NAME | --catalog)",
		Short: "Restart a shard or the catalog from the best copy that is left, which may lose writes",
		Args:  cobra.NoArgs,
	}
	name := cmd.Flags().String("shard", "", "the shard")
	from := cmd.Flags().String("from", "", "the replica whose log to keep (default: the most current)")
	acceptLoss := cmd.Flags().Bool("accept-data-loss", false, "go ahead; without this, only say what would be done")
	catalog := cmd.Flags().Bool("catalog", false, "recover the catalog, which has the cluster's file and caps and no keys")
	cmd.MarkFlagsOneRequired("shard", "catalog")
	cmd.MarkFlagsMutuallyExclusive("catalog", "shard")
	cmd.MarkFlagsMutuallyExclusive("catalog", "from")
	return onFile(cmd, func(client *adminapi.Client, _ []string) error {
		if *catalog {
			return repair.RecoverCatalog(cmd.Context(), client, *acceptLoss, cmd.OutOrStdout())
		}
		client, err := repair.ByCatalog(cmd.Context(), client, *name, *from, *acceptLoss, cmd.OutOrStdout())
		if err != nil || !*acceptLoss {
			return err
		}
		client = client.AsRunning(cmd.Context())
		for _, shard := range client.Cluster.Shards {
			// One that was split off it, and recovered before it, has waited for its keys.
			if shard.Name == *name || shard.Split == topology.SplitOff && shard.From.Name == *name && client.DescribeShard(cmd.Context(), shard).Committing {
				err = errors.Join(err, openRecovered(cmd, client, shard))
			}
		}
		return err
	})
}

// openRecovered is for a log that ends before a split or an import opened its shard. Only a split is known to have cut over.
func openRecovered(cmd *cobra.Command, client *adminapi.Client, shard *topology.Shard) error {
	shard, err := repair.AsSwitched(cmd.Context(), client, shard)
	if err != nil {
		return err
	}
	if owns, err := client.Owns(cmd.Context(), shard, client.Cluster.Ownership(client.Cluster.Shard(shard.Name))); err == nil && !owns && shard.Whole == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s has given keys to another shard, and the catalog has forgotten that: it serves no client until you run that `keyspace split` again\n", shard.Name)
	}
	if loading, err := client.IsLoading(cmd.Context(), shard); !loading {
		return err
	}
	if shard.Split != topology.SplitOff {
		fmt.Fprintf(cmd.OutOrStdout(), "%s is closed, since its log ends in the middle of a copy: "+
			"repeat the split or import that was making it or, if that import had cut over, run `keyspace reopen --accept-data-loss`\n", shard.Name)
		return nil
	}
	fmt.Fprintf(cmd.OutOrStdout(), "the log of %s ends before its split did, so that is finished again\n", shard.Name)
	if err := change.Split(cmd.Context(), client, topology.NewShard{Name: shard.Name, Prefix: shard.Prefixes[0]}, cmd.OutOrStdout()); err != nil {
		return fmt.Errorf("%s is recovered, but run `keyspace split %s %[1]s` to finish: %[3]w", shard.Name, shard.Prefixes[0], err)
	}
	return nil
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check [SHARD...]", Short: "Compare the replicas' hashes, and name any that differs"}
	trusted := cmd.Flags().String("trust", "", "take this `replica` to be right, in a shard that has stopped because no majority agrees")
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		shards, err := namedShards(client.Cluster, args)
		if err != nil {
			return err
		}
		if *trusted == "" {
			return repair.Check(cmd.Context(), client, shards, cmd.OutOrStdout())
		}
		r := client.Cluster.Replica(*trusted)
		if r == nil || !slices.Contains(shards, r.Shard) {
			return fmt.Errorf("--trust: the shards to check have no replica %q", *trusted)
		}
		return repair.Trust(cmd.Context(), client, r, cmd.OutOrStdout())
	})
}

// namedShards returns the shards with those names, or all of them for none.
// A striped shard's name means all its groups.
func namedShards(cluster *topology.Cluster, names []string) (shards []*topology.Shard, err error) {
	if len(names) == 0 {
		return cluster.Shards, nil
	}
	for _, name := range names {
		before := len(shards)
		for _, shard := range cluster.Shards {
			if shard.Name == name || shard.Served().Name == name {
				shards = append(shards, shard)
			}
		}
		if len(shards) == before {
			return nil, fmt.Errorf("the cluster has no shard %q", name)
		}
	}
	return shards, nil
}
