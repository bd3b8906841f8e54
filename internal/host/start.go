package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/trust"
)

// LocalOptions describe a whole cluster on loopback.
type LocalOptions struct {
	Executable string // the keyspace program; by default, this one
	Dir        string
	Port       int    // the first port; 0 finds a free range
	Config     string // by default, the layout that Dir last ran with, or else the standard one
	NoRestart  bool
	Found      Founder // if set, it founds the replicas, and Dir must be new
	// Outlive lets the processes go on if the caller dies without stopping them.
	Outlive               bool
	WatchProgressInterval time.Duration
	Output                io.Writer // starts and exits are reported here; may be nil
}

// StartLocal starts a cluster, and founds it first if the directory is new.
// It does not wait for the shards to have leaders: see WaitReady.
func StartLocal(ctx context.Context, o LocalOptions) (*Local, error) {
	l, before, err := newLocal(o.Dir, o.Output)
	if err != nil {
		return nil, err
	}
	l.restart, l.outlive, l.config, l.whole = !o.NoRestart, o.Outlive, o.Config, true
	if err := l.startLocal(ctx, o, before); err != nil {
		l.Stop()
		return nil, err
	}
	return l, nil
}

func (l *Local) startLocal(ctx context.Context, o LocalOptions, before *site) (err error) {
	local := topology.Local{Port: o.Port, ID: topology.NewID(), WatchProgressInterval: o.WatchProgressInterval}
	if o.Port == 0 {
		var reservation io.Closer
		if local.Port, reservation, err = ReservePorts(); err != nil {
			return err
		}
		l.held = append(l.held, reservation)
	}
	if before != nil {
		if o.Found != nil {
			return fmt.Errorf("%s already holds a cluster: use a new directory", l.dir)
		}
		if len(before.Machines) < len(before.cluster.Machines) {
			return fmt.Errorf("%s belongs to one machine of a larger cluster: run it with `keyspace host`", l.dir)
		}
		local.KeepPlacement = o.Config == "" // a split has added ports out of order
		local.ID, o.Config = before.cluster.ID, cmp.Or(o.Config, l.dir.clusterFile())
	}
	if l.cluster, err = topology.LoadLocal(o.Config, local); err != nil {
		return err
	}
	if ports := len(l.cluster.Addresses()); ports >= localPorts {
		return fmt.Errorf("the layout needs %d ports and `keyspace up` has fewer than %d: run it with `keyspace host`", ports, localPorts)
	}
	for _, m := range l.cluster.Machines {
		l.Machines = append(l.Machines, m.Name)
	}
	l.Executable = o.Executable
	if before == nil && o.Found == nil {
		o.Found = replica.Found
	}
	if before != nil {
		if err := l.checkFits(before); err != nil {
			return err
		}
		l.cluster = l.cluster.WithGeneration(before.cluster.Generation)
	}
	return l.start(ctx, before, o.Found)
}

// MachineOptions describe one machine's part of a cluster.
type MachineOptions struct {
	Executable string // the keyspace program; by default, this one
	Dir        string
	Config     string
	Machine    string
	Init       bool    // found this machine's replicas; only for the cluster's first start
	Found      Founder // if set, it implies Init and founds the replicas
	Layout     string  // with Found, the cluster file of the backup that it restores
	Insecure   bool    // allow plaintext beyond loopback
	NoRestart  bool
	Output     io.Writer
}

// StartMachine starts the processes that the cluster file places on a machine.
func StartMachine(ctx context.Context, o MachineOptions) (*Local, error) {
	cluster, err := topology.Load(o.Config)
	if err != nil {
		return nil, err
	}
	if cluster, err = laterOf(cluster, o); err != nil {
		return nil, err
	}
	switch machine := cluster.Machine(o.Machine); {
	case machine == nil:
		return nil, fmt.Errorf("%s has no machine named %q: choose one with --machine", o.Config, o.Machine)
	case cluster.ID == "":
		return nil, fmt.Errorf("%s has no id: run `keyspace plan %[1]s` once, and copy the result to every machine", o.Config)
	}
	if o.Init && o.Found == nil {
		o.Found = replica.Found
	}
	l, before, err := newLocal(o.Dir, o.Output)
	if err != nil {
		return nil, err
	}
	l.restart, l.outlive, l.config = !o.NoRestart, true, o.Config
	l.cluster, l.Executable, l.Machines = cluster, o.Executable, []string{o.Machine}
	if err := l.startMachine(ctx, o, before); err != nil {
		l.Stop()
		return nil, err
	}
	return l, nil
}

// laterOf returns a backup's layout in place of a machine's own file, if the cluster was changed in between.
func laterOf(own *topology.Cluster, o MachineOptions) (*topology.Cluster, error) {
	if o.Layout == "" {
		return own, nil
	}
	text, err := os.ReadFile(o.Layout)
	if err != nil {
		return own, nil //nolint:nilerr // the founder says what is wrong with the backup
	}
	saved, err := own.ParseLater(text)
	switch {
	case err != nil || saved.Generation <= own.Generation:
		return own, nil //nolint:nilerr // it is another cluster's, and only the shards' keys must match
	case saved.Machine(o.Machine) == nil:
		return nil, fmt.Errorf("%s is older than the backup, whose layout has no machine %s: give every machine an edited copy of %s", o.Config, o.Machine, o.Layout)
	}
	fmt.Fprintf(cmp.Or(o.Output, io.Discard), "%s is older than the backup, so the cluster is restored as in %s\n", o.Config, o.Layout)
	return saved, nil
}

func (l *Local) startMachine(ctx context.Context, o MachineOptions, before *site) error {
	if err := l.checkMachine(ctx, o, before); err != nil {
		return err
	}
	if o.Found != nil {
		return l.start(ctx, nil, o.Found)
	}
	// Only a change that was pushed here or learnt counts, never a file that may be ahead of the cluster.
	generation := 0
	if before != nil {
		generation = before.cluster.Generation
	}
	later, settled, _ := l.learn(ctx, generation) // keepLearning reports a failure
	switch {
	case later != nil:
		l.log.Warn("the cluster has been changed without this machine, which runs as its peers do", "generation", later.Generation)
		l.cluster = later
	case before != nil:
		if err := cmp.Or(l.cluster.CheckMoves(before.cluster), l.checkFits(before)); err != nil {
			return err
		}
		if id := l.cluster.FirstRelocated(before.cluster); id != "" {
			l.log.Error("the file moves a replica, which only `keyspace apply` can do safely, so this machine runs as it last did", "file", o.Config, "replica", id)
			l.cluster = before.cluster
		}
		fallthrough
	default:
		l.cluster = l.cluster.WithGeneration(generation)
	}
	l.unsure = !settled
	return l.start(ctx, before, nil)
}

func (l *Local) checkFits(before *site) error {
	if err := l.cluster.CheckChange(before.cluster); err != nil {
		return fmt.Errorf("%s does not fit the data in %s: %w", l.cluster.Path, l.dir, err)
	}
	return nil
}

func (l *Local) checkMachine(ctx context.Context, o MachineOptions, before *site) error {
	if before != nil && before.cluster.ID == l.cluster.ID && before.cluster.Generation > l.cluster.Generation {
		l.log.Warn("the cluster has been changed since this file was written, so it runs as last changed", "file", o.Config)
		l.cluster = before.cluster
	}
	switch machine := l.cluster.Machine(o.Machine); {
	case before != nil && before.Machines[0] != o.Machine:
		return fmt.Errorf("%s belongs to the machine %s, not %s", l.dir, before.Machines[0], o.Machine)
	case before != nil && before.cluster.ID != l.cluster.ID:
		return l.checkFits(before)
	case machine.TLS == nil && !machine.Loopback() && !o.Insecure:
		return fmt.Errorf("anyone who can reach %s could read and change everything: add `tls` to %s, or pass --insecure", machine.Host, o.Config)
	case before == nil && o.Found != nil:
		return l.checkUnfounded(ctx)
	case before == nil:
		l.log.Warn("the directory is new, so its replicas wait to copy their data from peers; a new cluster needs --init")
	case o.Found != nil:
		return fmt.Errorf("%s has been used already: leave out --init, which is for a cluster's first start only", l.dir)
	}
	return nil
}

// newLocal takes over a directory. It returns what last ran there, or nil.
func newLocal(path string, output io.Writer) (l *Local, before *site, err error) {
	l = &Local{log: slog.New(slog.NewTextHandler(cmp.Or(output, io.Discard), nil)), workers: map[string]*worker{}}
	if l.dir, err = newDir(path); err != nil {
		return nil, nil, err
	}
	if err := l.dir.create(); err != nil {
		return nil, nil, err
	}
	lock, err := l.dir.lockSupervisor()
	if err != nil {
		return nil, nil, err
	}
	l.held = append(l.held, lock)
	if _, err := os.Stat(l.dir.clusterFile()); errors.Is(err, fs.ErrNotExist) {
		return l, nil, nil
	}
	if before, err = openSite(path); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return l, before, nil
}

// start makes every check that it can before it stops or changes anything. With no founder, it founds nothing.
func (l *Local) start(ctx context.Context, before *site, founder Founder) (err error) {
	if l.Executable == "" {
		if l.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := l.checkCertificates(); err != nil {
		return err
	}
	if before != nil {
		l.stopInOrder(before.processes()) // those that outlived their supervisor
	}
	if err := l.checkPortsFree(); err != nil {
		return err
	}
	if founder != nil {
		if err := l.found(founder); err != nil {
			return err
		}
	}
	if err := l.setAsideLeavers(); err != nil {
		return err
	}
	if err := l.save(); err != nil {
		return err
	}
	if err := cmp.Or(l.dir.endFounding(), ctx.Err()); err != nil {
		return err
	}
	return l.supervise()
}

func (s *site) checkCertificates() error {
	for _, name := range s.Machines {
		config := s.cluster.Machine(name).TLS
		store, err := trust.Open(config)
		if err != nil {
			return err
		}
		if store != nil && store.Role() != trust.Peer {
			return fmt.Errorf("%s has the role %s, and a machine needs a peer's certificate: list its common name under tls.peers", config.Cert, store.Role())
		}
	}
	return nil
}
