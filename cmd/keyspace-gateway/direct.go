package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/trust"
)

// directFlags are --direct and the flags that only it uses.
type directFlags struct {
	resources, authorizers []string
	reservedHosts          []string
	audit                  auditlog.Options
	encryption             string
	unaudited              bool
	acceptedRelease        string
	dir, config, cert, key string
}

// --direct stores about ten times as many Events on the same cores. It is off by default, since it needs a certificate of the store's, and two files
// that only the operator has. Turn it on where the store is Keyspace, and a flood's Events are worth keeping. See journal/gateway-direct.md.
func (f *directFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.resources, "direct", nil, "write nodes' events, their leases or both straight to the store, as in events,leases")
	f.audit.AddFlags(flags)
	flags.Lookup("audit-policy-file").Usage = "with --direct: a copy of the apiservers' file, or none"
	flags.Lookup("audit-log-path").Usage = "with --direct: a file of the gateway's own for the audit records of its writes, or - for standard output"
	flags.StringVar(&f.encryption, "encryption-provider-config", "", "with --direct: a copy of the apiservers' file, which is read again every second, or none")
	// This keeps direct writes where the apiservers have an audit policy and the gateway has no audit log. It is off by default, since no test finds every rule that the gateway's copy
	// of the policy lacks. Turn it on if the nodes' Events and Leases need no audit. See journal/bugs/a-direct-write-misses-the-audit-log.md.
	flags.BoolVar(&f.unaudited, "direct-unaudited", false, "with --direct: write directly even if the apiservers have an audit policy, since these writes need no audit")
	// This keeps direct writes through an upgrade to the next release of Kubernetes. It is off by default, since no test can find every new source of
	// rules. Turn it on if no gateway knows that release yet, and `keyspace-gateway check` passes. See journal/upgrades-of-kubernetes.md.
	flags.StringVar(&f.acceptedRelease, "direct-accept-release", "", "with --direct: give "+clearance.NextRelease()+" to write directly beside that release of Kubernetes too, if it passes the gateway's tests")
	flags.StringSliceVar(&f.authorizers, "authorization-mode", nil, "with --direct: the apiservers' authorizers in their order, if one is a webhook")
	flags.StringSliceVar(&f.reservedHosts, "reserved-apiserver-hosts", nil, "with --direct: the host names of the machines whose apiservers serve only the control plane")
	flags.StringVar(&f.dir, "dir", "", "with --direct: the directory that the store runs from on this machine")
	flags.StringVar(&f.config, "config", "", "with --direct: the store's cluster file, on a machine that runs none of it")
	flags.StringVar(&f.cert, "cert", "", "a client's certificate for the store, with --config")
	flags.StringVar(&f.key, "key", "", "the key of --cert")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "cert")
	cmd.MarkFlagsRequiredTogether("cert", "key")
}

// options returns nil without --direct.
func (f *directFlags) options() (_ *direct.Options, err error) {
	if len(f.resources) == 0 {
		return nil, nil
	}
	o := &direct.Options{Settings: clearance.Settings{AuditPolicy: f.audit.PolicyFile, Unaudited: f.unaudited, NodeAuthorizerFirst: slices.Index(f.authorizers, "Node") == 0}}
	o.ReservedHosts, o.Audits, o.Encryption = f.reservedHosts, f.audit.HasBackend(), f.encryption
	if f.acceptedRelease != "" {
		err = clearance.CheckAcceptable(f.acceptedRelease)
		if err != nil {
			return nil, fmt.Errorf("--direct-accept-release: %w", err)
		}
		o.AcceptedRelease = f.acceptedRelease
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(f.resources))) {
		resource := clearance.Resource(name)
		if resource != clearance.Events && resource != clearance.Leases {
			return nil, fmt.Errorf("--direct takes events and leases, and not %q", name)
		}
		o.Resources = append(o.Resources, resource)
	}
	if o.AuditPolicy == "" || o.Encryption == "" {
		return nil, errors.New("--direct needs --audit-policy-file and --encryption-provider-config: give each a copy of the apiservers' file, or none if they have none")
	}
	if o.Audits && o.AuditPolicy == clearance.None {
		return nil, errors.New("an audit log needs a copy of the apiservers' policy, in --audit-policy-file")
	}
	o.Cluster, o.Trust, err = f.findStore()
	return o, err
}

func (f *directFlags) findStore() (*topology.Cluster, *trust.Store, error) {
	if f.dir != "" {
		client, err := host.OpenDir(f.dir)
		if err != nil {
			return nil, nil, err
		}
		defer client.Close()
		return client.Cluster, client.Trust, nil
	}
	if f.config == "" {
		return nil, nil, errors.New("--direct needs --dir or --config, to find the store")
	}
	cluster, err := topology.LoadUsed(f.config) // a gateway uses no rule, so its copy may have old ones
	if err != nil || cluster.Machines[0].TLS == nil {
		return cluster, nil, err
	}
	if f.cert == "" {
		return nil, nil, fmt.Errorf("the cluster in %s uses TLS: give a client's --cert and --key", f.config)
	}
	files := *cluster.Machines[0].TLS
	files.Cert, files.Key = f.cert, f.key
	certificates, err := trust.Open(&files)
	return cluster, certificates, err
}
