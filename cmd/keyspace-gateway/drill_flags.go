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
	nodesPerCore, nodesWithPodsPerCore = 100, 25
	podsPerNode                        = 20
	// eventsPerNode is the bad rollout's: 150,000 Events a second from 60,000 nodes.
	eventsPerNode = 2.5
)

// addRolloutFlags fills in all of a Rollout before the command runs. The fault is that of the cases which have none of their own.
func addRolloutFlags(cmd *cobra.Command, o *kubelets.Rollout, fault func() plane.Fault) {
	flags := cmd.Flags()
	flags.SortFlags = false
	cases := flags.StringSlice("case", []string{kubelets.EventsCase},
		"the troubles to play in turn, as in calm:10s,rollout+killed-apiserver. They are "+kubelets.Troubles())
	flood := flags.Duration("flood", 45*time.Second, "how long a case lasts, if it does not say")
	flags.DurationVar(&o.Recovery, "recovery", 3*time.Minute, "how long to wait for the cluster to catch up after a case")
	flags.IntVar(&o.Load.Nodes, "nodes", 0, "how many nodes to play (default 100 for each core, or 25 with pods)")
	flags.IntVar(&o.Load.Pods.PerNode, "pods", 0, "how many pods each has (default 20, or none if the only case is events)")
	addPodFlags(cmd, o)
	flags.IntVar(&o.Load.Joining, "joining", 64, "how many of them register at once")
	flags.Float64Var(&o.Load.EventRate, "events", 0, "Event writes a second in the case events (default 2.5 for each node)")
	flags.Float64Var(&o.Load.PatchShare, "patches", 0.9, "the share of those writes that patch an earlier Event")
	flags.IntVar(&o.Load.FloodNamespaces, "namespaces", 1, "how many namespaces flood")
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
	flags.StringVar(&o.ProbeCPUs, "probe-cpus", "", "cores for the first 250 nodes alone, or 50 with pods, whose renewals are then also reported apart")
	addReportFlag(cmd)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		for _, text := range *cases {
			c, err := kubelets.ParseCase(text, *flood, fault())
			if err != nil {
				return err
			}
			o.Cases = append(o.Cases, c)
			if c.Name != kubelets.EventsCase && !flags.Changed("pods") {
				o.Load.Pods.PerNode = podsPerNode
			}
		}
		if cores := min(runtime.NumCPU(), 150); !flags.Changed("nodes") && o.Load.Pods.PerNode == 0 {
			o.Load.Nodes = nodesPerCore * cores
		} else if !flags.Changed("nodes") {
			o.Load.Nodes = nodesWithPodsPerCore * cores
		}
		if !flags.Changed("events") {
			o.Load.EventRate = eventsPerNode * float64(o.Load.Nodes)
		}
		gateway, err := os.Executable()
		o.CrewCommand, o.Progress = []string{gateway, "drill", "crew"}, cmd.ErrOrStderr()
		return err
	}
}

func addPodFlags(cmd *cobra.Command, o *kubelets.Rollout) {
	flags := cmd.Flags()
	flags.Float64Var(&o.Workload.CrashingShare, "crashing", 0.1, "the share of the pods that a rollout replaces")
	flags.DurationVar(&o.Load.Pods.LongestBackoff, "longest-backoff", 5*time.Minute, "the longest delay before a crashed container is started again")
	flags.BoolVar(&o.Workload.ReadyBetweenCrashes, "ready-between-crashes", false, "give those pods no readiness probe")
	flags.BoolVar(&o.Workload.CrashingService, "crashing-service", false, "put those pods behind a Service")
	flags.IntVar(&o.Workload.Services, "services", 5, "how many of the other Deployments have a Service. There are five for each pod of a node")
	flags.IntVar(&o.Workload.Mounts, "mounts", 1, "how many ConfigMaps each pod uses, and how many Secrets. With more, fewer pods make as many watches")
	flags.IntVar(&o.Workload.CrashingMounts, "crashing-mounts", 0, "another number for the pods that a rollout replaces, each of which opens its watches anew")
	flags.Float64Var(&o.Load.Pods.ReadinessRate, "readiness-changes", 20, "how often a second some healthy pod loses or regains its readiness")
	flags.StringVar(&o.Load.Pods.AgentPath, "agents-read", "/api/v1/pods", "what each node's agent reads in the case agents")
	flags.DurationVar(&o.Load.Pods.AgentPause, "agents-pause", time.Second, "how long it waits after each read")
	flags.Float64Var(&o.Load.StreamingShare, "streaming-lists", 0.5, "the share of the nodes that begin their watches with sendInitialEvents, and not with a list")
}

func addServerFlags(cmd *cobra.Command, o *plane.Flags) {
	flags := cmd.Flags()
	flags.StringVar(&o.Direct, "direct", "", "what the gateways write straight to the store, as in events,leases")
	flags.IntVar(&o.LeaseAPIServers, "lease-apiservers", 0, "how many of the apiservers the gateways keep for Leases")
	flags.IntVar(&o.ControlAPIServers, "control-apiservers", 0, "how many of the apiservers no node reaches. The controller manager, the scheduler and the operator use the last")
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
