// Package roster says who belongs to a Raft group, and which single change brings that nearer to what is wanted.
//
// The group's log owns its Roster. A member's ID is never given to another, so a machine that
// comes back with a member that was removed cannot be taken for the one that replaced it.
// The package has no clock and does no I/O.
package roster

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// seats is one more than the most replicas that a group can be asked to have.
const seats = 8

// Seat returns which of the group's replicas a member is, from 1: the 2 in "leases-2". A member's successor has its seat.
func Seat(id uint64) int { return int(id % seats) }

// Bit returns a member's bit in a set. No two members of one roster share it, but a later member may take it over.
func Bit(id uint64) uint64 { return 1 << (id % 64) }

// A Role is a member's part in its group.
type Role string

// The roles, in the order in which a member has them.
const (
	Learner Role = "learner"
	Voter   Role = "voter"
	Leaver  Role = "leaver" // it has lost its vote, and its log may still be needed
)

// A Place is where a member runs.
type Place struct {
	Machine string `json:"machine"`
	Address string `json:"address"`
}

// A Member is one copy of a group's log.
type Member struct {
	ID uint64 `json:"id"`
	Place
	Role Role `json:"role"`
}

// IDs returns the members' IDs, ascending.
func IDs(members []Member) []uint64 {
	ids := make([]uint64, len(members))
	for i, m := range members {
		ids[i] = m.ID
	}
	slices.Sort(ids)
	return ids
}

// A Roster is a group's members at one point of its log. Its methods never change it. The zero Roster is an empty log's.
type Roster struct {
	Version uint64   `json:"version"` // rises with each change
	Highest uint64   `json:"highest"` // of all IDs that have ever been members
	Members []Member `json:"members"` // by ID
}

// Of returns the roster of a log that has only IDs: one that was just founded, or that an earlier release wrote.
// Such a group has only ever added and promoted members, so counting those steps gives every replica the same version.
func Of(voters, learners []uint64) (r Roster) {
	for _, id := range learners {
		r = r.With(Member{ID: id, Role: Learner})
	}
	for _, id := range voters {
		r = r.With(Member{ID: id, Role: Voter})
	}
	r.Version = uint64(len(r.Members) + len(r.In(Voter)))
	return r
}

// Member returns the member with an ID. Its Role is empty if there is none.
func (r Roster) Member(id uint64) Member {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id }); i >= 0 {
		return r.Members[i]
	}
	return Member{}
}

// In returns the IDs of the members that have one of some roles, ascending.
func (r Roster) In(roles ...Role) (ids []uint64) {
	for _, m := range r.Members {
		if slices.Contains(roles, m.Role) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Removed reports whether an ID is no member, and can never become one.
func (r Roster) Removed(id uint64) bool { return id <= r.Highest && r.Member(id).Role == "" }

// Without returns the next roster, which lacks a member.
func (r Roster) Without(id uint64) Roster {
	return Roster{r.Version + 1, r.Highest, slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.ID == id })}
}

// With returns the next roster, in which m is new or takes the place of the member with its ID.
func (r Roster) With(m Member) Roster {
	next := r.Without(m.ID)
	next.Highest, next.Members = max(r.Highest, m.ID), append(next.Members, m)
	slices.SortFunc(next.Members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return next
}

// Placed returns the same roster, with the places that a list has for its members.
// A machine can be renamed or renumbered while its groups are down, so their logs hear of that only at the next change.
func (r Roster) Placed(listed []Member) Roster {
	r.Members = slices.Clone(r.Members)
	for i, m := range r.Members {
		if j := slices.IndexFunc(listed, func(l Member) bool { return l.ID == m.ID }); j >= 0 {
			r.Members[i].Place = listed[j].Place
		}
	}
	return r
}

// nextID returns the ID of a new member for a seat.
func (r Roster) nextID(seat int) uint64 {
	id := r.Highest - r.Highest%seats + uint64(seat)
	for id <= r.Highest || slices.ContainsFunc(r.Members, func(m Member) bool { return Bit(m.ID) == Bit(id) }) {
		id += seats
	}
	return id
}

// Append appends the roster's encoding to b. Logs and snapshots hold it.
func (r Roster) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, r.Version), r.Highest), uint64(len(r.Members)))
	for _, m := range r.Members {
		b = codec.AppendUint(b, m.ID)
		for _, text := range []string{m.Machine, m.Address, string(m.Role)} {
			b = codec.AppendBytes(b, []byte(text))
		}
	}
	return b
}

// Parse decodes what Roster.Append wrote.
func Parse(b []byte) (Roster, error) {
	in := codec.NewReader(b)
	r := Roster{Version: in.Uint(), Highest: in.Uint()}
	for range in.Count() {
		r.Members = append(r.Members, Member{in.Uint(), Place{string(in.Bytes()), string(in.Bytes())}, Role(in.Bytes())})
	}
	return r, in.Err()
}
