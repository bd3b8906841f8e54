package host

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/clerk"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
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
	RouterFlags           []string  // more for each router's command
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
	l.Executable, l.RouterFlags = o.Executable, o.RouterFlags
	restores := o.Found != nil
	if before == nil && !restores {
		o.Found = replica.FoundNewest
	}
	if before != nil {
		if err := l.checkFits(before.cluster); err != nil {
			return err
		}
		l.cluster = l.cluster.WithGeneration(before.cluster.Generation)
	}
	l.own, l.address, l.briefed = l.cluster, l.cluster.Machines[0].AdminAddress, true
	if err := cmp.Or(l.connect(l.Machines[0]), ctx.Err()); err != nil {
		return err
	}
	if err := l.prepare(before, o.Found, restores); err != nil {
		return err
	}
	// The directory has the whole truth, so each start makes a catalog of it anew.
	store := clerk.MemoryStore()
	if err := l.foundCatalog(store, nil); err != nil {
		return err
	}
	if err := l.openClerk(store, l.Machines[0]); err != nil {
		return err
	}
	if err := cmp.Or(l.clerk.Recover(nil), l.takeLatest(ctx)); err != nil {
		return err
	}
	if err := cmp.Or(l.dir.endFounding(), ctx.Err()); err != nil {
		return err
	}
	return l.supervise()
}

func (l *Local) checkFits(before *topology.Cluster) error {
	if err := (topology.Change{From: before, To: l.cluster}).Check(); err != nil {
		return fmt.Errorf("%s does not fit the data in %s: %w", l.cluster.Path, l.dir, err)
	}
	return nil
}

const configPoll = 500 * time.Millisecond

// followAdmissionRules commits edits of the admission rules in the user's cluster file. Nothing else in it takes effect by itself.
func (l *Local) followAdmissionRules(ctx context.Context) {
	for previous, handled := []byte(nil), []byte(nil); pause.For(ctx, configPoll); {
		text, err := os.ReadFile(l.config)
		// A file is read twice alike before it counts: half of one could lack a rule that denies.
		settled := err == nil && bytes.Equal(text, previous)
		previous = text
		if !settled || handled != nil && bytes.Equal(text, handled) {
			continue
		}
		rules, err := topology.ParseAdmission(text)
		if err == nil {
			_, err = l.clerk.Request(ctx, catalog.Request{Rules: &rules})
		}
		if errors.Is(err, clerk.ErrNotLeader) { // it has been paused
			continue
		} else if err != nil {
			l.log.Error("the admission rules stay as they were", "file", l.config, "error", err)
		}
		handled = text
	}
}
