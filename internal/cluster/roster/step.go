package roster

import (
	"errors"
	"fmt"
)

// An Action is what a Step does.
type Action string

// The first five actions are orders for the group's leader, in the order in which a move gives them.
const (
	Add      Action = "add"       // the member, as a learner
	Promote  Action = "promote"   // it to a voter
	HandOver Action = "hand-over" // leadership to it
	Demote   Action = "demote"    // it to a leaver
	Remove   Action = "remove"    // it, which has no vote

	Wait    Action = "wait"    // for the member to catch up or, if its ID is 0, for the last change to settle
	Blocked Action = "blocked" // until the member is well again
	Crowded Action = "crowded" // the member holds the machine that another seat needs, and cannot leave first
	Done    Action = "done"
)

// A Step is one thing to do to a group, or the reason to do nothing.
type Step struct {
	Action Action `json:"action"`
	Member Member `json:"member"`
	// Expect is the version of the roster that the step was chosen for. An order that is late or repeated finds another, and does nothing.
	Expect uint64 `json:"expect"`
}

// ErrStale refuses a step that was chosen for another roster.
var ErrStale = errors.New("the members have changed since this step was chosen")

// After returns the roster that an order leaves, or says why it cannot be carried out.
func (r Roster) After(s Step) (Roster, error) {
	switch m, id := r.Member(s.Member.ID), s.Member.ID; {
	case s.Expect != r.Version:
		return r, ErrStale
	case s.Action == Add && Seat(id) != 0 && id == r.nextID(Seat(id)) && s.Member.Address != "" && len(r.Members) < seats:
		return r.With(Member{id, s.Member.Place, Learner}), nil
	case s.Action == Promote && (m.Role == Learner || m.Role == Leaver):
		return r.With(Member{id, m.Place, Voter}), nil
	case s.Action == HandOver && m.Role == Voter:
		return r, nil
	case s.Action == Demote && m.Role == Voter && len(r.In(Voter)) > 1:
		return r.With(Member{id, m.Place, Leaver}), nil
	case s.Action == Remove && (m.Role == Learner || m.Role == Leaver):
		return r.Without(id), nil
	}
	return r, fmt.Errorf("the step %q is not possible for member %d", s.Action, s.Member.ID)
}
