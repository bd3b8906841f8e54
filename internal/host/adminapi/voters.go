package adminapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/replica"
)

// RoleLearner is the role of a replica that has the shard's data, and no vote.
const RoleLearner = "learner"

// judgeVoters marks the replicas that the file lists and the shard's log does not count. With no leader, each speaks for itself.
func (s *ShardStatus) judgeVoters(leader *ReplicaStatus) {
	for i := range s.Replicas {
		r := &s.Replicas[i]
		if r.Leaving && r.Problem == "" {
			r.Problem = "is leaving"
		}
		voters := cmp.Or(leader, r).voters
		if r.Joining = len(voters) > 0 && !slices.Contains(voters, r.Member); !r.Joining || r.Role == RoleDown {
			continue
		}
		if r.Voting() {
			r.Role = RoleLearner
		}
		if !r.Leaving && (leader != nil || r.Problem == "") {
			r.Problem = "has no vote yet"
		}
	}
}

// voterCount counts the replicas of which a majority must take a write.
func (s ShardStatus) voterCount() (n int) {
	for _, r := range s.Replicas {
		if !r.Joining {
			n++
		}
	}
	return n
}

// CheckSpare passes if the shard can commit without one of its replicas, on voters that keep up.
func (s ShardStatus) CheckSpare(id string) error {
	sound, trouble := 0, errors.New("it has no peers that vote")
	for _, r := range s.Replicas {
		switch {
		case r.ID == id && r.Joining:
			return nil
		case r.ID == id || r.Joining:
		case !r.Voting():
			trouble = fmt.Errorf("%s is %s, so the shard would have no majority", r.ID, r.Role)
		case r.Sick:
			trouble = fmt.Errorf("%s does not keep up, so the shard would have no majority that does", r.ID)
		default:
			sound++
		}
	}
	if sound > s.voterCount()/2 {
		return nil
	}
	return trouble
}

// Unstarted reports whether the shard has never committed a write: a majority holds only what it was founded with, and nobody more.
func (s ShardStatus) Unstarted() bool {
	founders, _ := s.Founders()
	return founders > len(s.Replicas)/2
}

// Founders counts the replicas that hold only what they were founded with. There are none once a replica shows that the shard has run.
func (s ShardStatus) Founders() (founders int, ran bool) {
	for _, r := range s.Replicas {
		if r.Applied > 1 || r.Role == replica.RoleLeader {
			return 0, true
		}
		if r.lastIndex == 1 {
			founders++
		}
	}
	return founders, false
}
