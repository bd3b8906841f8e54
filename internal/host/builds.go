package host

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyspace/internal/build"
)

// buildHeader is in every reply of an admin server, with build.String.
const buildHeader = "Keyspace-Build"

// answering returns every process that has answered.
func (s Status) answering() (all []*ProcessStatus) {
	for _, shard := range s.Shards {
		for _, group := range [][]ReplicaStatus{shard.Replicas, shard.Order} {
			for i, r := range group {
				if r.Role != RoleDown {
					all = append(all, &group[i].ProcessStatus)
				}
			}
		}
	}
	for i, r := range s.Routers {
		if r.Up {
			all = append(all, &s.Routers[i].ProcessStatus)
		}
	}
	return all
}

// judgeProtocols marks the processes that an upgrade has left behind.
func (s Status) judgeProtocols() {
	all, newest := s.answering(), build.Info{}
	for _, p := range all {
		if p.Protocol > newest.Protocol {
			newest = p.Info
		}
	}
	for _, p := range all {
		if p.Protocol < newest.Protocol {
			p.Problem = fmt.Sprintf("runs %s, which cannot talk to %s: run `keyspace restart --together`", p.Name(), newest.Name())
		}
	}
}

// builds names each build that runs, and counts its processes if there are several.
func (s Status) builds() string {
	counts := map[string]int{}
	for _, p := range s.answering() {
		counts[p.Name()]++
	}
	names := slices.Sorted(maps.Keys(counts))
	for i, name := range names {
		if len(names) > 1 {
			names[i] = fmt.Sprintf("%s in %d processes", name, counts[name])
		}
	}
	return printable(strings.Join(names, ", "))
}
