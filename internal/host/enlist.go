package host

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A machine can add itself to a running cluster. Its own file then only says where the cluster is, and need never list it.

const enlistAgain = time.Second

// withSelf returns the file that counts as a machine's own. If the given one lacks the machine, that is the directory's or the catalog's.
func withSelf(ctx context.Context, given *topology.Cluster, o MachineOptions) (*topology.Cluster, error) {
	if given.Machine(o.Machine) != nil && o.Join == nil {
		return given, nil
	}
	if before, err := openSite(o.Dir); err == nil && !before.unconfirmed && before.cluster.ID == given.ID && before.Machines[0] == o.Machine {
		if given.Machines[0].TLS == nil {
			return before.cluster, nil
		}
		return before.cluster.WithTLSOf(given)
	}
	if o.Join == nil {
		return given, nil
	}
	client, err := adminapi.OpenLocal(given, given.TLSOf(o.Machine), nil)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	leader, err := client.Catalog().Leader(ctx)
	if err != nil {
		return nil, err
	}
	text, err := topology.Plan([]byte(leader.State.File), topology.AddMachine(*o.Join))
	if err != nil {
		return nil, err
	}
	return given.ParseLater(text)
}

// enlist has the catalog add the machine, and give it its part of each striped shard. It waits for its turn, since many may join at once.
func (l *Local) enlist(ctx context.Context, self topology.NewMachine, before *site) error {
	self.Supervisor = l.address
	for record, refused := l.client.Catalog(), uint64(0); ; {
		leader, err := record.Leader(ctx)
		if err != nil {
			return err
		}
		if before.wasMember(self.Name, &leader.State) {
			return nil // it still is one, or an operator has taken it out
		}
		newcomers := slices.DeleteFunc(leader.State.Healing.Newcomers, func(name string) bool { return slices.Contains(leader.Silent, name) })
		text, err := withNewMachine(leader.State.File, newcomers, self)
		if text == nil || err != nil {
			return err
		}
		if running := leader.State.Operation; running.Running() {
			l.log.Info("this machine joins once another change has ended", "change", running.Command)
		} else if _, err = record.Request(ctx, catalog.Request{Operation: adminapi.NewOperation(catalog.Apply, "host --join"), File: string(text), Healed: leader.State.Healing.Moves()}); err == nil || refused == leader.State.Revision {
			return err
		}
		if refused = leader.State.Revision; !pause.For(ctx, enlistAgain) {
			return ctx.Err()
		}
	}
}

// wasMember reports whether a directory has run a file of a catalog under a name, or one that the catalog has removed since. s is nil in a new directory.
func (s *site) wasMember(name string, state *catalog.State) bool {
	return s != nil && !s.unconfirmed && s.Machines[0] == name && (s.Revision > 0 && s.Lineage == state.Lineage || slices.Contains(state.Removed, name))
}

// withNewMachine returns nil if the file has the machine. That waits among the newcomers until they can take whole stripes, or healing fills it.
func withNewMachine(file string, newcomers []string, self topology.NewMachine) ([]byte, error) {
	if current, err := topology.ParseSaved([]byte(file)); err != nil || current.Machine(self.Name) != nil {
		return nil, err
	}
	text, err := topology.Plan([]byte(file), topology.AddMachine(self))
	if err != nil {
		return nil, err
	}
	added, err := topology.Parse(text)
	if err != nil {
		return nil, err
	}
	takes := func(m *topology.Machine) bool { return m.Name == self.Name || slices.Contains(newcomers, m.Name) }
	if added.WouldBreakSets(takes) {
		return text, nil
	}
	return topology.Plan(text, added.SpreadStripesTo(takes)...)
}
