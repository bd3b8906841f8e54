package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/testkit/kubelets"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

type drillOptions struct {
	kubelets.Options
	storeCPUs, apiserverCPUs, gatewayCPUs string
	controllerCPUs                        string
	kill, pause                           string
	apiserverMemory, smallGateway         string
	keep                                  string
}

func drillCommand() *cobra.Command {
	var o drillOptions
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Play a bad rollout through a real control plane, and report what kubelets see",
		Long: "Start the store, Kubernetes' control plane and the gateway on this machine, and flood them from simulated kubelets.\n" +
			"The command fails if a promise was broken. Kubernetes' programs must be on the PATH.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	addRolloutFlags(cmd, &o.Rollout, o.fault)
	flags.BoolVar(&o.Load.Tokens, "tokens", false, "give the nodes tokens in place of certificates")
	addServerFlags(cmd, &o.Plane.Flags)
	flags.StringVar(&o.Plane.Audit, "audit", "", fmt.Sprint("log all the nodes' requests to files, at a level out of ", plane.AuditLevels))
	flags.StringVar(&o.Plane.Encrypt, "encrypt", "", fmt.Sprint("encrypt Events and Leases, with a provider out of ", plane.EncryptionProviders))
	flags.IntVar(&o.Plane.Gateways, "gateways", 1, "how many gateways to run; with 0, nodes connect to the apiservers")
	flags.IntVar(&o.Plane.APIServers, "apiservers", 1, "how many apiservers to run")
	addKeyspaceFlag(cmd, &o.Plane.Keyspace)
	flags.StringVar(&o.Plane.Gateway, "gateway", "", "the gateway's program (default: this one)")
	flags.StringVar(&o.Plane.ClusterFile, "config", "", "a cluster file for the store, with no tls section")
	flags.StringVar(&o.Plane.Etcd, "etcd", "", "an etcd program to run in Keyspace's place, as three clusters: for Events, Leases and the rest")
	flags.StringArrayVar(&o.Plane.Manifests, "apply", nil, "a file for kubectl to apply first, such as a FlowSchema")
	flags.StringVar(&o.kill, "kill", "", fmt.Sprint("what to kill in each case that has no fault of its own, out of ", plane.Victims))
	flags.StringVar(&o.pause, "pause", "", "which of those to pause until the case ends")
	flags.StringVar(&o.storeCPUs, "store-cpus", "", "the store's cores, as a list for taskset")
	flags.StringVar(&o.apiserverCPUs, "apiserver-cpus", "", "the apiservers' cores")
	flags.StringVar(&o.Plane.ControlAPIServerCPUs, "control-apiserver-cpus", "", "other cores for those of --control-apiservers")
	flags.StringVar(&o.gatewayCPUs, "gateway-cpus", "", "the gateways' cores")
	flags.StringVar(&o.controllerCPUs, "controller-cpus", "", "the cores of the controller manager and the scheduler")
	flags.StringVar(&o.apiserverMemory, "apiserver-memory", "12GiB", "the memory at which an apiserver is ended, and started again")
	flags.StringVar(&o.smallGateway, "small-gateway", "3GiB", "the gateway's memory from the case small-gateway on")
	addKeepFlag(cmd, &o.keep)
	cmd.MarkFlagsMutuallyExclusive("kill", "pause")
	cmd.MarkFlagsMutuallyExclusive("etcd", "keyspace")
	cmd.MarkFlagsMutuallyExclusive("etcd", "config")
	cmd.MarkFlagsMutuallyExclusive("etcd", "direct")
	cmd.AddCommand(prepareCommand(), runCommand(), nodesCommand(), mergeCommand(), &cobra.Command{
		Use: "crew", Short: "Play some of a drill's nodes", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return fleet.ServeCrew(cmd.Context(), os.Stdin, os.Stdout) },
	})
	return cmd
}

func (o *drillOptions) run(cmd *cobra.Command) (err error) {
	gateway, keyspace, err := programs(o.Plane.Keyspace)
	if err != nil {
		return err
	}
	o.Plane.Gateway, o.Plane.Keyspace = cmp.Or(o.Plane.Gateway, gateway), keyspace
	o.Plane.CPUs = map[plane.Role]string{
		plane.Store: o.storeCPUs, plane.APIServer: o.apiserverCPUs, plane.Gateway: o.gatewayCPUs, plane.Controllers: o.controllerCPUs, plane.Scheduler: o.controllerCPUs,
	}
	if err := errors.Join(parseMemory(o.apiserverMemory, &o.Plane.APIServerMemory), parseMemory(o.smallGateway, &o.Plane.SmallGateway)); err != nil {
		return err
	}
	if err := o.Validate(); err != nil {
		return err
	}
	return inNewDir(o.keep, func(dir string) error {
		report, err := kubelets.Run(cmd.Context(), o.Options, dir)
		if err != nil {
			return err
		}
		return printReport(cmd, report)
	})
}

func (o *drillOptions) fault() plane.Fault {
	switch {
	case o.kill != "":
		return plane.Fault{Action: plane.Kill, Victim: o.kill}
	case o.pause != "":
		return plane.Fault{Action: plane.Pause, Victim: o.pause}
	}
	return plane.Fault{}
}

func parseMemory(text string, into *int64) error {
	bytes, err := humanize.ParseBytes(text)
	if *into = int64(bytes); err != nil || *into < 64<<20 {
		return fmt.Errorf("%q is not an amount of memory of at least 64MiB", text)
	}
	return nil
}

func addKeepFlag(cmd *cobra.Command, keep *string) {
	cmd.Flags().StringVar(keep, "keep", "", "a new directory in which to keep the logs, the data and an administrator's kubeconfig")
}

// inNewDir gives run the directory that --keep has named, or else one that is removed afterwards.
func inNewDir(keep string, run func(dir string) error) error {
	if keep == "" {
		dir, err := os.MkdirTemp("", "keyspace-kubelets-")
		if err != nil {
			return err
		}
		return errors.Join(run(dir), os.RemoveAll(dir))
	}
	dir, err := filepath.Abs(keep)
	if err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return run(dir)
}
