package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/testkit/kubelets"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

const (
	nodesPerCore = 100
	// eventsPerNode is the bad rollout's: 150,000 Events a second from 60,000 nodes.
	eventsPerNode = 2.5
)

// addRolloutFlags fills in all of a Rollout before the command runs.
func addRolloutFlags(cmd *cobra.Command, o *kubelets.Rollout) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&o.Load.Nodes, "nodes", nodesPerCore*min(runtime.NumCPU(), 150), "how many kubelets to play")
	flags.IntVar(&o.Load.Joining, "joining", 64, "how many of them register at once")
	flags.Float64Var(&o.Load.EventRate, "events", 0, "Event writes a second in the flood (default 2.5 for each node)")
	flags.DurationVar(&o.Flood, "flood", 45*time.Second, "how long the flood lasts")
	flags.Float64Var(&o.Load.PatchShare, "patches", 0.9, "the share of those writes that patch an earlier Event")
	flags.IntVar(&o.Load.Namespaces, "namespaces", 1, "how many namespaces flood")
	flags.Float64Var(&o.Load.QuietRate, "quiet-events", 50, "Events a second in a namespace that does not flood")
	flags.DurationVar(&o.Load.RenewEvery, "renew-every", 10*time.Second, "how often each node renews its Lease")
	flags.DurationVar(&o.Load.PostEvery, "post-every", 5*time.Minute, "how often each node posts its status")
	flags.BoolVar(&o.Load.Impatient, "impatient", false, "send a node's next Event without waiting out Retry-After")
	flags.BoolVar(&o.Load.JSON, "send-json", false, "have the nodes speak JSON in place of protobuf")
	flags.BoolVar(&o.Load.HTTP1, "http1", false, "have the nodes speak HTTP/1.1, with a connection for each call and watch")
	flags.BoolVar(&o.Load.EventsAPI, "events-api", false, "write Events to events.k8s.io/v1 in place of v1")
	flags.BoolVar(&o.Load.ReadLeases, "read-leases", false, "have each node get its Lease before it updates it")
	flags.IntVar(&o.Load.MessageBytes, "message-bytes", 0, "how much random text to add to each Event's message")
	flags.BoolVar(&o.Load.WatchEvents, "watch-events", true, "watch each namespace's Events at an apiserver, and check that each arrives")
	flags.StringVar(&o.ProbeCPUs, "probe-cpus", "", "cores for the first 250 nodes alone, whose renewals are then also reported apart")
	addReportFlag(cmd)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !flags.Changed("events") {
			o.Load.EventRate = eventsPerNode * float64(o.Load.Nodes)
		}
		gateway, err := os.Executable()
		o.CrewCommand, o.Progress = []string{gateway, "drill", "crew"}, cmd.ErrOrStderr()
		return err
	}
}

func addServerFlags(cmd *cobra.Command, o *plane.Flags) {
	flags := cmd.Flags()
	flags.StringVar(&o.Direct, "direct", "", "what the gateways write straight to the store, as in events,leases")
	flags.IntVar(&o.LeaseAPIServers, "lease-apiservers", 0, "how many of the apiservers the gateways keep for Leases")
	flags.StringArrayVar(&o.GatewayFlags, "gateway-flag", nil, "one more flag for each gateway")
	flags.StringArrayVar(&o.APIServerFlags, "apiserver-flag", nil, "one more flag for each apiserver")
}

func addKeyspaceFlag(cmd *cobra.Command, program *string) {
	cmd.Flags().StringVar(program, "keyspace", "", "the store's program (default: keyspace, beside this program)")
}

// programs returns this one, and the store's that --keyspace has named.
func programs(named string) (gateway, keyspace string, err error) {
	gateway, err = os.Executable()
	return gateway, cmp.Or(named, filepath.Join(filepath.Dir(gateway), "keyspace")), err
}

func addReportFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print the report as JSON") }

// printReport fails if a promise was broken.
func printReport(cmd *cobra.Command, report *kubelets.Report) (err error) {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON { // which addReportFlag has made
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(cmd.OutOrStdout())
	}
	if err == nil && !report.Passed {
		return errors.New("a promise was broken")
	}
	return err
}
