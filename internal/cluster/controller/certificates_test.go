package controller

import (
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestANameThatAMachineNoLongerPresentsIsShutOut(t *testing.T) {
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
		if got := shutOutOnHearing(state, fileOfThree(t, "a"), "a", c.is); !slices.Equal(got, c.want) {
			t.Errorf("%s: %q are shut out, want %q", name, got, c.want)
		}
	}
}

// A box at a machine's address answers for it, so the catalog may have its certificate before the file has its name.
func TestARenamedMachinesOldNameIsShutOutUnlessItPresentsThat(t *testing.T) {
	for _, c := range []struct {
		recorded, presented string
		want                []string
	}{{"", "d", []string{"a"}}, {"a", "d", []string{"a"}}, {"d", "d", []string{"a"}}, {"", "a", nil}, {"a", "a", nil}} {
		state, renamed := &catalog.State{Certificates: map[string]string{"a": c.recorded}}, fileOfThree(t, "d")
		followMachines(state, fileOfThree(t, "a"), renamed)
		if got := shutOutOnHearing(state, renamed, "d", c.presented); !slices.Equal(got, c.want) {
			t.Errorf("%+v: %q are shut out", c, got)
		}
	}
}

func fileOfThree(t *testing.T, first string) *topology.Cluster {
	file, err := topology.Parse([]byte("machines: [{name: " + first + ", address: 10.0.0.1}, {name: b, address: 10.0.0.2}, {name: c, address: 10.0.0.3}]"))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// shutOutOnHearing returns the names that are shut out once a machine has presented a certificate.
func shutOutOnHearing(state *catalog.State, file *topology.Cluster, machine, certificate string) []string {
	r := &round{World: World{State: state, File: file, Certificates: map[string]string{machine: certificate}, Contacts: map[string]catalog.Contact{machine: {Token: 1}}}}
	r.recordCertificates()
	return r.edit().Removed
}
