package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/gatewaycerts"
	"example.com/keyspace.git/internal/commands/kubeflags"
	"example.com/keyspace.git/internal/host/adminapi"
)

func kubeFlagsCommand() *cobra.Command {
	var o kubeflags.Options
	var machine, gatewayCA string
	cmd := &cobra.Command{
		Use:   "kube-flags",
		Short: "Print the flags that point kube-apiserver at the cluster, one to a line",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&o.UnifiedOnly, "unified", false, "use the unified port alone, instead of a port for each shard")
	cmd.Flags().StringVar(&machine, "machine", "", "the apiserver's machine in the cluster file, whose own routers it should use")
	cmd.Flags().BoolVar(&o.Force, "force", false, "name other machines' routers too, although renewals stall for 10 s when one of those loses power")
	cmd.Flags().StringVar(&gatewayCA, "gateway-ca", "", "add the flags for keyspace-gateway, given the path of front-proxy-ca.crt on the apiserver's machine; by itself, print only those")
	onFile(cmd, func(client *adminapi.Client, _ []string) error {
		o.Machine = client.Cluster.Machine(machine)
		if cmd.Flags().Changed("machine") && o.Machine == nil {
			return fmt.Errorf("the cluster has no machine named %q", machine)
		}
		flags, notes, err := kubeflags.For(client.Cluster, o)
		if err != nil {
			return err
		}
		if gatewayCA != "" {
			flags = append(flags, gatewaycerts.APIServerFlags(gatewayCA)...)
		}
		for _, note := range notes {
			fmt.Fprintln(cmd.ErrOrStderr(), note)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(flags, "\n"))
		return err
	})
	withCluster := cmd.RunE
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if gatewayCA != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), gatewaycerts.ExistingProxiesNote)
		}
		if gatewayCA == "" || cmd.Flags().NFlag() > 1 {
			return withCluster(cmd, args)
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), strings.Join(gatewaycerts.APIServerFlags(gatewayCA), "\n")) // the store may be etcd
		return err
	}
	return cmd
}
