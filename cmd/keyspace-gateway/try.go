package main

import (
	"errors"
	"fmt"
	"math"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

func tryCommand() *cobra.Command {
	o := plane.Options{APIServers: 1, Gateways: 1, Pods: true, AllControllers: true, APIServerMemory: math.MaxInt64, Flags: plane.Flags{Direct: "events,leases"}}
	var keep string
	cmd := &cobra.Command{
		Use:   "try",
		Short: "Run the store, a control plane and the gateway on this machine, for kubectl",
		Long: "Run the store, Kubernetes' control plane and the gateway on loopback, until Ctrl-C. The cluster has no nodes, and its data is then deleted.\n" +
			"kube-apiserver, kube-controller-manager and kube-scheduler must be on the PATH.",
		Args: cobra.NoArgs,
	}
	addKeyspaceFlag(cmd, &o.Keyspace)
	addKeepFlag(cmd, &keep)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		o.Gateway, o.Keyspace, err = programs(o.Keyspace)
		if err != nil {
			return err
		}
		return inNewDir(keep, func(dir string) error { return try(cmd, o, dir) })
	}
	return cmd
}

func try(cmd *cobra.Command, o plane.Options, dir string) (err error) {
	fmt.Fprintf(cmd.ErrOrStderr(), "Starting a control plane, with its logs in %s.\n", dir)
	p, err := plane.Start(cmd.Context(), o, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Stop()) }()
	kubeconfig, err := p.KubeconfigForGateway()
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), `The cluster is ready, and runs until Ctrl-C. In another terminal:

  export KUBECONFIG=%s
  kubectl get namespaces
  %s status --dir %s

The gateway serves its metrics at http://%s/metrics.
`, shellescape.Quote(kubeconfig), shellescape.Quote(o.Keyspace), shellescape.Quote(p.KeyspaceDir()), p.Gateways[0].Next())
	<-cmd.Context().Done()
	return nil
}
