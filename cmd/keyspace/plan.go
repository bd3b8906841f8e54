package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"keyspace/internal/topology"
)

func planCommand() *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "plan FILE",
		Short: "Check a cluster file, and write an ID and every process's place into it",
		Args:  exactArgs(1),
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
			if err := replaceFile(args[0], text); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nWrote the ID and placement into %s. Copy it to every machine.\n", args[0])
			return nil
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "only check the file and show the placement")
	return cmd
}

// replaceFile rewrites an existing file atomically. A symbolic link stays one, and its target changes.
func replaceFile(name string, text []byte) error {
	target, err := filepath.EvalSymlinks(name)
	if err != nil {
		return err
	}
	return renameio.WriteFile(target, text, 0o644)
}
