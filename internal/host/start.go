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
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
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
		o.Found = replica.FoundNewest
	}
	if before != nil {
		if err := l.checkFits(before.cluster); err != nil {
			return err
		}
		l.cluster = l.cluster.WithGeneration(before.cluster.Generation)
	}
	l.Rules = &rulebook{Cluster: l.cluster.Admission, File: l.cluster.Admission}
	return l.start(ctx, before, o.Found, nil)
}

// MachineOptions describe one machine's part of a cluster.
type MachineOptions struct {
	Executable string // the keyspace program; by default, this one
	Dir        string
	Config     string
	Machine    string
	Init       bool    // found this machine's replicas; only for the cluster's first start
	Found      Founder // if set, it implies Init and founds the replicas
	Rejoin     Founder // if set, it takes Found's place while most other machines run the same file
	Layout     string  // with Found, the cluster file of the backup that it restores
	Insecure   bool    // allow plaintext beyond loopback
	NoRestart  bool
	Output     io.Writer

	Removals adminapi.Removals // with Layout, the machines that the backup's cluster had dropped
}

// StartMachine starts the processes that the cluster file places on a machine.
func StartMachine(ctx context.Context, o MachineOptions) (*Local, error) {
	own, err := loadOwn(o)
	if err != nil {
		return nil, err
	}
	cluster, err := laterOf(own, o)
	if err != nil {
		return nil, err
	}
	if cluster, err = cluster.Arrived(); err != nil { // only its peers can say how far a change has got
		return nil, err
	}
	switch machine := cluster.Machine(o.Machine); {
	case machine == nil:
		return nil, fmt.Errorf("%s has no machine named %q: choose one with --machine", o.Config, o.Machine)
	case cluster.ID == "":
		return nil, fmt.Errorf("%s has no id: run `keyspace plan %[1]s` once, and copy the result to every machine", o.Config)
	}
	if o.Init && o.Found == nil {
		o.Found = replica.FoundNewest
	}
	l, before, err := newLocal(o.Dir, o.Output)
	if err != nil {
		return nil, err
	}
	l.restart, l.outlive, l.config, l.insecure = !o.NoRestart, true, o.Config, o.Insecure
	l.cluster, l.Executable, l.Machines = cluster, o.Executable, []string{o.Machine}
	if err := l.startMachine(ctx, o, own, before); err != nil {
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
	return saved.WithAdmission(saved.Admission.And(own.Admission)), nil
}

func (l *Local) startMachine(ctx context.Context, o MachineOptions, own *topology.Cluster, before *site) error {
	l.written, l.disregarded = l.cluster.Generation, -1
	last := before
	if before != nil && before.unconfirmed {
		before = nil // it has held no data, so this counts as its first start
	}
	if err := l.checkMachine(ctx, &o, before); err != nil {
		return err
	}
	if o.Layout != "" && len(l.ownReplicas()) == 0 { // it has nothing to restore, and the others may have gone on
		o.Found, l.Heritage, l.Restoring = nil, adminapi.Heritage{}, adminapi.Restoring{}
	}
	if o.Found != nil {
		if o.Layout == "" {
			l.Original, l.Unheard = true, true
			l.holdLoners()
		} else {
			l.Heritage.Removals = restoredRemovals(own, o)
		}
		l.Rules = &rulebook{Cluster: l.cluster.Admission, File: own.Admission}
		l.unbriefed = o.Layout != "" // the machines that were restored before it may have gone on
		return l.start(ctx, last, o.Found, nil)
	}
	l.Rules, l.unbriefed = openRulebook(own, before), true
	if more := l.Rules.inForce().LiftedBy(l.Rules.Cluster); more != "" {
		l.log.Warn("this machine's own file denies more than the cluster's rules, until `keyspace apply` lifts that", "file", o.Config, "denied", more)
	}
	if before != nil {
		l.Original, l.Unheard, l.Heritage, l.Restoring = before.Original, before.Unheard, before.Heritage, before.Restoring
	}
	if before != nil && !before.Inherited {
		l.inheritFromLogs()
		l.Heritage = l.Heritage.With(adminapi.Heritage{FirstMachines: before.possibleLoners()})
	}
	l.forgetEmptiedEpoch()
	l.Inherited = true
	// Only a change that was pushed here or learnt counts, never a file that may be ahead of the cluster.
	given, err := l.lastGiven(before, last != nil)
	if err != nil {
		return err
	}
	l.unconfirmed = given == nil
	lesson, doubt := l.learnAtStart(ctx, given)
	l.noteDoubt(doubt)
	switch {
	case lesson.file != nil:
		l.log.Info("this machine runs as its peers do", "generation", lesson.file.Generation)
	case given == nil || l.isAddedAgain(lesson.absentIn):
		l.unconfirmed = true
		l.log.Warn("the directory is new, so its replicas start once a machine of the cluster has confirmed its file; a new cluster needs --init")
		l.cluster = l.cluster.WithGeneration(0)
		l.noteAbsence(lesson)
		return l.start(ctx, last, nil, nil)
	default:
		if lesson.file, err = l.editOf(given, o.Config); err != nil {
			return err
		}
		l.cluster = lesson.file
		l.sittingOut, lesson.oldCopies = lesson.oldCopies, nil
	}
	if before != nil {
		l.Relocated, l.Renumbered = before.Relocated, before.Renumbered
	}
	l.take(lesson, given)
	l.holdLoners()
	l.noteRenumbered(given)
	l.noteAbsence(lesson)
	return l.start(ctx, last, nil, lesson.oldCopies)
}

// isAddedAgain reports whether the cluster has dropped the machine, and its own file is for the `apply` that adds it back.
// Its directory then counts as new. absentIn may be nil.
func (l *Local) isAddedAgain(absentIn *topology.Cluster) bool {
	return absentIn != nil && absentIn.Machine(l.Machines[0]) == nil && l.written >= absentIn.Generation &&
		!slices.ContainsFunc(l.ownReplicas(), func(r *topology.Replica) bool { return absentIn.Replica(r.ID) != nil })
}

// lastGiven returns the file that the machine was last given, or nil if its directory is new.
func (l *Local) lastGiven(before *site, hasFile bool) (*topology.Cluster, error) {
	if before != nil {
		return before.cluster, nil
	}
	if len(l.cluster.Machines) == 1 {
		return l.cluster.WithGeneration(0), nil // there is nobody to ask, and no peer to mislead
	}
	entries, err := os.ReadDir(l.dir.path("data"))
	lacks := func(m topology.Process) bool {
		return isReplica(m) && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == m.ID })
	}
	if !hasFile && slices.ContainsFunc(l.processes(), isReplica) && !slices.ContainsFunc(l.processes(), lacks) {
		return l.cluster.WithGeneration(0), err // only cluster.yaml has gone, and no replica here is new
	}
	return nil, err
}

func (s *site) learnAtStart(ctx context.Context, given *topology.Cluster) (lesson, error) {
	client, err := s.asker()
	if err != nil {
		return lesson{}, err
	}
	defer client.Close()
	after := -1
	if given != nil {
		after = given.Generation
	}
	return client.learn(ctx, given, client.lessons(ctx, client.filesOn(ctx, s.informants(), after)))
}

// editOf returns the machine's own file, if that is an edit of the given one which it may take by itself.
func (l *Local) editOf(given *topology.Cluster, name string) (*topology.Cluster, error) {
	if err := cmp.Or(l.cluster.CheckMoves(given), l.checkFits(given)); err != nil {
		return nil, err
	}
	if given.Unsettled() && given.Machine(l.Machines[0]) != nil {
		return given.WithTLSOf(l.cluster)
	}
	if id := l.cluster.FirstRelocated(given); id != "" && given.Machine(l.Machines[0]) != nil {
		l.log.Error("the file moves or adds a replica, which only `keyspace apply` can do safely, so this machine runs as it last did", "file", name, "replica", id)
		return given.WithTLSOf(l.cluster)
	} else if id != "" {
		return nil, fmt.Errorf("%s renames this machine and also moves or adds %s: make one change at a time", name, id)
	}
	edit, err := l.cluster.WithGeneration(given.Generation).WithMembersOf(given)
	if err != nil {
		return nil, err
	}
	if edit.CheckAdmission(given.Admission) == nil { // or it turns TLS off, and so gives up the rules that name clients
		edit = edit.WithAdmission(given.Admission)
	}
	return edit, nil
}

func (l *Local) checkFits(before *topology.Cluster) error {
	if err := l.cluster.CheckChange(before); err != nil {
		return fmt.Errorf("%s does not fit the data in %s: %w", l.cluster.Path, l.dir, err)
	}
	return nil
}

func (l *Local) checkMachine(ctx context.Context, o *MachineOptions, before *site) error {
	if before != nil && before.cluster.ID == l.cluster.ID && before.cluster.Generation > l.cluster.Generation {
		l.log.Warn("the cluster has been changed since this file was written, so it runs as last changed", "file", o.Config)
		changed, err := before.cluster.WithTLSOf(l.cluster)
		if err != nil {
			return err
		}
		l.cluster = changed
	}
	switch {
	case before != nil && before.Machines[0] != o.Machine && !l.isRenamed(before):
		return fmt.Errorf("%s belongs to the machine %s, not %s", l.dir, before.Machines[0], o.Machine)
	case before != nil && before.cluster.ID != l.cluster.ID:
		return l.checkFits(before.cluster)
	case before == nil && o.Found != nil:
		return l.checkUnfounded(ctx, o)
	case o.Found != nil:
		return fmt.Errorf("%s has been used already: leave out --init, which is for a cluster's first start only", l.dir)
	}
	return nil
}

// isRenamed reports whether the machine is the one that last ran here, under another name. It then notes the former one.
func (l *Local) isRenamed(before *site) bool {
	machine, former := l.cluster.Machine(l.Machines[0]), before.cluster.Machine(before.Machines[0])
	if machine == nil || machine.AdminAddress != former.AdminAddress || l.cluster.Machine(former.Name) != nil || len(before.Machines) > 1 {
		return false
	}
	l.Formerly = former.Name
	return true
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
	if before.Rules != nil {
		before.cluster = before.cluster.WithAdmission(before.Rules.Cluster)
	}
	return l, before, nil
}

// start makes every check that it can before it stops or changes anything. With no founder, it founds nothing.
func (l *Local) start(ctx context.Context, before *site, founder Founder, oldCopies []string) (err error) {
	if l.Executable == "" {
		if l.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := cmp.Or(l.checkPlaintext(), l.checkCertificates()); err != nil {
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
		l.inheritFromLogs()
		l.noteRestore()
		l.announceEpoch(ctx)
	}
	if err := l.setAsideLeavers(oldCopies); err != nil {
		return err
	}
	if err := l.save(); err != nil {
		return err
	}
	if l.Formerly != "" { // a later file may give that name to another machine
		l.Formerly = ""
		if err := l.saveHost(); err != nil {
			return err
		}
	}
	if err := cmp.Or(l.dir.endFounding(), ctx.Err()); err != nil {
		return err
	}
	return l.supervise()
}

func (l *Local) checkPlaintext() error {
	if machine := l.cluster.Machine(l.Machines[0]); machine.TLS == nil && !machine.Loopback() && !l.insecure {
		return fmt.Errorf("anyone who can reach %s could read and change everything: add `tls` to %s, or pass --insecure", machine.Host, l.config)
	}
	return nil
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
