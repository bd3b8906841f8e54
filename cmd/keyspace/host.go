package main

import (
	"os"

	"github.com/spf13/cobra"

	"keyspace/internal/host"
)

func hostCommand() *cobra.Command {
	var o host.MachineOptions
	cmd := &cobra.Command{
		Use:    "host --config FILE",
		Short:  "Run one machine's part of a cluster, until interrupted",
		Args:   cobra.NoArgs,
		PreRun: stopOnlyInOrder,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Output = cmd.ErrOrStderr()
			local, err := host.StartMachine(cmd.Context(), o)
			if err != nil {
				return err
			}
			defer local.Stop()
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
	flags.BoolVar(&o.NoRestart, "no-restart", false, "leave a dead process dead")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	addRestoreFlag(cmd, func(found host.Founder, layout string) { o.Found, o.Layout = found, layout })
	return cmd
}
