package controller

import (
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAChangeOfCertificateShutsNothingOut(t *testing.T) {
	for name, c := range map[string]struct{ was, other string }{
		"the operator may go back":       {"etcd-1", "etcd-2"},
		"a client may share the old one": {"kubernetes", "store-2"},
	} {
		state := &catalog.State{Certificates: map[string]string{"a": c.was, "b": c.other}}
		if got := shutOutOnHearing(state, fileOfThree(t, "a"), "a", "store-1"); len(got) > 0 {
			t.Errorf("%s, but %q are shut out", name, got)
		}
	}
}

// A box at a machine's address answers for it, so the catalog may have its certificate before the file has its name.
func TestARenamedMachinesOldNameIsShutOutIfItPresentsItsNewOne(t *testing.T) {
	for _, c := range []struct {
		recorded, presented string
		want                []string
	}{{"d", "d", []string{"a"}}, {"store-1", "store-1", nil}, {"", "a", nil}, {"a", "a", nil}} {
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
