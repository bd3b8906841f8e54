package adminapi

import (
	"fmt"

	"example.com/keyspace.git/internal/host/build"
)

// Answering returns every process that has answered.
func (s Status) Answering() (all []*ProcessStatus) {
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
	all, newest := s.Answering(), build.Info{}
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
