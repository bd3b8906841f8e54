package adminapi

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/replica"
)

// fewEntries is how far a sound follower may be behind a leader that it has only just heard of.
const fewEntries = 16

// judgePeers corrects what replicas say of themselves by what the others say.
func (s *ShardStatus) judgePeers() {
	holders, running, sick := map[uint64]int{}, map[string]bool{}, map[string]string{}
	var newest uint64
	for _, r := range s.Replicas {
		if running[r.ID] = r.Role != RoleDown; running[r.ID] {
			holders[r.history]++
			maps.Copy(sick, r.findsSick)
			newest = max(newest, r.Applied)
		}
	}
	progress := slices.ContainsFunc(s.Replicas, func(r ReplicaStatus) bool { return r.progressing })
	for i := range s.Replicas {
		r := &s.Replicas[i]
		outvoted := slices.ContainsFunc(s.Replicas, func(other ReplicaStatus) bool {
			return other.Voting() && other.history != r.history && holders[other.history] >= holders[r.history]
		})
		cutOff := slices.DeleteFunc(r.cutOff, func(id string) bool { return !running[id] })
		r.Sick = r.Voting() && (sick[r.ID] != "" || progress && !r.progressing) // a new leader has yet to judge
		switch {
		case !r.Voting():
		case outvoted:
			r.Role, r.Problem = replica.RoleRecovering, "holds data from another founding, restore or recovery"
		case len(cutOff) > 0 && r.Problem == "":
			r.Problem = "cannot talk to " + strings.Join(cutOff, ", ")
		case r.access.DiskFull && r.Problem == "":
			r.Problem = "its disk is nearly full"
		case sick[r.ID] != "" && r.Problem == "":
			r.Problem = "sick: " + sick[r.ID]
		case r.Sick && r.Applied+fewEntries < newest && r.Problem == "":
			r.Problem = fmt.Sprintf("stores nothing new, and is %d entries behind: check its disk, and that its link passes large packets", newest-r.Applied)
		}
	}
}
