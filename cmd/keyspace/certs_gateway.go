package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/gatewaycerts"
)

func gatewayCertsCommand() *cobra.Command {
	var o gatewaycerts.Options
	cmd := &cobra.Command{
		Use:   "gateway --host NAME",
		Short: "Make or renew the certificates and the kubeconfig of keyspace-gateway",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkHosts(o.Hosts); err != nil {
				return err
			}
			madeAuthority, err := gatewaycerts.Write(o)
			if madeAuthority {
				fmt.Fprintf(cmd.OutOrStdout(), "made front-proxy-ca.crt in %s: give it to every apiserver, with the flags from `keyspace kube-flags --gateway-ca FILE`\n", o.PKI)
			}
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "wrote the gateway's files in", o.Out)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.PKI, "pki", "/etc/kubernetes/pki", "the directory with Kubernetes' ca.crt and ca.key, and its front-proxy-ca.crt and .key if it has them")
	flags.StringVar(&o.Out, "out", "gateway", "the directory for the files")
	flags.StringSliceVar(&o.Hosts, "host", nil, "the names or addresses by which nodes reach the gateways, such as their load balancer's")
	flags.StringVar(&o.APIServer, "apiserver", "https://127.0.0.1:6443", "the apiserver's URL in the kubeconfig")
	return cmd
}
