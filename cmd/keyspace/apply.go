package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/change"
	"example.com/keyspace.git/internal/host/adminapi"
)

func applyCommand() *cobra.Command {
	return changeCommand("apply", "Change the running cluster to match the cluster file", 0,
		func(_ context.Context, client *adminapi.Client, healed *change.Healed, _ []string) ([]topology.Edit, error) {
			takes := func(m *topology.Machine) bool { return !healed.Spares(m) }
			if healed.HasMoved() {
				return []topology.Edit{topology.SpreadingStripesTo(takes)}, nil
			}
			c, err := client.Cluster.Arrived()
			if err != nil {
				return nil, err
			}
			return c.SpreadStripesTo(takes), nil
		})
}

func moveReplicaCommand() *cobra.Command {
	return changeCommand("move-replica REPLICA MACHINE", "Move a replica to another machine", 2,
		func(_ context.Context, _ *adminapi.Client, _ *change.Healed, args []string) ([]topology.Edit, error) {
			return []topology.Edit{topology.MoveReplica(args[0], args[1])}, nil
		})
}

func drainCommand() *cobra.Command {
	return changeCommand("drain MACHINE", "Move everything off a machine, to the others", 1,
		func(ctx context.Context, client *adminapi.Client, _ *change.Healed, args []string) ([]topology.Edit, error) {
			return []topology.Edit{topology.Drain(args[0], client.SilentMachines(ctx)...)}, nil
		})
}

func replaceMachineCommand() *cobra.Command {
	return changeCommand("replace-machine OLD NEW", "Give all that a machine runs, dead or alive, to a new one", 2,
		func(_ context.Context, client *adminapi.Client, healed *change.Healed, args []string) ([]topology.Edit, error) {
			if c := client.Cluster; c.Machine(args[0]) == nil && c.Generation == 0 { // so no earlier run has dropped it
				return nil, fmt.Errorf("%q is not in the file's machines", args[0])
			} else if c.Machine(args[0]) == nil {
				fmt.Fprintf(os.Stderr, "the file has no machine %q, so nothing is replaced: this only finishes an earlier change\n", args[0])
			}
			healed.Replaced = args[0]
			return []topology.Edit{topology.ReplaceMachine(args[0], args[1])}, nil
		})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel", Short: "End the apply or restart that the cluster is carrying out", Args: cobra.NoArgs}
	return onFile(cmd, func(client *adminapi.Client, _ []string) error {
		return change.Cancel(cmd.Context(), client, cmd.OutOrStdout())
	})
}

// changeCommand returns a command that edits the cluster file and applies it.
func changeCommand(use, short string, arguments int, edits func(ctx context.Context, client *adminapi.Client, healed *change.Healed, args []string) ([]topology.Edit, error)) *cobra.Command {
	var cluster clusterFlags
	var o change.ApplyOptions
	cmd := &cobra.Command{
		Use:   use + " --config FILE",
		Short: short,
		Long:  short + ".\nIt updates the cluster file. If you interrupt it, the cluster goes on with the change.",
		Args:  exactArgs(arguments),
		RunE: func(cmd *cobra.Command, args []string) error {
			config := cluster.file()
			if config == "" {
				return fmt.Errorf("%s rewrites your cluster file: name it with --config, or in KEYSPACE_CONFIG", cmd.Name())
			}
			client, err := cluster.openFor(cmd)
			if err != nil {
				return err
			}
			defer client.Close()
			if client.Cluster.ID == "" {
				return fmt.Errorf("%s has no id: use the file that the machines were started with", config)
			}
			if o.Healed, err = change.AskHealed(cmd.Context(), client); err != nil {
				return err
			}
			edits, err := edits(cmd.Context(), client, &o.Healed, args)
			if err != nil {
				return err
			}
			text, err := os.ReadFile(config)
			saved := text
			if err == nil {
				text, err = o.Healed.TakeIn(text, cmd.OutOrStdout())
			}
			if err == nil && edits != nil {
				text, err = topology.Plan(text, edits...)
			}
			if err != nil {
				return err
			}
			target, err := topology.Parse(text)
			if err != nil {
				return err
			}
			stamp := func(notes ...topology.Edit) error {
				stamped, err := topology.Plan(text, notes...)
				if err != nil {
					return err
				}
				if now, _ := os.ReadFile(config); !bytes.Equal(now, saved) {
					return fmt.Errorf("%s was edited while the command ran", config)
				}
				if err = replaceFile(config, stamped); err == nil {
					saved = stamped
				}
				return err
			}
			o.Command = strings.Join(append([]string{cmd.Name()}, args...), " ")
			o.OnlyMoves = cmd.Name() != "apply" // which can have edits too
			return change.Apply(cmd.Context(), client, target, o, stamp, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&cluster.config, "config", "", "the cluster file (default: $KEYSPACE_CONFIG)")
	cmd.Flags().StringVar(&cluster.cert, "cert", "", "an administrator's certificate (default: $KEYSPACE_CERT)")
	cmd.Flags().StringVar(&cluster.key, "key", "", "the certificate's private key (default: $KEYSPACE_KEY)")
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "only show the moves, budgets, endpoints and clients that the change would touch")
	cmd.Flags().BoolVar(&o.Force, "force", false, "go on although budgets do not fit, or connected clients would lose their last endpoint")
	return cmd
}
