package state

import (
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const maxAdvisories = 64

func (m *moves) advise(body []byte) shardapi.Code {
	change, err := shardapi.ParseAdvisoryChange(body)
	if err != nil || !m.guard.changeAdvisories(change) {
		return shardapi.Malformed
	}
	return shardapi.OK
}

func (g *guard) changeAdvisories(c shardapi.AdvisoryChange) bool {
	advisories := slices.DeleteFunc(slices.Clone(g.Advisories), func(m shardapi.Advisory) bool {
		return m.Kind == c.Kind && (m.Member == c.Member || m.Kind == shardapi.ShownLeader)
	})
	if c.Set {
		advisories = append(advisories, c.Advisory)
	}
	if c.Kind < shardapi.NoSpaceAlarm || c.Kind > shardapi.ShownLeader || len(advisories) > maxAdvisories {
		return false
	}
	g.Advisories = advisories
	return true
}

// alarmAgainst returns the code with which an alarm refuses a client's command, or OK. request is the command's, if it has keys.
func (g *guard) alarmAgainst(c *shardapi.Command, request *etcdwire.Request) shardapi.Code {
	if len(g.Advisories) == 0 || c.Session == 0 {
		return shardapi.OK
	}
	grows := c.Op == shardapi.OpLeaseGrant
	switch c.Op {
	case shardapi.OpPut, shardapi.OpTxn:
		grows = request != nil && slices.ContainsFunc(request.Spans(), func(s etcdwire.Span) bool { return s.Put })
	case shardapi.OpLeaseGrant, shardapi.OpLeaseRevoke, shardapi.OpPartEnd, shardapi.OpLeaseEndCopy, shardapi.OpDeleteRange, shardapi.OpDeleteAcross, shardapi.OpCompact:
	default:
		return shardapi.OK
	}
	switch {
	case g.Advisories.Has(shardapi.CorruptAlarm):
		return shardapi.AlarmedCorrupt
	case grows && g.Advisories.Has(shardapi.NoSpaceAlarm):
		return shardapi.AlarmedNoSpace
	}
	return shardapi.OK
}
