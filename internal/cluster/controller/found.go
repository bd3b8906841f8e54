package controller

import (
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A group's founders wait for each other, since one that is silent may hold writes. Only the catalog knows that a group has had none.

// foundingTime is for all the founders of a new group to start and meet.
const foundingTime = 3 * time.Second

// found lets the groups that a split or a change of stripes has added begin with a majority.
func (r *round) found() {
	for _, group := range r.File.Shards {
		if !r.hasOnlyCopies(group) || !r.lacksAMachine(group) {
			continue
		}
		waits := condition{"unfounded", group.Name}
		if report, fresh := r.group(group.Name); !fresh {
			r.keep(waits)
		} else if report.Leader == 0 && r.lasted(waits) >= foundingTime {
			r.Found = append(r.Found, group)
		}
	}
}

// hasOnlyCopies reports whether a group is known not to have taken its keys over.
func (r *round) hasOnlyCopies(group *topology.Shard) bool {
	if !group.IsSpare() {
		return group.Split == topology.Copying // the clerk also asks the old shard
	}
	editions, fresh := r.Editions[group.Whole.Name]
	return fresh && editions.Serving.Number == group.Whole.Edition.Number
}

func (r *round) lacksAMachine(group *topology.Shard) bool {
	for _, replica := range group.Replicas {
		name := replica.Machine.Name
		if vitals := r.Vitals[name]; !r.answers(name) || vitals.Trouble != "" || vitals.Ailing[replica.ID] != "" {
			return true
		}
	}
	return false
}
