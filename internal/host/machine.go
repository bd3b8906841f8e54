package host

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/clerk"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/wal"
)

// MachineOptions describe one machine's part of a cluster.
type MachineOptions struct {
	Executable string // the keyspace program; by default, this one
	Dir        string
	Config     string
	Machine    string
	Init       bool                 // found this machine's replicas; only for the cluster's first start
	Found      Founder              // if set, it implies Init and founds the replicas
	Rejoin     Founder              // if set, it takes Found's place while most other machines run the same file
	Layout     string               // with Found, the cluster file of the backup that it restores
	Join       *topology.NewMachine // if set, the machine adds itself to the running cluster, unless that has it
	Insecure   bool                 // allow plaintext beyond loopback
	NoRestart  bool
	Output     io.Writer

	Argv        []string // if set, the command with which this process may run a new Executable in its own place
	RouterFlags []string // more for each router's command
	Removed     []string // with Layout, the machines that the backup's cluster had dropped
	Backup      uint64   // with Layout, what tells the backup from others
}

// StartMachine starts the processes that the cluster file places on a machine.
func StartMachine(ctx context.Context, o MachineOptions) (*Local, error) {
	inherited, err := takeBequest()
	if err != nil {
		return nil, err
	} else if inherited != nil { // the command's flags for a first start have been carried out
		o.Init, o.Found, o.Rejoin, o.Layout = false, nil, nil, ""
	}
	own, err := loadOwn(o)
	if err != nil {
		return nil, err
	}
	if own, err = withSelf(ctx, own, o); err != nil {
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
		return nil, fmt.Errorf("%s has no machine named %q: choose one with --machine, or add this one with --join", o.Config, o.Machine)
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
	l.cluster, l.Executable, l.RouterFlags, l.Machines = cluster, o.Executable, o.RouterFlags, []string{o.Machine}
	l.argv, l.interrupted, l.inherited = o.Argv, ctx.Err, inherited
	if err = l.startMachine(ctx, o, own, before); err == nil && o.Join != nil && inherited == nil {
		err = l.enlist(ctx, *o.Join, before)
	}
	if err != nil {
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

// loadOwn reads a machine's own file. It may keep a blank rule that an earlier build took, since only a founder uses its rules.
func loadOwn(o MachineOptions) (*topology.Cluster, error) {
	if _, err := openSite(o.Dir); err == nil && !o.Init && o.Found == nil {
		return topology.LoadUsed(o.Config)
	}
	return topology.Load(o.Config)
}

// startMachine finds the site's file to be the machine's own, or its backup's. before is nil in a new directory.
func (l *Local) startMachine(ctx context.Context, o MachineOptions, own *topology.Cluster, before *site) error {
	l.own, l.address = l.cluster, l.cluster.Machine(o.Machine).AdminAddress
	used := before != nil && !before.unconfirmed // or it has held no data, so this counts as its first start
	if used {
		if err := l.resume(o, before); err != nil {
			return err
		}
	}
	if err := l.connect(o.Machine); err != nil {
		return err
	}
	if o.Found != nil {
		if err := l.checkUnfounded(ctx, &o); err != nil {
			return err
		}
	}
	store, err := l.openStore()
	if err != nil {
		return err
	}
	founds := true
	switch {
	case o.Layout != "":
		l.Source, l.Removed = fromBackup, restoredRemovals(own, o)
	case o.Found != nil:
		l.Source = fromInit
	case store.State().File == "" && (used || l.needsNobody()):
		l.Source, l.OwnRules, l.Lineage, l.Revision = fromEarlier, new(l.cluster.Admission), catalog.Lineage{}, 0
		l.Removed = slices.Concat(l.Removed, removedIn(l.cluster))
	default:
		founds, l.unconfirmed = false, !used
	}
	if l.unconfirmed {
		l.Unbidden = rand.Uint64() | 1
	}
	if err := l.prepare(before, o.Found, o.Layout != ""); err != nil {
		return err
	}
	if err := l.openRestoration(o); err != nil {
		return err
	}
	if founds {
		err = l.foundCatalog(store, l.Removed)
	}
	if err != nil {
		return err
	}
	if err := l.openClerk(store, o.Machine); err != nil {
		return err
	}
	if err := l.clerk.Save(); err != nil && founds { // any other machine starts on a full disk
		return err
	}
	if err := l.save(); err != nil {
		return err
	}
	if err := l.dir.endFounding(); err != nil {
		return err
	}
	if err := cmp.Or(l.dir.endFirstStart(), ctx.Err()); err != nil {
		return err
	}
	if o.Found == nil && !l.unconfirmed {
		l.holdLoners()
	}
	l.update(l.adopt)
	l.askAround(ctx, true, "") // so that it starts no replica which has left
	return l.supervise()
}

// needsNobody reports whether a directory with no cluster.yaml can go by the machine's own file: if that has
// no other machine, or all its replicas here have their data, so that none can be taken for another.
func (s *site) needsNobody() bool {
	replicas := s.ownReplicas()
	return len(s.cluster.Machines) == 1 || len(replicas) > 0 && !slices.ContainsFunc(replicas, func(r *topology.Replica) bool {
		_, err := os.Stat(s.dir.dataDir(r.ID))
		return err != nil
	})
}

// resume goes on as the directory last ran. The machine's own file gives only its certificates, and any new name or address.
func (l *Local) resume(o MachineOptions, before *site) (err error) {
	self, former := l.own.Machine(o.Machine), before.cluster.Machine(before.Machines[0])
	stale := before.Leap.Outdates(before.cluster.Generation, l.own.Generation)
	switch renamed := self.AdminAddress == former.AdminAddress && l.own.Machine(former.Name) == nil && !stale; {
	case before.cluster.ID != l.own.ID:
		return l.checkFits(before.cluster)
	case len(before.Machines) > 1 || former.Name != self.Name && !renamed:
		return fmt.Errorf("%s belongs to the machine %s, not %s", l.dir, former.Name, self.Name)
	case o.Found != nil && !o.Init:
		return fmt.Errorf("%s has been used already: to restore a backup, move it aside first. To go on with its data, leave out --restore, and take any `%s` out of it", l.dir, restoreFolder)
	case o.Found != nil:
		return fmt.Errorf("%s has been used already: leave out --init, which is for a cluster's first start only", l.dir)
	case stale && self.TLS == nil:
		l.own, err = l.own.WithTLSOf(before.cluster)
	}
	if err != nil {
		return err
	}
	executable, routerFlags := l.Executable, l.RouterFlags
	l.site, l.Executable, l.RouterFlags = *before, executable, routerFlags
	if l.cluster, err = before.cluster.WithTLSOf(l.own); err != nil {
		return err
	}
	if denied := l.own.Admission.OpenedBy(l.cluster.Admission); denied != "" {
		l.log.Error("this machine's own file has a denial that the cluster lacks, and it counts only once `keyspace apply` has made it", "file", o.Config, "denied", denied)
	} else if edit, err := (topology.Change{From: l.cluster, To: l.own}).KeepingMembers(); !stale && (err != nil || !edit.SameLayout(l.cluster)) {
		l.log.Warn("this machine runs as the catalog says, and an edit of its own file counts only once `keyspace apply` has made it", "file", o.Config)
	}
	if stale {
		l.address = former.AdminAddress
	} else if self.AdminAddress != former.AdminAddress || self.Name != former.Name {
		l.misplaced = "it has a new name or address: run `keyspace apply`"
	}
	return nil
}

func (s *site) openStore() (*clerk.Store, error) {
	witness, err := wal.MachineWitness(s.catalogIdentity(), string(s.dir))
	if err != nil {
		return nil, err
	}
	return clerk.OpenStore(s.dir.path("catalog.json"), s.dir.writeFile, witness)
}
