package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"keyspace/internal/topology"
	"keyspace/internal/trust"
)

type certsOptions struct {
	out, config string
	renew       bool
	hosts       []string
	names       [trust.Peer][]string // by role; the peers come from the cluster file
}

func certsCommand() *cobra.Command {
	var o certsOptions
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make a certificate authority and certificates for machines, clients and administrators",
		Long:  "Make a certificate authority and certificates for machines, clients and administrators.\nWhat the directory already holds is kept, so run it again to add a machine or a client.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.out, "out", "certs", "the directory for the files")
	flags.StringVar(&o.config, "config", "", "the cluster file whose machines need certificates (default: one machine on loopback)")
	flags.StringSliceVar(&o.names[trust.Client], "client", []string{"kube-apiserver"}, "names of clients")
	flags.StringSliceVar(&o.names[trust.Admin], "admin", []string{"operator"}, "names of administrators")
	flags.StringSliceVar(&o.names[trust.Monitor], "monitor", []string{"prometheus"}, "names of readers of metrics")
	flags.StringSliceVar(&o.hosts, "host", nil, "more names or addresses by which clients reach the machines, such as a load balancer's")
	flags.BoolVar(&o.renew, "renew", false, "replace certificates that exist, keeping the authority")
	return cmd
}

func (o *certsOptions) run(cmd *cobra.Command) (err error) {
	cluster := topology.Default(topology.DefaultPort)
	if o.config != "" {
		if cluster, err = topology.Load(o.config); err != nil {
			return err
		}
	}
	authority, created, err := trust.OpenAuthority(o.out)
	if err != nil {
		return err
	}
	if created {
		fmt.Fprintf(cmd.OutOrStdout(), "made an authority in %s: keep its ca.key off the cluster's machines\n", o.out)
	}
	issue := func(role trust.Role, name string, hosts ...string) error {
		if authority.Has(role, name) && !o.renew && !created {
			return nil
		}
		files, err := authority.Issue(role, name, hosts...)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "wrote", files.Cert, files.Key)
		}
		return err
	}
	for _, m := range cluster.Machines {
		if err := issue(trust.Peer, m.Name, append([]string{m.Host, "localhost", "127.0.0.1"}, o.hosts...)...); err != nil {
			return err
		}
	}
	for role, names := range o.names {
		for _, name := range names {
			if err := issue(trust.Role(role), name); err != nil {
				return err
			}
		}
	}
	return nil
}
