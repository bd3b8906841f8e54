package consensus

import (
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/roster"
)

// A tally sums up the reports by which a group restarts without a leader.
//
// It goes by the newest roster that any of them knows to be committed. If the group got further, most of that roster's
// voters hold the next change, so one that has lost nothing names the next voters. If it got further still, most of those
// know a newer roster. So once the voters of both have answered, nothing was committed that the reports do not show.
// A leaver must answer too. A member that was removed need not: see changes.go.
type tally struct {
	voters, absent       []uint64
	quorum, proven, lost int // among voters
	term, leader         uint64
	best                 Position
	forced               *Report
}

// tallyOf also waits for the listed replicas, which an old copy of a group's only disk may not know of.
func tallyOf(reports map[uint64]Report, listed []uint64) (t tally) {
	var newest roster.Roster
	ids := slices.Sorted(maps.Keys(reports))
	for _, id := range ids {
		report := reports[id]
		t.term = max(t.term, report.Term)
		if t.best.Before(report.Last) {
			t.best = report.Last
		}
		if report.Roster.Version > newest.Version {
			newest = report.Roster
		}
		if report.Forced {
			t.forced = &report
		}
		if report.Leads {
			t.leader = id
		}
	}
	if t.voters = newest.In(roster.Voter); len(t.voters) == 0 {
		t.voters = listed
	}
	t.count(reports)

	needed := slices.Concat(newest.In(roster.Voter, roster.Leaver), listed)
	for _, id := range ids {
		if reports[id].Roster.Version < newest.Version {
			continue
		}
		// That change may have taken effect elsewhere. If most of its voters have lost data, so may be all that they went on to commit.
		next := t
		next.voters = reports[id].NextVoters
		if next.count(reports); t.proven < t.quorum && next.lost >= next.quorum {
			t = next
		}
		needed = append(needed, next.voters...)
	}
	slices.Sort(needed)
	t.absent = slices.DeleteFunc(slices.Compact(needed), func(id uint64) bool { return reports[id].Nonce != 0 || newest.Removed(id) })
	return t
}

func (t *tally) count(reports map[uint64]Report) {
	t.quorum, t.proven, t.lost = len(t.voters)/2+1, 0, 0
	for _, id := range t.voters {
		if reports[id].Proven {
			t.proven++
		} else if reports[id].Lost {
			t.lost++
		}
	}
}

// provenCanElect reports whether the proven replicas are a quorum of the voters that the best
// of them knows. While the members change, an unproven replica's log may name others.
func provenCanElect(reports map[uint64]Report) bool {
	var best Report
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		if r := reports[id]; r.Proven && best.Last.Before(r.Last) {
			best = r
		}
	}
	t := tally{voters: best.Roster.In(roster.Voter)}
	t.count(reports)
	return t.proven >= t.quorum
}
