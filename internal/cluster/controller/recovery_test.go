package controller_test

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestARecoveryOfTheCatalogLowersNoGenerationAndReadmitsNobody(t *testing.T) {
	text, err := topology.Default(topology.DefaultPort).WithGeneration(2).Encode()
	if err != nil {
		t.Fatal(err)
	}
	state, last := &catalog.State{File: string(text), Removed: []string{"x"}}, 900
	lost := catalog.Lost{Generation: 5, Removed: []string{"y"}, Rules: &access.Config{Rules: []access.Rule{{Prefix: "/secret/", Deny: true}}}}
	for _, known := range []catalog.Lost{lost, {}} {
		if state, err = controller.Mend(state, "a", known, time.Unix(1000, 0)); err != nil {
			t.Fatal(err)
		}
		file, err := topology.ParseSaved([]byte(state.File))
		if err != nil {
			t.Fatal(err)
		}
		if file.Generation <= last || state.Leap.Outdates(file.Generation, 5) || !state.Leap.Outdates(file.Generation, 4) || !state.Leap.Outdates(file.Generation+1, 5) {
			t.Errorf("the generation went from %d to %d, by %+v", last, file.Generation, state.Leap)
		}
		if last = file.Generation; !slices.Equal(state.Removed, []string{"x", "y"}) || !file.Admission.Equal(*lost.Rules) {
			t.Errorf("it shuts out %v, and has the rules %+v", state.Removed, file.Admission)
		}
	}
}

func TestAnEditReadmitsNoRemovedMachineThatARecoveredCatalogLists(t *testing.T) {
	file := topology.Default(topology.DefaultPort)
	edit, err := file.WithAdmission(access.Config{Rules: []access.Rule{{Prefix: "/secret/", Deny: true}}}).Encode()
	if err != nil {
		t.Fatal(err)
	}
	state := &catalog.State{Removed: []string{file.Machines[0].Name}}
	next, err := controller.Grant(state, file, catalog.Request{Operation: catalog.Operation{ID: "1", Kind: catalog.Apply}, File: string(edit)}, time.Unix(1000, 0))
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(next.Removed, state.Removed) {
		t.Errorf("it shuts out %v", next.Removed)
	}
}
