package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/rig"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

func drillRigCommand() *cobra.Command {
	const gate = 25 * time.Millisecond
	var (
		o            rig.Options
		files        reportFiles
		name         string
		scale, flood float64
		series       bool
	)
	cmd := &cobra.Command{
		Use:   "rig",
		Short: "Play a drill on six machines with limited links, made of this one",
		Long: `Play a drill on six machines with limited links, made of this one.

Three stores, two clients and the node agents each get a network namespace and
a share of the cores that this command may use. With fewer than 32, the load,
memory and link rate shrink in proportion. It needs Linux, root, ip and tc,
and nft to lose packets.
It exits with 0 if the drill could be played and no answer was wrong.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&name, "scenario", scenario.WholeRollout, "what to play, such as events-and-leases; see 'keyspace drill scenarios'")
	flags.StringVar((*string)(&o.Layout), "layout", string(rig.Own), "routers beside the clients, which use their machine's (own) or both machines' (both); or on the stores (stores)")
	flags.Float64Var(&o.LinkMbit, "link", 1000, "each link's Mbit/s on a rig of 32 cores")
	flags.DurationVar(&o.Queue, "queue", 20*time.Millisecond, "how long a packet may wait at each end of a link")
	flags.IntVar(&o.StoreCores, "store-cores", 0, "cores for each store (default: an eighth)")
	flags.IntVar(&o.ClientCores, "client-cores", 0, "cores for each client (default: half of what the others leave)")
	flags.IntVar(&o.DiskMiB, "disk", 0, "give each store a disk of this many MiB, in memory")
	flags.BoolVar(&o.Cut, "cut", false, "during the flood, cut the path between the agents and the lease leader's machine")
	flags.IntVar(&o.Routers, "routers", 1, "routers of each lane on each client")
	flags.Float64Var(&o.LossPercent, "loss", 0, "during the flood, lose this percentage of the packets that arrive at each machine")
	flags.StringSliceVar(&o.LossAt, "loss-at", nil, "lose packets only at these machines: store-1 to store-3, client-1, client-2 or agents")
	flags.StringVar(&o.Keyspace, "keyspace", "", "the build to play against (default: this one)")
	flags.StringVar(&o.Etcd, "etcd", "", "play against three members of this etcd program")
	flags.BoolVar(&o.Split, "split", false, "with --etcd, run three clusters: for events, for leases and for the rest")
	flags.BoolVar(&o.Plaintext, "plaintext", false, "run the store without TLS")
	flags.StringArrayVar(&o.ShardSettings, "shard", nil, "a shard's setting, such as events:budget=8GiB; may be repeated")
	flags.Float64Var(&scale, "scale", 0, "the load, as a fraction of 60,000 nodes and 150,000 events/s (default: the cores over 32)")
	flags.Float64Var(&flood, "flood", 1, "multiply the event rate by this")
	defaults := plan.New(1)
	defaults.Flood, defaults.GateP99, defaults.Namespaces, defaults.PodsPerNode = 15*time.Second, gate, 1, 1
	planFlags(flags, defaults)
	flags.BoolVar(&series, "series", false, "print the seconds as they pass, and the whole report")
	flags.StringVar(&o.Keep, "out", "", "keep the store's logs and metrics in this directory")
	flags.BoolVar(&o.Profile, "profile", false, "with --out, keep each process's CPU profile too")
	files.addFlags(flags)
	cmd.MarkFlagsMutuallyExclusive("keyspace", "etcd")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		size, err := rig.Size()
		if err != nil {
			return err
		}
		if o.Plan, err = drillPlan(name, cmp.Or(scale, size), flags); err != nil {
			return err
		}
		if o.Plan.EventRate *= flood; !flags.Changed("gate") {
			o.Plan.GateP99 = gate
		}
		if err := takeRigSetup(&o, flags); err != nil {
			return err
		}
		if o.Executable, err = os.Executable(); err != nil {
			return err
		}
		o.Keyspace, o.Progress = cmp.Or(o.Keyspace, o.Executable), io.Discard
		if err := errors.Join(o.Validate(), files.check()); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if files.json == "-" {
			out = cmd.ErrOrStderr()
		}
		if series {
			o.Progress = out
		}
		failed, err := rig.Enclose(cmd.Context(), func(dir string) error {
			r, summary, err := rig.Run(cmd.Context(), o, dir)
			if err != nil {
				return err
			}
			err = errors.Join(r.WriteText(o.Progress), files.save(cmd, r))
			if fmt.Fprint(out, summary); len(r.Wrong) > 0 {
				err = errors.Join(err, errors.New("the store answered wrongly"))
			}
			return err
		})
		if failed && err == nil {
			os.Exit(1) // the copy has said why
		}
		return err
	}
	return cmd
}

// takeRigSetup gives the rig what its scenario asks for, unless a flag says otherwise.
func takeRigSetup(o *rig.Options, given *pflag.FlagSet) error {
	s, err := scenario.Named(o.Plan.Scenario)
	if err != nil || s.Rig == nil {
		return err
	}
	if !given.Changed("routers") {
		o.Routers = s.Rig.Routers
	}
	if !given.Changed("loss") {
		o.LossPercent = s.Rig.LossPercent
	}
	if !given.Changed("loss-at") {
		o.LossAt = s.Rig.LossAt
	}
	return nil
}

func drillProbeCommand() *cobra.Command {
	var address, dir string
	cmd := &cobra.Command{
		Use: "probe --listen ADDRESS", Short: "Answer a drill's --probes on one of the store's machines, until interrupted", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return actor.ServeProbes(cmd.Context(), listener, dir)
		},
	}
	cmd.Flags().StringVar(&address, "listen", "", "where to listen, as HOST:PORT; anyone who can connect can make it sync")
	cmd.Flags().StringVar(&dir, "dir", ".", "a directory on the store's disk")
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	return cmd
}
