package main

import (
	"context"

	"github.com/spf13/cobra"

	"keyspace/internal/host"
)

// processCommand returns the command with which a supervisor starts one kind of process.
func processCommand(kind host.Kind, run func(context.Context, host.Process) error) *cobra.Command {
	var dir, id string
	cmd := &cobra.Command{
		Use:    string(kind) + " --dir DIR --id ID",
		Short:  "Run one " + string(kind) + " of a machine's directory",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return host.RunProcess(cmd.Context(), dir, kind, id, run)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDir, "the machine's directory")
	cmd.Flags().StringVar(&id, "id", "", "the process's ID, as status shows it")
	return cmd
}
