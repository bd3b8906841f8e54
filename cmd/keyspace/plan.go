package main

import (
	"fmt"
	"os"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"keyspace/internal/topology"
)

func planCommand() *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "plan FILE",
		Short: "Check a cluster file, and write an ID and every process's place into it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := topology.Load(args[0])
			if err != nil {
				return err
			}
			if err := cluster.WritePlan(cmd.OutOrStdout()); err != nil || check {
				return err
			}
			text, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			if text, err = topology.Plan(text); err != nil {
				return err
			}
			if err := renameio.WriteFile(args[0], text, 0o644); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nWrote the ID and placement into %s. Copy it to every machine.\n", args[0])
			return nil
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "only check the file and show the placement")
	return cmd
}
