package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host/adminapi"
)

// onCluster gives cmd the flags that find a running cluster, and has it call run with a client of that.
func onCluster(cmd *cobra.Command, run func(client *adminapi.Client, args []string) error) *cobra.Command {
	cluster := addClusterFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := cluster.open()
		if err != nil {
			return err
		}
		defer client.Close()
		return run(client, args)
	}
	return cmd
}

// outliveTerminal is the PreRun of a command that has steps which it must not die in. Losing the terminal,
// as when ssh drops, then interrupts it as one Ctrl-C does, and a closed output does not kill it.
func outliveTerminal(cmd *cobra.Command, _ []string) {
	signal.Ignore(syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		ctx, _ := signal.NotifyContext(cmd.Context(), syscall.SIGHUP) // for good, since a shell passes the signal on again
		cmd.SetContext(ctx)
	}
}
