// Keyspace-gateway stands between a cluster's nodes and its apiservers, and keeps a flood of Events from delaying the nodes' Leases.
//
// This package holds flags and wiring only, one file per command.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host/build"
)

func main() {
	// The first signal cancels the command's context, and the second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errSaid) {
			fmt.Fprintln(os.Stderr, "keyspace-gateway:", err)
		}
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := serveCommand()
	root.SilenceUsage, root.SilenceErrors, root.Version = true, true, build.String()
	root.SetVersionTemplate("{{.Version}}\n")
	root.AddCommand(checkCommand(), topCommand(), capCommand(), tryCommand(), drillCommand())
	return root
}
