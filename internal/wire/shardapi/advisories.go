package shardapi

import (
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// An AdvisoryKind is what an Advisory says. The alarms have the numbers of etcd's AlarmType.
type AdvisoryKind uint8

// The kinds of advisory.
const (
	NoSpaceAlarm AdvisoryKind = iota + 1 // refuses puts and grants
	CorruptAlarm                         // refuses all of a client's changes but keep-alives, and stops expiry
	ShownLeader                          // the router that Status names as leader; a new one replaces the last
)

// An Advisory is what a call of etcd's Maintenance service has left on a shard.
type Advisory struct {
	Kind   AdvisoryKind
	Member uint64
}

// Advisories are a shard's. The slice is replaced and never changed.
type Advisories []Advisory

// Has reports whether there is an advisory of that kind.
func (ms Advisories) Has(kind AdvisoryKind) bool {
	return slices.ContainsFunc(ms, func(m Advisory) bool { return m.Kind == kind })
}

// Alarms returns the advisories that are alarms.
func (ms Advisories) Alarms() Advisories {
	return slices.DeleteFunc(slices.Clone(ms), func(m Advisory) bool { return m.Kind == ShownLeader })
}

// An AdvisoryChange is the body of an OpAdvise.
type AdvisoryChange struct {
	Advisory
	Set bool
}

// Append appends the change's encoding to b.
func (c AdvisoryChange) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(append(b, byte(c.Kind)), c.Member), c.Set)
}

// ParseAdvisoryChange decodes what AdvisoryChange.Append wrote.
func ParseAdvisoryChange(b []byte) (AdvisoryChange, error) {
	r := codec.NewReader(b)
	c := AdvisoryChange{Advisory{AdvisoryKind(r.Byte()), r.Uint()}, r.Bool()}
	return c, r.Err()
}

// advisoryLevel is added to an advisory's kind where it stands, in an encoded MoveState, as a fence with no keys.
const advisoryLevel = 0x80
