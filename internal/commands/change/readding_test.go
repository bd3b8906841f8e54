package change

import (
	"io"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

func TestARemovedMachineIsDroppedBeforeItIsAddedAgain(t *testing.T) {
	file := topology.Default(topology.DefaultPort)
	s := newSession(&adminapi.Client{Cluster: file, Trust: &trust.Store{}}, io.Discard)
	s.cluster, s.state.Removed = file, file.MachineNames()
	if err := s.checkNoneRemoved(file); err == nil || !strings.Contains(err.Error(), "a file without it") {
		t.Errorf("while the catalog lists it: %v", err)
	}
	s.cluster = &topology.Cluster{}
	if err := s.checkNoneRemoved(file); err != nil {
		t.Errorf("once it is dropped: %v", err)
	}
}
