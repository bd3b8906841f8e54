package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"

	"example.com/keyspace.git/internal/gateway/usage"
)

// gatewayFlags say how an operator reaches the gateways.
type gatewayFlags struct {
	addresses  []string
	kubeconfig string
}

func (f *gatewayFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.addresses, "gateways", nil, "every gateway's own address, as HOST:PORT")
	cmd.Flags().StringVar(&f.kubeconfig, "kubeconfig", "/etc/keyspace-gateway/kubeconfig", "has a certificate of the user keyspace-gateway, or of the group system:masters")
	cobra.CheckErr(cmd.MarkFlagRequired("gateways"))
}

func (f *gatewayFlags) gateways() (usage.Gateways, error) {
	if len(f.addresses) == 0 {
		return usage.Gateways{}, errors.New("--gateways names none")
	}
	for _, address := range f.addresses {
		_, _, err := net.SplitHostPort(address)
		if err != nil {
			return usage.Gateways{}, fmt.Errorf("--gateways takes HOST:PORT: %w", err)
		}
	}
	config, err := clientcmd.BuildConfigFromFlags("", f.kubeconfig)
	if err != nil {
		return usage.Gateways{}, fmt.Errorf("--kubeconfig: %w", err)
	}
	config.ServerName = cmp.Or(config.ServerName, "kubernetes.default.svc") // which a gateway's certificate has, and its own address may not be
	client, err := rest.HTTPClientFor(config)
	return usage.Gateways{Addresses: slices.Compact(slices.Sorted(slices.Values(f.addresses))), Client: client}, err
}

func topCommand() *cobra.Command {
	var flags gatewayFlags
	cmd := &cobra.Command{Use: "top", Short: "Show which users, resources and verbs cost the apiservers most, and what the gateways refuse", Args: cobra.NoArgs}
	flags.add(cmd)
	rows := cmd.Flags().Uint16("rows", 10, "the most to show in each table")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		gateways, err := flags.gateways()
		if err != nil {
			return err
		}
		report, err := gateways.Report(cmd.Context())
		if err != nil && len(report.Rows) == 0 {
			return err
		}
		return errors.Join(report.Print(cmd.OutOrStdout(), int(*rows)), err)
	}
	return cmd
}

func capCommand() *cobra.Command {
	var flags gatewayFlags
	var wanted usage.Cap
	cmd := &cobra.Command{
		Use:   "cap USER",
		Short: "Limit or block a user's new requests for a time",
		Long: `Limit or block a user's new requests for a time. The excess gets 429 with Retry-After.

Name the user as top does. No cap holds back the nodes' Leases. A gateway forgets its caps when it restarts.`,
		Args: cobra.ExactArgs(1),
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&wanted.Resource, "resource", "", "the resource to cap, such as pods (default: all)")
	cmd.Flags().StringVar(&wanted.Verb, "verb", "", "the verb to cap, such as list (default: all)")
	cmd.Flags().Float64Var(&wanted.PerSecond, "rate", 0, "requests a second, which the gateways divide equally; 0 blocks")
	cmd.Flags().DurationVar(&wanted.For, "for", 15*time.Minute, "how long the cap lasts")
	lift := cmd.Flags().Bool("lift", false, "end the cap with this user, resource and verb now")
	cmd.MarkFlagsOneRequired("rate", "lift")
	cmd.MarkFlagsMutuallyExclusive("rate", "lift")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		gateways, err := flags.gateways()
		if err != nil {
			return err
		}
		wanted.User = args[0]
		done := fmt.Sprintf("The cap holds for %v.", wanted.For)
		if *lift {
			wanted.For, done = 0, "No gateway has that cap now."
		} else if wanted.For <= 0 {
			return errors.New("--for must be above 0")
		}
		err = gateways.Set(cmd.Context(), wanted)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), done)
		}
		return err
	}
	return cmd
}
