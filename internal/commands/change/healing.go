package change

import (
	"context"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Healed is what healing has done to a cluster since the operator's file was written.
type Healed struct {
	// Edits put its moves into that file. There are none if it has made none.
	Edits  []topology.Edit
	record catalog.Healing
}

// AskHealed reads the latest copy of the catalog. It finds nothing if there is none, and leaves it to Apply to say so.
func AskHealed(ctx context.Context, client *adminapi.Client) (Healed, error) {
	state := client.Catalog().Latest(ctx).State
	h := Healed{record: state.Healing}
	if h.record.Moves() == 0 {
		return h, nil
	}
	running, err := client.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return h, err
	}
	h.Edits = []topology.Edit{topology.AsHealed(running, h.record.Left)}
	return h, (topology.Change{From: running, To: client.Cluster}).CheckMoves() // an edit pins every process, which would hide such a move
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
