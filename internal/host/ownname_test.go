package host

import (
	"errors"
	"net"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAMachineWhoseOwnNameIsLoopbackIsRefused(t *testing.T) {
	cluster, err := topology.Parse([]byte("machines: [m1, m2, m3]"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		hosts   map[string]string
		refused bool
	}{
		"Debian's line":          {map[string]string{"m1": "127.0.1.1", "m3": "192.0.2.3"}, true},
		"sound":                  {map[string]string{"m1": "192.0.2.1", "m2": "192.0.2.2"}, false},
		"all on one machine":     {map[string]string{"m1": "127.0.0.1", "m2": "127.0.0.2", "m3": "::1"}, false},
		"the others are unknown": {map[string]string{"m1": "127.0.1.1"}, false},
	} {
		err := checkOwnName(cluster, cluster.Machines[0], func(_, host string) (*net.IPAddr, error) {
			if ip := net.ParseIP(c.hosts[host]); ip != nil {
				return &net.IPAddr{IP: ip}, nil
			}
			return nil, errors.New("no such host")
		})
		if (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
