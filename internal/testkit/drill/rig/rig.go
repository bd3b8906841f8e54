// Package rig plays a drill on six machines made of one: network namespaces on a bridge,
// each with cores of its own and a rate limit on both ends of its link. It needs Linux, root, ip and tc, and nft to lose packets.
//
// Enclose runs the program again as the first process of new process, mount and network
// namespaces, and that one calls Run. When it ends, however that comes about, the
// kernel ends all that it started and removes every link.
package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

// FullCores is the size of the full rig. One with fewer has as much less load, memory and link.
const FullCores = 32

// A Layout says where routers run, and which of them a client uses.
type Layout string

// The layouts.
const (
	Own    Layout = "own"    // beside the clients, each of which uses its own machine's
	Both   Layout = "both"   // beside the clients, each of which uses both machines'
	Stores Layout = "stores" // on the stores
)

// Options says what rig to build, and what to play on it.
type Options struct {
	Plan   *plan.Plan
	Layout Layout
	// LinkMbit is each link's rate on a full rig. Queue is how long a packet may wait for its link.
	LinkMbit float64
	Queue    time.Duration
	// StoreCores and ClientCores are 0 for the rig's proportions.
	StoreCores, ClientCores int
	DiskMiB                 int  // unless it is 0, each store has a disk of this size, in memory
	Cut                     bool // during the flood, the agents cannot reach the lease leader's machine
	Routers                 int  // of each lane on each client
	// During the flood, LossPercent of the packets that arrive at the machines in LossAt are lost. If it names none, that is at all.
	LossPercent float64
	LossAt      []string

	Executable    string   // this program
	Keyspace      string   // the store's program, unless it is Etcd
	Etcd          string   // an etcd program
	Split         bool     // etcd runs as three clusters: for events, for leases and for the rest
	Plaintext     bool     // no TLS
	ShardSettings []string // each SHARD:SETTING=VALUE

	Keep     string // a directory for logs and metrics
	Profile  bool   // and for CPU profiles
	Progress io.Writer
}

// Validate reports the first option that no rig can be built with.
func (o *Options) Validate() error {
	s, err := scenario.Named(o.Plan.Scenario)
	switch {
	case err != nil:
		return err
	case s.Script != nil && !s.OnRig || s.Cluster != "":
		return fmt.Errorf("scenario %s needs a cluster of its own, so it cannot be played on the rig", s.Name)
	case !slices.Contains([]Layout{Own, Both, Stores}, o.Layout):
		return fmt.Errorf("the layout must be %s, %s or %s, not %q", Own, Both, Stores, o.Layout)
	case !(o.LinkMbit >= 1 && o.LinkMbit <= 100_000) || o.Queue < time.Millisecond || o.Queue > time.Second:
		return errors.New("a link must have from 1 to 100,000 Mbit/s, and a queue of 1 ms to 1 s")
	case min(o.StoreCores, o.ClientCores, o.DiskMiB) < 0:
		return errors.New("cores and disks cannot be negative")
	case !(o.LossPercent >= 0 && o.LossPercent <= 100):
		return errors.New("the loss must be from 0 to 100 percent")
	case slices.ContainsFunc(o.LossAt, func(name string) bool { return !slices.Contains(machineNames, name) }):
		return fmt.Errorf("the machines that lose packets must be among %s, not %q", strings.Join(machineNames, ", "), o.LossAt)
	case o.Routers < 1:
		return errors.New("there must be at least one router")
	case o.Etcd != "" && (s.Script != nil || o.Cut || o.Profile || len(o.ShardSettings) > 0):
		return errors.New("faults, profiles and shards' settings are for Keyspace, not etcd")
	case o.Split && o.Etcd == "":
		return errors.New("only etcd is split: name its program with --etcd")
	case o.Profile && o.Keep == "":
		return errors.New("profiles need a directory to be kept in")
	}
	_, err = shardSettings(o.ShardSettings)
	return errors.Join(err, o.Plan.Validate())
}

// A rig is the machines, and the store that runs on them.
type rig struct {
	Options
	dir          string
	certificates drill.Certificates
	size         float64 // as a share of the full rig

	stores, clients []*machine
	agents          *machine
	status          adminapi.Status // of a Keyspace, as it was last described
}

func (r *rig) machines() []*machine { return slices.Concat(r.stores, r.clients, []*machine{r.agents}) }

// Size returns the share of a full rig that this process's cores make.
func Size() (float64, error) {
	cores, err := ownCores()
	return min(1, float64(len(cores))/FullCores), err
}

// Run builds the rig in dir, which Enclose gave, and plays the drill. It returns the report and a summary.
func Run(ctx context.Context, o Options, dir string) (_ *report.Report, summary string, err error) {
	began := time.Now()
	r := &rig{Options: o, dir: dir, certificates: drill.Certificates{Dir: filepath.Join(dir, "certs")}}
	if r.size, err = Size(); err != nil {
		return nil, "", err
	}
	if err := r.build(); err != nil {
		return nil, "", fmt.Errorf("build the rig: %w", err)
	}
	if o.Keep != "" {
		if err := os.MkdirAll(o.Keep, 0o755); err != nil {
			return nil, "", err
		}
		defer func() { err = errors.Join(err, r.keepLogs()) }()
	}
	for _, m := range r.stores {
		o.Plan.Probes = append(o.Plan.Probes, m.address(probePort))
		if err := r.serve(m, "probe", o.Executable, "drill", "probe", "--listen", m.address(probePort), "--dir", dir); err != nil {
			return nil, "", err
		}
	}
	if err := r.startStore(ctx); err != nil {
		return nil, "", fmt.Errorf("start the store: %w", err)
	}
	o.Plan.Endpoints, o.Plan.Keep = r.Endpoints(0), true
	result, err := drill.Run(ctx, drill.Options{Plan: o.Plan, Executable: o.Executable, Progress: o.Progress, Site: r})
	if err != nil {
		return nil, "", err
	}
	return result, r.summary(result, began), nil
}

// serve starts a process that runs until the rig ends.
func (r *rig) serve(m *machine, name, program string, args ...string) error {
	log, err := os.OpenFile(r.logPath(m, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	return m.do(cmd.Start)
}

func (r *rig) logPath(m *machine, name string) string {
	return filepath.Join(r.dir, m.name+"-"+name+".log")
}

func (r *rig) numbered(machine int) *machine {
	if machine < 0 {
		return r.agents
	}
	return r.clients[machine%len(r.clients)]
}

// Start implements drill.Site.
func (r *rig) Start(machine int, cmd *exec.Cmd) error { return r.numbered(machine).do(cmd.Start) }
