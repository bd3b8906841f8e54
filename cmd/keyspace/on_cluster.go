package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host/adminapi"
)

// onCluster gives cmd the flags that find a running cluster, and has it call run with a client that goes by that cluster's catalog.
func onCluster(cmd *cobra.Command, run func(client *adminapi.Client, args []string) error) *cobra.Command {
	return onFile(cmd, func(client *adminapi.Client, args []string) error {
		current, err := client.Current(cmd.Context())
		if err != nil {
			return err
		}
		return run(current, args)
	})
}

// onFile is onCluster with a client that goes by the file or directory which the flags name.
func onFile(cmd *cobra.Command, run func(client *adminapi.Client, args []string) error) *cobra.Command {
	cluster := addClusterFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := cluster.openFor(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(client, args)
	}
	return cmd
}

// outliveTerminal is the PreRun of a command that has steps which it must not die in. Ctrl-C, however often it is
// pressed, or losing the terminal, as when ssh drops, then only asks it to stop, and a closed output does not kill it.
func outliveTerminal(cmd *cobra.Command, _ []string) {
	signal.Ignore(syscall.SIGPIPE)
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		stops = append(stops, syscall.SIGHUP)
	}
	ctx, _ := signal.NotifyContext(cmd.Context(), stops...) // for good
	context.AfterFunc(ctx, func() { cmd.PrintErrln("stopping as soon as that is safe") })
	cmd.SetContext(ctx)
}
