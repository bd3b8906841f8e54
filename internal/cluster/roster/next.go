package roster

import "slices"

// Health is what a leader makes of a member.
type Health string

// A member that a report does not name is Down.
const (
	Down   Health = ""       // it is silent, or its disk is not proven
	Behind Health = "behind" // it answers, and does not keep up
	Well   Health = "well"
)

// A Report is a leader's account of its group.
type Report struct {
	Roster
	History uint64            `json:"history"` // names the lineage, within which IDs are never reused
	Leader  uint64            `json:"leader"`
	Health  map[uint64]Health `json:"health"`
	// Settled says that most voters have on disk that this roster is committed. No restart can then need a member that it lacks.
	Settled bool `json:"settled"`
}

// ProvesRemoval reports whether a member's files may be deleted.
func (r Report) ProvesRemoval(id uint64) bool { return r.Settled && r.Removed(id) }

// Next returns the step that brings a group nearer to having one voter at each wanted place. The first place is for seat 1.
// It keeps no memory, so whoever calls it can be interrupted, or change what is wanted, between any two steps.
//
// A voter that is well is given up only once the group has more voters than are wanted, and all those that stay are well.
func Next(wanted []Place, r Report) Step {
	action, member := plan{wanted, r}.next()
	return Step{action, member, r.Version}
}

type plan struct {
	wanted []Place
	Report
}

func (p plan) next() (Action, Member) {
	if !p.Settled {
		return Wait, Member{}
	}
	if m, ok := p.first(func(m Member) bool { return m.Role != Voter && !p.stays(m) }); ok {
		return Remove, m
	}
	if len(p.In(Voter)) > len(p.wanted) {
		return p.shed()
	}
	if m, ok := p.first(func(m Member) bool { return m.Role != Voter }); ok && p.Health[m.ID] == Well {
		return Promote, m
	} else if ok {
		return Wait, m
	}
	return p.fill()
}

// stays reports whether a member is the one that is wanted for its seat.
func (p plan) stays(m Member) bool {
	chosen, _ := p.first(func(other Member) bool {
		seat := Seat(other.ID)
		return seat == Seat(m.ID) && seat <= len(p.wanted) && other.Machine == p.wanted[seat-1].Machine
	})
	return chosen.ID == m.ID
}

// isOpen reports whether a seat is wanted, and has no member that stays.
func (p plan) isOpen(seat int) bool {
	_, taken := p.first(func(m Member) bool { return Seat(m.ID) == seat && p.stays(m) })
	return seat <= len(p.wanted) && !taken
}

// first returns the oldest member that passes the earliest test that any passes.
func (p plan) first(tests ...func(Member) bool) (Member, bool) {
	for _, test := range tests {
		if i := slices.IndexFunc(p.Members, test); i >= 0 {
			return p.Members[i], true
		}
	}
	return Member{}, false
}

func (p plan) isDeadWeight(m Member) bool { return !p.stays(m) && p.Health[m.ID] == Down }
func (p plan) staysUnwell(m Member) bool {
	return m.Role == Voter && p.stays(m) && p.Health[m.ID] != Well
}

// shed takes the vote from one of too many voters. Every member that does not stay is a voter by now.
func (p plan) shed() (Action, Member) {
	if holder, ok := p.first(p.isInTheWay); ok && len(p.In(Voter)) == len(p.wanted)+1 {
		return p.makeWay(holder)
	}
	if m, ok := p.first(p.isDeadWeight); ok {
		return Demote, m
	}
	if m, ok := p.first(p.staysUnwell); ok {
		return Blocked, m
	}
	goes, _ := p.first(
		func(m Member) bool { return !p.stays(m) && p.Health[m.ID] != Well },
		func(m Member) bool { return !p.stays(m) && !p.isOpen(Seat(m.ID)) },
		func(m Member) bool { return !p.stays(m) },
	)
	return p.giveUp(goes)
}

// giveUp takes a voter's vote, once it does not lead.
func (p plan) giveUp(goes Member) (Action, Member) {
	if goes.ID != p.Leader {
		return Demote, goes
	}
	heir, _ := p.first(
		func(m Member) bool { return m.Role == Voter && p.stays(m) && Seat(m.ID) == Seat(goes.ID) },
		func(m Member) bool { return m.Role == Voter && p.stays(m) },
		func(m Member) bool { return m.Role == Voter && m.ID != goes.ID },
	)
	return HandOver, heir
}

// isInTheWay reports whether a member's own successor votes, and its machine is wanted for another seat.
func (p plan) isInTheWay(m Member) bool {
	_, succeeded := p.first(func(other Member) bool { return Seat(other.ID) == Seat(m.ID) && other.Role == Voter && p.stays(other) })
	return succeeded && !p.stays(m) && !p.isDeadWeight(m) && slices.ContainsFunc(p.wanted, func(place Place) bool { return place.Machine == m.Machine })
}

// makeWay gives up the one voter too many, even if another is dead. If the dead one went instead, no voter could be spared, and its seat would stay open.
// The voters are even in number, so the quorum falls by one too, and the group survives as many more faults as before.
func (p plan) makeWay(holder Member) (Action, Member) {
	if m, ok := p.first(p.staysUnwell); ok {
		return Blocked, m
	}
	return p.giveUp(holder)
}

// fill adds a member for an open seat. Those of members that are down go first.
func (p plan) fill() (Action, Member) {
	var open []int
	for seat := 1; seat <= len(p.wanted); seat++ {
		if _, urgent := p.first(func(m Member) bool { return Seat(m.ID) == seat && p.isDeadWeight(m) }); urgent && p.isOpen(seat) {
			open = slices.Insert(open, 0, seat)
		} else if p.isOpen(seat) {
			open = append(open, seat)
		}
	}
	_, mending := p.first(p.isDeadWeight)
	if m, ok := p.first(p.staysUnwell); ok && len(open) > 0 && !mending {
		return Blocked, m
	}
	action, obstacle := Done, Member{}
	for _, seat := range open {
		place := p.wanted[seat-1]
		holder, held := p.first(func(m Member) bool { return m.Machine == place.Machine && !p.stays(m) })
		if !held {
			return Add, Member{p.nextID(seat), place, Learner}
		}
		action, obstacle = Crowded, holder
	}
	return action, obstacle
}
