package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/testkit/drill"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

func drillCommand() *cobra.Command {
	var (
		options                drill.Options
		files                  reportFiles
		name, cluster, machine string
		scale                  float64
		endpoints, perResource []string
		probes                 []string
	)
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Play a bad rollout, and check that the promises hold",
		Long: `Play a bad rollout, and check that the promises hold.

With no flags it starts a cluster with TLS, sizes the load to this machine, and
removes the cluster afterwards. With --endpoints, --cluster or --dir it floods a store
that is already running; there it writes and deletes only keys of its own, and never
compacts. With --dir, a scenario may also kill or pause processes, or empty a follower's disk.
It exits with 0 only if every promise was kept.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&name, "scenario", scenario.All()[0].Name, "what to play; see 'keyspace drill scenarios'")
	flags.Float64Var(&scale, "scale", 0, "the load, as a fraction of 60,000 nodes and 150,000 events/s (default: to suit this machine)")
	flags.StringSliceVar(&endpoints, "endpoints", nil, "drill the store at these addresses")
	flags.StringArrayVar(&perResource, "shard-endpoints", nil, "where one resource is, as leases|events|pods|nodes=ADDRESS,...; may be repeated")
	flags.StringVar(&cluster, "cluster", "", "drill the running cluster that this cluster file describes")
	flags.StringVar(&machine, "machine", "", "with --cluster, use the routers that an apiserver on this machine would")
	flags.IntSliceVar(&options.StorePIDs, "store-pids", nil, "with --endpoints, the store's processes, to record their CPU and memory")
	flags.StringVar(&options.Dir, "dir", "", "drill the cluster that 'keyspace up' is running in this directory")
	flags.StringVar(&options.ClusterFile, "config", "", "start the drill's cluster from this cluster file")
	flags.BoolVar(&options.Plaintext, "plaintext", false, "start the drill's cluster without TLS")
	flags.TimeVar(&options.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "begin the load at this time (RFC 3339), together with drills on other machines")
	flags.StringSliceVar(&probes, "probes", nil, "measure the floor under the leases' latency against 'keyspace drill probe' at these addresses")
	planFlags(flags, plan.New(1))
	storeFlags(flags, plan.New(1))
	files.addFlags(flags)
	cmd.MarkFlagsMutuallyExclusive("endpoints", "cluster", "dir", "config", "plaintext")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("scale") {
			memory, err := share.MachineMemory()
			if err != nil {
				return err
			}
			scale = plan.FractionFor(runtime.GOMAXPROCS(0), memory)
		} else if !(scale > 0 && scale <= 50) {
			return errors.New("--scale must be above 0 and at most 50")
		}
		if options.Plan, err = drillPlan(name, scale, flags); err != nil {
			return err
		}
		options.Plan.Probes = probes
		if options.Plan.Endpoints, err = plan.ParseEndpoints(endpoints, perResource); err != nil {
			return err
		}
		if cluster != "" {
			if err := drill.AimAtFile(options.Plan, cluster, machine); err != nil {
				return err
			}
		} else if machine != "" {
			return errors.New("--machine needs --cluster")
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		if err := files.check(); err != nil {
			return err
		}
		options.Progress = cmd.OutOrStdout()
		if files.json == "-" {
			options.Progress = cmd.ErrOrStderr()
		}
		r, err := drill.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		return files.write(cmd, r)
	}
	cmd.AddCommand(drillScenariosCommand(), drillMergeCommand(), drillRigCommand(), drillProbeCommand(), &cobra.Command{
		Use: "part NAME", Hidden: true, Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return drill.PlayPart(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	return cmd
}

// planFlags adds the flags that each set one field of a plan.
func planFlags(flags *pflag.FlagSet, p *plan.Plan) {
	flags.DurationVar(&p.Flood, "duration", p.Flood, "how long the flood lasts")
	flags.StringVar((*string)(&p.Calls), "calls", string(p.Calls), "send what this kube-apiserver does: 1.34 (to 1.37) or 1.38; or writes-only, with no gets and a watch for each node")
	flags.BoolVar(&p.Encrypted, "encrypted", p.Encrypted, "store values that do not compress, as apiservers that encrypt do")
	flags.IntVar(&p.Apiservers, "apiservers", p.Apiservers, "apiservers that each watch every resource but Events, in place of the scale's share")
	flags.BoolVar(&p.ClientV3, "clientv3", p.ClientV3, "call over etcd's stock client, as kube-apiserver does, and not over the drill's cheaper one")
	flags.IntVar(&p.Seats, "seats", p.Seats, "events that each of the drill's processes has in flight, while others queue; 0 for no queue")
	flags.BoolVar(&p.WaitForGrants, "wait-for-grants", p.WaitForGrants, "hold events back while their next TTL lease is granted, as kube-apiserver does")
	flags.DurationVar(&p.RestartApiservers, "restart-apiservers", p.RestartApiservers, "have every apiserver list and watch anew, this long after the start")
	flags.IntVar(&p.Nodes, "nodes", p.Nodes, "node agents, in place of the scale's share")
	flags.Float64Var(&p.EventRate, "event-rate", p.EventRate, "events offered per second, in place of the scale's share")
	flags.Float64Var(&p.Surge, "surge", p.Surge, "multiply the event rate by this during the middle third of the flood")
	flags.DurationVar(&p.FloodTTL, "event-ttl", p.FloodTTL, "how long the flood's events live")
	flags.Float64Var(&p.PodRate, "pod-rate", p.PodRate, "pod writes per second, in place of the scale's share")
	flags.Float64Var(&p.ReadRate, "read-rate", p.ReadRate, "consistent reads of the apiservers' caches of pods per second")
	flags.IntVar(&p.PodsPerNode, "pods-per-node", p.PodsPerNode, "pods on each node")
	flags.IntVar(&p.OtherObjects, "other-objects", p.OtherObjects, "objects that bad-rollout, largest-cluster and full-size store in the default shard beforehand")
	flags.IntVar(&p.Namespaces, "namespaces", p.Namespaces, "namespaces that the flood is spread over")
	flags.IntVar(&p.Connections, "connections", p.Connections, "connections from each of the drill's processes to each shard")
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "decides the values and the order of writes")
	flags.StringVar(&p.Root, "prefix", p.Root, "what precedes the resource in every key")
	flags.DurationVar(&p.GateP99, "gate", p.GateP99, "the lease gate's p99; 25ms across machines or on a throttled disk")
}

// storeFlags adds the flags that each set one field of a plan, for a store that the drill did not start.
func storeFlags(flags *pflag.FlagSet, p *plan.Plan) {
	flags.BoolVar(&p.Keep, "keep", p.Keep, "leave the drill's keys in the store")
	flags.StringVar(&p.TLS.CA, "cacert", "", "trust the store by this CA file")
	flags.StringVar(&p.TLS.Cert, "cert", "", "client certificate file")
	flags.StringVar(&p.TLS.Key, "key", "", "client key file")
}

// drillPlan sizes a plan, lets the scenario shape it, and then applies the flags that were given.
func drillPlan(name string, scale float64, given *pflag.FlagSet) (*plan.Plan, error) {
	s, err := scenario.Named(name)
	if err != nil {
		return nil, err
	}
	p := plan.New(scale)
	p.Scenario = name
	if p.Seed, err = given.GetUint64("seed"); err != nil {
		return nil, err
	}
	s.Shape(p)
	fields := pflag.NewFlagSet("plan", pflag.ContinueOnError)
	planFlags(fields, p)
	storeFlags(fields, p)
	given.Visit(func(f *pflag.Flag) {
		if fields.Lookup(f.Name) != nil {
			err = errors.Join(err, fields.Set(f.Name, f.Value.String()))
		}
	})
	s.Fit(p)
	return p, err
}

func drillScenariosCommand() *cobra.Command {
	return &cobra.Command{
		Use: "scenarios", Short: "List the drills that can be played", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			for _, s := range scenario.All() {
				fmt.Fprintf(cmd.OutOrStdout(), "%-24s %s\n", s.Name, s.About)
			}
		},
	}
}

func drillMergeCommand() *cobra.Command {
	var files reportFiles
	cmd := &cobra.Command{
		Use: "merge REPORT.json...", Short: "Make one report of drills that shared a --start-at", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			runs := make([]report.Run, len(paths))
			for i, path := range paths {
				text, err := os.ReadFile(path)
				if err == nil {
					err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &runs[i])
				}
				if err == nil && runs[i].Start.IsZero() {
					err = errors.New("it is not one that `keyspace drill --json` wrote")
				}
				if err != nil {
					return fmt.Errorf("read the report %s: %w", path, err)
				}
			}
			run, err := report.Merge(runs)
			if err != nil {
				return err
			}
			r, err := drill.Judge(run)
			if err != nil {
				return err
			}
			return files.write(cmd, r)
		},
	}
	files.addFlags(cmd.Flags())
	return cmd
}

// reportFiles is where a report goes, besides the terminal.
type reportFiles struct{ json, html string }

func (f *reportFiles) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.json, "json", "", "write the report to this file as JSON; - for standard output")
	flags.StringVar(&f.html, "html", "", "write the report to this file as a page with charts")
}

// check finds a mistyped directory before the drill, not after it.
func (f *reportFiles) check() error {
	for _, path := range []string{f.json, f.html} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("the report cannot be written to %s: %w", path, err)
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("the report cannot be written to %s, which is a directory", path)
		}
	}
	return nil
}

// write gives out the report, and returns an error if a promise was broken.
func (f *reportFiles) write(cmd *cobra.Command, r *report.Report) error {
	out := cmd.OutOrStdout()
	if f.json == "-" {
		out = cmd.ErrOrStderr()
	}
	err := errors.Join(r.WriteText(out), f.save(cmd, r))
	if !r.Passed {
		err = errors.Join(err, errors.New("the drill failed"))
	}
	return err
}

func (f *reportFiles) save(cmd *cobra.Command, r *report.Report) error {
	save := func(path string, write func(io.Writer) error) error {
		if path == "" {
			return nil
		}
		var content bytes.Buffer
		if err := write(&content); err != nil {
			return err
		}
		return os.WriteFile(path, content.Bytes(), 0o644)
	}
	if f.json == "-" {
		return errors.Join(r.WriteJSON(cmd.OutOrStdout()), save(f.html, r.WriteHTML))
	}
	return errors.Join(save(f.json, r.WriteJSON), save(f.html, r.WriteHTML))
}
