package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/gatewaycerts"
	"example.com/keyspace.git/internal/commands/kubeflags"
	"example.com/keyspace.git/internal/host/adminapi"
)

func kubeFlagsCommand() *cobra.Command {
	var o kubeflags.Options
	var machine, gatewayCA string
	var private bool
	var callerFlags []string // those that say who may call the apiserver, whatever its store
	cmd := &cobra.Command{
		Use:   "kube-flags",
		Short: "Print the flags that point kube-apiserver at the cluster, one to a line",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&o.UnifiedOnly, "unified", false, "use the unified port alone, instead of a port for each shard")
	cmd.Flags().StringVar(&machine, "machine", "", "the apiserver's machine in the cluster file, whose own routers it should use")
	cmd.Flags().BoolVar(&o.Force, "force", false, "name other machines' routers too, although renewals stall for 10 s when one of those loses power")
	cmd.Flags().StringVar(&gatewayCA, "gateway-ca", "", "add the flags for keyspace-gateway, given the path of front-proxy-ca.crt on the apiserver's machine; by itself, print only those")
	cmd.Flags().BoolVar(&private, "private", false, "keep the apiserver out of the kubernetes Service, since pods use the gateways or it is reserved for the control plane")
	printFlags := func(storeFlags []string) error {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), strings.Join(slices.Concat(storeFlags, callerFlags), "\n"))
		return err
	}
	onFile(cmd, func(client *adminapi.Client, _ []string) error {
		o.Machine = client.Cluster.Machine(machine)
		if cmd.Flags().Changed("machine") && o.Machine == nil {
			return fmt.Errorf("the cluster has no machine named %q", machine)
		}
		flags, notes, err := kubeflags.For(client.Cluster, o)
		if err != nil {
			return err
		}
		for _, note := range notes {
			fmt.Fprintln(cmd.ErrOrStderr(), note)
		}
		return printFlags(flags)
	})
	withCluster := cmd.RunE
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		storeOptions := cmd.Flags().NFlag()
		if gatewayCA != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), gatewaycerts.ExistingProxiesNote)
			callerFlags = gatewaycerts.APIServerFlags(gatewayCA)
			storeOptions--
		}
		if private {
			callerFlags = append(callerFlags, kubeflags.Private)
			storeOptions--
		}
		if gatewayCA == "" || storeOptions > 0 {
			return withCluster(cmd, args)
		}
		return printFlags(nil) // the store may be etcd
	}
	return cmd
}
