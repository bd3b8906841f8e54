package main

import (
	"context"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// processCommand returns the command with which a supervisor starts one kind of process.
func processCommand(kind topology.Kind, run func(context.Context, host.Process) error) *cobra.Command {
	var dir, id string
	cmd := &cobra.Command{
		Use:    string(kind) + " --dir DIR --id ID",
		Short:  "Run one " + string(kind) + " of a machine's directory",
		Hidden: true,
		Args:   cobra.NoArgs,
		PreRun: stopOnlyInOrder,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var first sync.Once // a router may begin again
			return host.RunProcess(cmd.Context(), dir, kind, id, func(ctx context.Context, p host.Process) error {
				first.Do(func() { etcdwire.SetEtcdPrefix(p.Cluster.EtcdPrefix) })
				return run(ctx, p)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDir, "the machine's directory")
	cmd.Flags().StringVar(&id, "id", "", "the process's ID, as status shows it")
	return cmd
}

// stopOnlyInOrder keeps a second signal, or a closed output, from ending a
// server before it has stopped by itself. Ctrl-C reaches a process twice: from
// the terminal, and from its supervisor.
func stopOnlyInOrder(*cobra.Command, []string) {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
}
