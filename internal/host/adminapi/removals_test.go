package adminapi

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestTheLatestWordOnARemovalHolds(t *testing.T) {
	with, err := topology.Parse([]byte("name: x\n"))
	if err != nil {
		t.Fatal(err)
	}
	name, without := with.Machines[0].Name, &topology.Cluster{}
	dropped := Removals(nil).Dropping(with, without)
	kept := dropped.Keeping(name)
	if !dropped.Has(name) || kept.With(dropped).Has(name) || dropped.With(kept).Has(name) {
		t.Errorf("dropped is %v, and kept %v", dropped, kept)
	}
	for _, known := range []Removals{dropped, kept} {
		if again := known.Dropping(with, without).With(kept); !again.Has(name) {
			t.Errorf("dropping it again after %v gave %v", known, again)
		}
	}
}
