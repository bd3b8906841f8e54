package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/commands/tenants"
	"example.com/keyspace.git/internal/host/adminapi"
)

func capCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cap NAMESPACE",
		Short: "Limit or block a namespace's Events, or other writes, for a time",
		Long: "Limit or block a namespace's puts to one shard on every router, for a time.\n" +
			"Reads and deletes are never capped, nor are renewals of the node leases and leader elections that exist.",
		Example: "  keyspace cap shop --rate 100 --for 30m\n  keyspace cap shop --lift\n  keyspace cap shop --flowschema | kubectl apply -f -",
		Args:    exactArgs(1),
	}
	var limit quota.Cap
	cmd.Flags().IntVar(&limit.PerSecond, "rate", 0, "puts a second through each lane of routers; 0 blocks")
	cmd.Flags().DurationVar(&limit.For, "for", 15*time.Minute, "how long the cap lasts")
	cmd.Flags().StringVar(&limit.Shard, "shard", "", "the shard to cap (default: the one with the Events)")
	everywhere := cmd.Flags().Bool("all-shards", false, "cap every shard, which also holds back the namespace's rollouts and their undoing")
	cmd.MarkFlagsMutuallyExclusive("shard", "all-shards")
	lift := cmd.Flags().Bool("lift", false, "end the cap now; without --shard, all the namespace's caps")
	cmd.MarkFlagsMutuallyExclusive("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("for", "lift")
	return withFlowSchema(onCluster(cmd, func(client *adminapi.Client, args []string) error {
		limit.Namespace = strings.TrimSpace(args[0])
		if *lift {
			return liftCap(cmd, client, limit.Namespace, limit.Shard)
		}
		if limit.For <= 0 {
			return errors.New("--for must be more than zero")
		}
		if limit.Shard == "" && !*everywhere {
			events := client.Cluster.Owner([]byte(client.Cluster.EtcdPrefix + "events/" + limit.Namespace + "/"))
			if events == client.Cluster.Default() {
				return errors.New("no shard is set apart for Events: name one with --shard, or add --all-shards")
			}
			limit.Shard = events.Name
		}
		if err := tenants.SetCap(cmd.Context(), client, limit); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%q may put %d keys a second into %s for the next %v.\n", limit.Namespace, limit.PerSecond, cmp.Or(limit.Shard, "any shard"), limit.For)
		if limit.Namespace == "kube-node-lease" || limit.Namespace == "kube-system" {
			fmt.Fprintln(cmd.OutOrStdout(), "Renewals of its Leases are never capped. New Leases are, such as that of a node that joins.")
		}
		return nil
	}))
}

// liftCap lifts a namespace's cap on one shard or, if shard is empty, all its caps.
func liftCap(cmd *cobra.Command, client *adminapi.Client, namespace, shard string) error {
	routers := tenants.Traffic(cmd.Context(), client)
	capped := map[string]bool{} // by the shard that a cap names
	for _, router := range routers {
		for _, c := range router.Caps {
			if c.Namespace == namespace {
				capped[c.Shard] = true
			}
		}
	}
	lifted := map[string]bool{shard: true}
	if shard == "" {
		maps.Copy(lifted, capped)
	}
	for name := range lifted {
		if err := tenants.SetCap(cmd.Context(), client, quota.Cap{Namespace: namespace, Shard: name}); err != nil {
			return err
		}
	}
	switch {
	case shard != "" && capped[""]:
		return fmt.Errorf("%q is still capped on every shard: lift that without --shard", namespace)
	case len(routers) < len(client.Cluster.Routers):
		return errors.New("a router did not list its caps, so one may be left: run this again")
	case shard == "" && len(capped) > 0 || capped[shard]:
		fmt.Fprintf(cmd.OutOrStdout(), "The cap on %q is lifted.\n", namespace)
	default:
		fmt.Fprintf(cmd.OutOrStdout(), "%q had no such cap. `keyspace top` lists the caps.\n", namespace)
	}
	return nil
}
