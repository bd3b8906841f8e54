package controller

import (
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestANameThatAMachineNoLongerPresentsIsShutOut(t *testing.T) {
	file, err := topology.Parse([]byte("machines: [{name: a, address: 10.0.0.1}, {name: b, address: 10.0.0.2}, {name: c, address: 10.0.0.3}]"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		was, is, other string // the names in the certificates of a, and in that of b
		want           []string
	}{
		"another box has its name":    {"store-1", "store-9", "store-2", []string{"store-1"}},
		"it has kept its certificate": {"store-1", "store-1", "store-2", nil},
		"it has yet to be heard":      {"store-1", "", "store-2", nil},
		"a member shares the old one": {"shared", "store-1", "shared", nil},
		"the old one is a machine's":  {"a", "store-1", "store-2", nil},
	} {
		state := &catalog.State{Certificates: map[string]string{"a": c.was, "b": c.other}}
		r := &round{World: World{State: state, File: file, Certificates: map[string]string{"a": c.is}, Contacts: map[string]catalog.Contact{"a": {Token: 1}}}}
		r.recordCertificates()
		if got := r.edit().Removed; !slices.Equal(got, c.want) {
			t.Errorf("%s: %q are shut out, want %q", name, got, c.want)
		}
	}
}
