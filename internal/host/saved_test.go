package host

import (
	"bytes"
	"os"
	"testing"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAnEmptyRuleThatAnEarlierBuildSavedLoads(t *testing.T) {
	rules := access.Config{Rules: []access.Rule{{}, {Prefix: "/secret/", Deny: true}}}
	s := &site{dir: dir(t.TempDir()), cluster: topology.Default(topology.DefaultPort).WithAdmission(rules)}
	s.Machines = []string{s.cluster.Machines[0].Name}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(s.dir.create())
	must(s.save())
	text, err := os.ReadFile(s.dir.clusterFile())
	must(err)
	text = bytes.Replace(text, []byte("- deny: false"), []byte("- {}"), 1)
	must(os.WriteFile(s.dir.clusterFile(), text, 0o600))
	if _, err := topology.Load(s.dir.clusterFile()); err == nil {
		t.Error("an operator's file may have the empty rule")
	}

	opened, err := openSite(string(s.dir))
	must(err)
	local, err := topology.LoadLocal(s.dir.clusterFile(), topology.Local{Port: topology.DefaultPort, ID: s.cluster.ID, KeepPlacement: true})
	must(err)
	pushed, err := s.cluster.ParseLater(text)
	must(err)
	_, backedUp, err := topology.ParseProtection(text)
	must(err)
	for from, got := range map[string]access.Config{"host": opened.cluster.Admission, "up": local.Admission, "a peer": pushed.Admission, "a backup": backedUp} {
		if !got.Equal(rules) {
			t.Errorf("the rules of %s are %v", from, got)
		}
	}
}
