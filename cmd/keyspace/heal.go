package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
)

func healCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "heal",
		Short:   "Stop, hold or resume the replacing of failed machines",
		Example: "  keyspace heal hold 2h store-3\n  keyspace heal off\n  keyspace heal on",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(
		brakeCommand("off", "Begin no move until `keyspace heal on`", cobra.NoArgs, func([]string) (catalog.Brake, string, error) {
			return catalog.Brake{Off: true}, "Healing is off. Moves that have begun go on.", nil
		}),
		brakeCommand("on", "Turn healing on, and end every hold", cobra.NoArgs, func([]string) (catalog.Brake, string, error) {
			return catalog.Brake{}, "Healing is on, and no machine is on hold.", nil
		}),
		brakeCommand("hold DURATION [MACHINE...]", "Leave some machines, or all, alone for a time", cobra.MinimumNArgs(1), func(args []string) (catalog.Brake, string, error) {
			d, err := time.ParseDuration(args[0])
			if err != nil || d <= 0 {
				return catalog.Brake{}, "", fmt.Errorf("%q is not a duration such as 30m or 2h", args[0])
			}
			return catalog.Brake{For: d, Machines: args[1:]}, fmt.Sprintf("The hold ends in %v, or with `keyspace heal on`.", d), nil
		}),
	)
	return cmd
}

func brakeCommand(use, short string, args cobra.PositionalArgs, parse func(args []string) (brake catalog.Brake, outcome string, err error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	return onFile(cmd, func(client *adminapi.Client, args []string) error {
		brake, outcome, err := parse(args)
		if err != nil {
			return err
		}
		if _, err := client.Catalog().Request(cmd.Context(), catalog.Request{Brake: &brake}); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), outcome)
		return nil
	})
}
