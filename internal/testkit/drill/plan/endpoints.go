package plan

import (
	"errors"
	"fmt"
	"net"
	"strings"
)

// ParseEndpoints gives every resource the general addresses, but for those named in an
// override of the form shard=ADDRESS,ADDRESS. It returns nil if there are neither.
func ParseEndpoints(general, overrides []string) (map[Resource][]string, error) {
	if len(general) == 0 {
		if len(overrides) > 0 {
			return nil, errors.New("--shard-endpoints needs --endpoints, for the other resources")
		}
		return nil, nil
	}
	endpoints := map[Resource][]string{}
	for _, r := range Resources() {
		endpoints[r] = general
	}
	shards := map[string]Resource{"leases": Leases, "events": Events, "pods": Pods, "nodes": Nodes}
	for _, override := range overrides {
		shard, addresses, _ := strings.Cut(override, "=")
		if shards[shard] == "" {
			return nil, fmt.Errorf("%q must begin with leases=, events=, pods= or nodes=", override)
		}
		endpoints[shards[shard]] = strings.Split(addresses, ",")
	}
	for r, addresses := range endpoints {
		endpoints[r] = nil
		for _, address := range addresses {
			bare := strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://")
			if host, port, err := net.SplitHostPort(bare); err != nil || host == "" || port == "" {
				return nil, fmt.Errorf("the endpoint %q is not of the form HOST:PORT", address)
			}
			endpoints[r] = append(endpoints[r], bare)
		}
	}
	return endpoints, nil
}
