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
			result, err := gatewaycerts.Write(o)
			if result.MadeAuthority {
				fmt.Fprintf(cmd.OutOrStdout(), "made front-proxy-ca.crt in %s: give it to every apiserver, with the flags from `keyspace kube-flags --gateway-ca FILE`\n", o.PKI)
				fmt.Fprintln(cmd.OutOrStdout(), "if the apiservers already trust an authority for front proxies, name it with --front-proxy-ca instead")
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "wrote the gateway's files in", o.Out)
			fmt.Fprintf(cmd.OutOrStdout(), "callers may reach it as %q\n", result.Names)
			for _, r := range result.Requests {
				fmt.Fprintf(cmd.OutOrStdout(), "the key of %s is not here: have it sign %s with that request's extensions, and save the certificate as %s\n", r.Authority, r.File, r.Certificate)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.PKI, "pki", "/etc/kubernetes/pki", "the directory with Kubernetes' authorities; for one whose .key is not there, requests to sign are written")
	flags.StringVar(&o.ProxyAuthority, "front-proxy-ca", gatewaycerts.DefaultProxyAuthority, "the name in --pki, without .crt, of the authority that the apiservers trust for front proxies")
	flags.StringVar(&o.Out, "out", "gateway", "the directory for the files")
	flags.StringSliceVar(&o.Hosts, "host", nil, "the names or addresses by which nodes reach the gateways, such as their load balancer's; those of apiserver.crt in --pki are added")
	flags.StringVar(&o.APIServer, "apiserver", "https://127.0.0.1:6443", "the apiserver's URL in the kubeconfig")
	return cmd
}
