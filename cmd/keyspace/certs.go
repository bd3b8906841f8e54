package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/trust"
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
		Use:   "certs [--config FILE]",
		Short: "Make a certificate authority and certificates for machines, clients and administrators",
		Long:  "Make a certificate authority and certificates for machines, clients and administrators.\nWhat the directory already holds is kept, so run it again to add a machine, a client or a host name.",
		Args:  exactArgs(0),
		RunE:  func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.out, "out", "certs", "the directory for the files")
	flags.StringVar(&o.config, "config", "", "the cluster file whose machines need certificates (default: one machine on loopback)")
	flags.StringSliceVar(&o.names[trust.Client], "client", []string{"kube-apiserver"}, "names of clients")
	flags.StringSliceVar(&o.names[trust.Admin], "admin", []string{"operator"}, "names of administrators")
	flags.StringSliceVar(&o.names[trust.Monitor], "monitor", []string{"prometheus"}, "names of readers of metrics")
	flags.StringSliceVar(&o.hosts, "host", nil, "more names or addresses by which clients reach the machines, such as a load balancer's")
	flags.BoolVar(&o.renew, "renew", false, "replace every certificate in the directory, keeping its names and the authority")
	cmd.AddCommand(gatewayCertsCommand())
	return cmd
}

func (o *certsOptions) run(cmd *cobra.Command) (err error) {
	if err := checkHosts(o.hosts); err != nil {
		return err
	}
	cluster := topology.Default(topology.DefaultPort)
	if o.config != "" {
		if cluster, err = topology.Load(o.config); err != nil {
			return err
		}
	}
	if o.renew {
		// A new authority's certificates would be trusted by nobody.
		if _, err := os.Stat(filepath.Join(o.out, "ca.key")); err != nil {
			return fmt.Errorf("--renew needs the authority that made the certificates: name its directory with --out: %w", err)
		}
	}
	authority, created, err := trust.OpenAuthority(o.out)
	if err != nil {
		return err
	}
	if created {
		fmt.Fprintf(cmd.OutOrStdout(), "made an authority in %s: keep its ca.key off the cluster's machines\n", o.out)
	}
	existing, err := authority.Holders()
	if err != nil {
		return err
	}
	holders := o.wanted(cluster)
	if o.renew || !created {
		holders = mergeHolders(holders, existing)
	}
	for _, h := range holders {
		if !o.renew && !created && slices.ContainsFunc(existing, func(e trust.Holder) bool { return covers(e, h) }) {
			continue
		}
		files, err := authority.Issue(h.Role, h.Name, h.Hosts...)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "wrote", files.Cert, files.Key)
	}
	if end, cutShort := authority.End(); cutShort {
		fmt.Fprintf(cmd.OutOrStdout(), "the authority ends on %s, and every certificate with it: replace it before then\n", end.Format(time.DateOnly))
	}
	return nil
}

// checkHosts refuses a URL, or a name with a port, which no client would find in a certificate.
func checkHosts(hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && strings.ContainsAny(host, ":/ ") {
			return fmt.Errorf("--host takes host names or IP addresses, with no scheme, port or space, and not %q", host)
		}
	}
	return nil
}

// wanted lists the holders that the cluster file and the flags name.
func (o *certsOptions) wanted(cluster *topology.Cluster) (holders []trust.Holder) {
	hosts := slices.Clone(o.hosts)
	for _, r := range cluster.Routers {
		hosts = append(hosts, r.Names...) // a router may move to any machine
	}
	hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
	for _, m := range cluster.Machines {
		holders = append(holders, trust.Holder{Role: trust.Peer, Name: m.Name, Hosts: append([]string{m.Host, "localhost", "127.0.0.1"}, hosts...)})
	}
	for role, names := range o.names {
		for _, name := range names {
			holders = append(holders, trust.Holder{Role: trust.Role(role), Name: name})
		}
	}
	return holders
}

// mergeHolders adds more to holders. One that is in both gets the hosts of both.
func mergeHolders(holders, more []trust.Holder) []trust.Holder {
	for _, h := range more {
		if i := slices.IndexFunc(holders, func(o trust.Holder) bool { return o.Role == h.Role && o.Name == h.Name }); i < 0 {
			holders = append(holders, h)
		} else {
			holders[i].Hosts = slices.Compact(slices.Sorted(slices.Values(append(holders[i].Hosts, h.Hosts...))))
		}
	}
	return holders
}

// covers reports whether a certificate for have will do for want.
func covers(have, want trust.Holder) bool {
	lacks := func(host string) bool {
		if ip := net.ParseIP(host); ip != nil {
			host = ip.String()
		}
		return !slices.Contains(have.Hosts, host)
	}
	return have.Role == want.Role && have.Name == want.Name && !slices.ContainsFunc(want.Hosts, lacks)
}
