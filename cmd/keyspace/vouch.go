package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/host/adminapi"
)

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch [MACHINE]",
		Short: "Let replicas vote after a power cut, on your word that their disks are not older copies, which would lose writes",
		Args:  cobra.MaximumNArgs(1),
	}
	var o repair.VouchOptions
	cmd.Flags().BoolVar(&o.AcceptLoss, "accept-data-loss", false, "go ahead; without this, only say what would be done")
	cmd.Flags().BoolVar(&o.SilentAreOff, "silent-machines-are-off", false,
		"your word that each machine which does not answer is switched off, and not just paused or cut off; without it, a replica that was stopped cleanly may wait for 10 minutes")
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
		if len(args) > 0 {
			o.Machine = client.Cluster.Machine(args[0])
			if o.Machine == nil {
				return fmt.Errorf("the cluster has no machine named %q", args[0])
			}
		}
		return repair.Vouch(cmd.Context(), client, o, cmd.OutOrStdout())
	})
}
