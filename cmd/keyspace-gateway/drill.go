package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/testkit/kubelets"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

const (
	nodesPerCore = 100
	// eventsPerNode is the bad rollout's: 150,000 Events a second from 60,000 nodes.
	eventsPerNode = 2.5
)

type drillOptions struct {
	kubelets.Options
	storeCPUs, apiserverCPUs, gatewayCPUs string
	keep                                  string
	json                                  bool
}

func drillCommand() *cobra.Command {
	var o drillOptions
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Play a bad rollout through a real control plane, and report what kubelets see",
		Long: "Start the store, kube-apiserver, kube-controller-manager and the gateway on this machine, and flood them from simulated kubelets.\n" +
			"The command fails if a promise was broken. Kubernetes' programs must be on the PATH.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&o.Load.Nodes, "nodes", nodesPerCore*min(runtime.NumCPU(), 150), "how many kubelets to play")
	flags.Float64Var(&o.Load.EventRate, "events", 0, "Event writes a second in the flood (default 2.5 for each node)")
	flags.DurationVar(&o.Flood, "flood", 45*time.Second, "how long the flood lasts")
	flags.Float64Var(&o.Load.PatchShare, "patches", 0.9, "the share of those writes that patch an earlier Event")
	flags.IntVar(&o.Load.Namespaces, "namespaces", 1, "how many namespaces flood")
	flags.Float64Var(&o.Load.QuietRate, "quiet-events", 50, "Events a second in a namespace that does not flood")
	flags.DurationVar(&o.Load.RenewEvery, "renew-every", 10*time.Second, "how often each node renews its Lease")
	flags.BoolVar(&o.Load.Impatient, "impatient", false, "send a node's next Event without waiting out Retry-After")
	flags.BoolVar(&o.Load.JSON, "send-json", false, "have the nodes speak JSON in place of protobuf")
	flags.BoolVar(&o.Load.HTTP1, "http1", false, "have the nodes speak HTTP/1.1, with a connection for each call and watch")
	flags.BoolVar(&o.Load.EventsAPI, "events-api", false, "write Events to events.k8s.io/v1 in place of v1")
	flags.IntVar(&o.Load.MessageBytes, "message-bytes", 0, "how much random text to add to each Event's message")
	flags.BoolVar(&o.Load.WatchEvents, "watch-events", true, "watch all Events at an apiserver, and check that each arrives")
	flags.IntVar(&o.Plane.Gateways, "gateways", 1, "how many gateways to run; with 0, nodes connect to the apiservers")
	flags.StringVar(&o.Plane.Direct, "direct", "", "what the gateways write straight to the store, as in events,leases")
	flags.IntVar(&o.Plane.APIServers, "apiservers", 1, "how many apiservers to run")
	flags.StringVar(&o.Plane.Keyspace, "keyspace", "", "the store's program (default: keyspace, beside this program)")
	flags.StringVar(&o.Plane.Gateway, "gateway", "", "the gateway's program (default: this one)")
	flags.StringVar(&o.Plane.ClusterFile, "config", "", "a cluster file for the store, with no tls section")
	flags.StringVar(&o.Plane.Etcd, "etcd", "", "an etcd program to run in Keyspace's place, as three clusters: for Events, Leases and the rest")
	flags.StringArrayVar(&o.Plane.Manifests, "apply", nil, "a file for kubectl to apply first, such as a FlowSchema")
	flags.StringArrayVar(&o.Plane.GatewayFlags, "gateway-flag", nil, "one more flag for each gateway")
	flags.StringArrayVar(&o.Plane.APIServerFlags, "apiserver-flag", nil, "one more flag for each apiserver")
	flags.StringVar(&o.Kill, "kill", "", fmt.Sprint("what to kill during the flood, out of ", plane.Victims))
	flags.StringVar(&o.Pause, "pause", "", "which of those to pause until the flood ends")
	flags.StringVar(&o.storeCPUs, "store-cpus", "", "the store's cores, as a list for taskset")
	flags.StringVar(&o.apiserverCPUs, "apiserver-cpus", "", "the apiservers' cores")
	flags.StringVar(&o.gatewayCPUs, "gateway-cpus", "", "the gateways' cores")
	flags.StringVar(&o.ProbeCPUs, "probe-cpus", "", "cores for the first 250 nodes alone, whose renewals are then also reported apart")
	flags.StringVar(&o.keep, "keep", "", "a new directory in which to keep the logs, the data and an administrator's kubeconfig")
	flags.BoolVar(&o.json, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("etcd", "keyspace")
	cmd.MarkFlagsMutuallyExclusive("etcd", "config")
	cmd.MarkFlagsMutuallyExclusive("etcd", "direct")
	cmd.AddCommand(&cobra.Command{
		Use: "crew", Short: "Play some of a drill's nodes", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return fleet.ServeCrew(cmd.Context(), os.Stdin, os.Stdout) },
	})
	return cmd
}

func (o *drillOptions) run(cmd *cobra.Command) (err error) {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	o.CrewCommand = []string{program, "drill", "crew"}
	o.Plane.Gateway, o.Plane.Keyspace = cmp.Or(o.Plane.Gateway, program), cmp.Or(o.Plane.Keyspace, filepath.Join(filepath.Dir(program), "keyspace"))
	if !cmd.Flags().Changed("events") {
		o.Load.EventRate = eventsPerNode * float64(o.Load.Nodes)
	}
	o.Plane.CPUs = map[plane.Role]string{plane.Store: o.storeCPUs, plane.APIServer: o.apiserverCPUs, plane.Gateway: o.gatewayCPUs}
	o.Progress = cmd.ErrOrStderr()
	if err := o.Validate(); err != nil {
		return err
	}
	dir, err := o.makeDir()
	if err != nil {
		return err
	}
	if o.keep == "" {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	report, err := kubelets.Run(cmd.Context(), o.Options, dir)
	if err != nil {
		return err
	}
	if o.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(cmd.OutOrStdout())
	}
	if err == nil && !report.Passed {
		return errors.New("a promise was broken")
	}
	return err
}

func (o *drillOptions) makeDir() (string, error) {
	if o.keep == "" {
		return os.MkdirTemp("", "keyspace-kubelets-")
	}
	if err := os.Mkdir(o.keep, 0o700); err != nil {
		return "", err
	}
	return filepath.Abs(o.keep)
}
