package main

import (
	"errors"
	"net"
	"os"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host"
)

func hostCommand() *cobra.Command {
	var o host.MachineOptions
	var probes string
	var joins bool
	var self topology.NewMachine
	cmd := &cobra.Command{
		Use:    "host --config FILE",
		Short:  "Run one machine's part of a cluster, until interrupted",
		Args:   cobra.NoArgs,
		PreRun: stopOnlyInOrder,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			o.Output, o.Argv = cmd.ErrOrStderr(), os.Args
			o.Init = o.Init || host.MarkedForInit(o.Dir)
			if saved, found := host.BackupToRestore(o.Dir); found && o.Layout == "" {
				if err := cmd.Flags().Set("restore", saved); err != nil {
					return err
				}
				joins, self = false, topology.NewMachine{} // a fixed command line may still have the flags by which the machine once joined
			}
			if self.Name = o.Machine; joins {
				o.Join = &self
			} else if self.Address+self.Zone+self.Runs != "" {
				return errors.New("--address, --zone and --runs describe a machine for --join. Any other takes them from the cluster file")
			}
			var listener net.Listener
			if probes != "" {
				if listener, err = host.ListenForProbes(cmd.Context(), probes); err != nil {
					return err
				}
				defer listener.Close()
			}
			local, err := host.StartMachine(cmd.Context(), o)
			if err != nil {
				return err
			}
			defer local.Stop()
			if listener != nil {
				go local.ServeProbes(listener)
			}
			cmd.PrintErrf("%s has started. `keyspace status --dir %s` shows the cluster.\n", o.Machine, o.Dir)
			<-cmd.Context().Done()
			return nil
		},
	}
	hostname, _ := os.Hostname() // without one, --machine is needed
	flags := cmd.Flags()
	flags.StringVar(&o.Config, "config", "", "the cluster file, the same on every machine")
	flags.StringVar(&o.Machine, "machine", hostname, "this machine's name in the cluster file")
	flags.StringVar(&o.Dir, "dir", defaultDir, "where this machine keeps its data and logs")
	flags.BoolVar(&o.Init, "init", false, "found this machine's replicas: only at the cluster's first start")
	flags.BoolVar(&o.Insecure, "insecure", false, "listen beyond loopback without TLS, open to anyone who can connect")
	flags.StringVar(&probes, "probes", "", "a loopback `ADDRESS` at which to answer /livez and /readyz with no certificate")
	flags.BoolVar(&o.NoRestart, "no-restart", false, "leave a dead or frozen process alone")
	flags.BoolVar(&joins, "join", false, "add this machine to the running cluster, unless that has it. The file need not list it")
	flags.StringVar(&self.Address, "address", "", "with --join, this machine's host name or IP address (default: its name)")
	flags.StringVar(&self.Zone, "zone", "", "with --join, this machine's zone")
	flags.StringVar(&self.Runs, "runs", "", "with --join, what this machine may run: replicas, routers or nothing (default: both)")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	addTracingFlags(cmd, &o.RouterFlags)
	addRestoreFlags(cmd, func(dir string, empty []string) {
		o.Found, o.Layout, o.Removed = backup.Founder(cmd.Context(), dir, cmd.ErrOrStderr(), empty...), backup.Layout(dir), backup.Removals(dir)
		o.Rejoin, o.Backup = backup.Rejoiner(cmd.Context(), dir, cmd.ErrOrStderr(), empty...), backup.Identity(dir)
	})
	cmd.MarkFlagsMutuallyExclusive("join", "init")
	cmd.MarkFlagsMutuallyExclusive("join", "restore")
	return cmd
}
