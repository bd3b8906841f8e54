package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keyspace/internal/admission"
	"keyspace/internal/host"
	"keyspace/internal/throttle"
)

func capCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cap NAMESPACE",
		Short: "Limit or block a namespace's writes for a time",
		Long: "Limit or block a namespace's puts on every router, for a time.\n" +
			"Reads, deletes and the critical level, which has the node leases, are never capped.",
		Example: "  keyspace cap shop --shard events --rate 100 --for 30m\n  keyspace cap shop --shard events --lift",
		Args:    cobra.ExactArgs(1),
	}
	var limit admission.Cap
	cmd.Flags().IntVar(&limit.PerSecond, "rate", 0, "puts a second through each lane of routers; 0 blocks")
	cmd.Flags().DurationVar(&limit.For, "for", 15*time.Minute, "how long the cap lasts")
	cmd.Flags().StringVar(&limit.Shard, "shard", "", "cap only this shard, such as events")
	lift := cmd.Flags().Bool("lift", false, "end the cap now")
	cmd.MarkFlagsOneRequired("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("for", "lift")
	return onCluster(cmd, func(client *host.Client, args []string) error {
		limit.Namespace = args[0]
		result := fmt.Sprintf("%q may put %d keys a second for the next %v.", limit.Namespace, limit.PerSecond, limit.For)
		if *lift {
			limit.For, result = 0, fmt.Sprintf("The cap on %q is lifted.", limit.Namespace)
		} else if limit.For <= 0 {
			return errors.New("--for must be more than zero")
		}
		if err := throttle.SetCap(cmd.Context(), client, limit); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), result)
		return nil
	})
}
