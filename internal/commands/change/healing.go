package change

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Healed is what healing has done to a cluster since the operator's file was written.
type Healed struct {
	// Replaced names a machine whose successor also gets what healing has taken off it.
	Replaced string

	running *topology.Cluster // nil if no machine has a catalog
	record  catalog.Healing
	silent  []string
}

// AskHealed reads the latest copy of the catalog. It finds nothing if there is none, and leaves it to Apply to say so.
func AskHealed(ctx context.Context, client *adminapi.Client) (h Healed, err error) {
	if latest := client.Catalog().Latest(ctx); latest.State.Revision > 0 {
		h.record, h.silent = latest.State.Healing, latest.Silent
		h.running, err = client.Cluster.ParseLater([]byte(latest.State.File))
	}
	return h, err
}

// HasMoved reports whether healing has moved any process.
func (h Healed) HasMoved() bool { return h.record.Moves() > 0 }

// TakeIn returns the operator's file with healing's moves in it, and says which entries those replace.
func (h Healed) TakeIn(text []byte, out io.Writer) ([]byte, error) {
	own, err := topology.Parse(text)
	if err != nil || h.running == nil {
		return text, err
	}
	var moved []string
	for _, id := range h.outdated(own) {
		from, now := own.WantedOn(id), h.running.WantedOn(id)
		// The generation began with the first machine that the process left. A later one is an edit, unless the file is a machine's copy.
		switch stale := from == h.record.Left[id][0] || own.HasPinnedPort(id) && slices.Contains(h.record.Dead, from); {
		case from == h.Replaced || now == h.Replaced:
		case from == now:
			moved = append(moved, id)
		case stale:
			moved = append(moved, id)
			fmt.Fprintf(out, "%s stays on %s, where healing has put it, though the file has it on %s\n", id, now, from)
		case own.HasPinnedPort(id):
			return nil, fmt.Errorf("the file has %[1]s on %[2]s, where healing had it for a while, and it now runs on %[3]s: in `placement`, write `%[1]s: %[2]s` with no port to move it, or `%[1]s: %[3]s` to leave it",
				id, from, now)
		}
	}
	planned, err := topology.PlanBeside(text, h.running, moved, h.dead())
	if err == nil && (h.HasMoved() || !bytes.Equal(planned, text)) {
		err = (topology.Change{From: h.running, To: own}).CheckMoves() // a plan pins every process, which would hide such a move
	}
	return planned, err
}

// dead returns the machines that healing has given up, and that are still silent.
func (h Healed) dead() []string {
	return slices.DeleteFunc(slices.Clone(h.silent), func(name string) bool { return !h.Spares(h.running.Machine(name)) })
}

// outdated returns the processes that healing has moved, and that a file has on one of the machines where they have been.
func (h Healed) outdated(file *topology.Cluster) (ids []string) {
	for _, id := range slices.Sorted(maps.Keys(h.record.Left)) {
		from, now := file.WantedOn(id), h.running.WantedOn(id)
		if (from == now && !file.HasPinnedPort(id) || slices.Contains(h.record.Left[id], from)) && file.Machine(now) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Spares reports whether a machine is left empty on purpose. Healing fills it again once it is sound.
func (h Healed) Spares(m *topology.Machine) bool {
	for id, pins := range h.record.Homes {
		if topology.Pins(pins).Machine(id) == m.Name {
			return true
		}
	}
	return slices.Contains(h.record.Dead, m.Name)
}
