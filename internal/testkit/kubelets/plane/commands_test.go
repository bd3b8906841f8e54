package plane

import (
	"slices"
	"testing"
)

func TestGatewaysAreToldOfTheMachinesThatServeOnlyTheControlPlane(t *testing.T) {
	k := &Kit{authority: new(authority), Servers: Servers{
		APIServers: []Address{{"api-1", 6443}, {"api-1", 6445}, {"api-2", 6443}},
		Flags:      Flags{Direct: "leases", ControlAPIServers: 2},
	}}
	argv := k.gatewayCommand("keyspace-gateway", Address{"gate-1", 6444})
	var reserved []string
	for i, word := range argv {
		if word == "--reserved-apiserver-hosts" {
			reserved = append(reserved, argv[i+1])
		}
	}
	if !slices.Equal(reserved, []string{"api-2"}) {
		t.Errorf("the gateway takes %q for reserved", reserved)
	}
}
