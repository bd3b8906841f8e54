// Keyspace is a sharded, replicated store that speaks the etcd v3 API.
//
// This package holds flags and wiring only, one file per command.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"example.com/keyspace.git/internal/cluster/topology"

	"github.com/spf13/cobra"
)

func main() {
	// The first signal cancels the command's context. A command that has not
	// ended by the second one is ended by it, unless it has asked to outliveTerminal.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "keyspace:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "keyspace",
		Short:         "A sharded store with etcd's API, in which no flood reaches the leases",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       version(),

		PersistentPreRunE: refuseBadFlags,
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(withUsage)
	root.AddCommand(
		upCommand(),
		hostCommand(),
		planCommand(),
		certsCommand(),
		statusCommand(),
		moveLeaderCommand(),
		checkCommand(),
		vouchCommand(),
		recoverCommand(),
		backupCommand(),
		verifyCommand(),
		restoreHint(),
		extractCommand(),
		listCommand(),
		processCommand(topology.ReplicaKind, runReplica),
		routerCommand(),
		drillCommand(),
		splitCommand(),
		kubeFlagsCommand(),
		topCommand(),
		capCommand(),
		purgeCommand(),
		applyCommand(), cancelCommand(),
		moveReplicaCommand(),
		drainCommand(),
		healCommand(),
		replaceMachineCommand(),
		restartCommand(), finalizeCommand(),
		importCommand(),
		exportCommand(),
		reopenCommand(),
		versionCommand(),
	)
	return root
}
