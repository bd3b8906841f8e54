package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keyspace/internal/admission"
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
	cluster := addClusterFlags(cmd)
	var limit admission.Cap
	cmd.Flags().IntVar(&limit.PerSecond, "rate", 0, "puts a second through each lane of routers; 0 blocks")
	cmd.Flags().DurationVar(&limit.For, "for", 15*time.Minute, "how long the cap lasts")
	cmd.Flags().StringVar(&limit.Shard, "shard", "", "cap only this shard, such as events")
	lift := cmd.Flags().Bool("lift", false, "end the cap now")
	cmd.MarkFlagsOneRequired("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("for", "lift")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		limit.Namespace = args[0]
		result := fmt.Sprintf("%q may put %d keys a second for the next %v.", limit.Namespace, limit.PerSecond, limit.For)
		if *lift {
			limit.For, result = 0, fmt.Sprintf("The cap on %q is lifted.", limit.Namespace)
		} else if limit.For <= 0 {
			return errors.New("--for must be more than zero")
		}
		client, err := cluster.open()
		if err != nil {
			return err
		}
		defer client.Close()
		if err := throttle.SetCap(cmd.Context(), client, limit); err != nil {
			return err
		}
		cmd.Println(result)
		return nil
	}
	return cmd
}
