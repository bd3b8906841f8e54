package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	sessionIdleLimit = shardapi.SessionIdleLimit
	maxSessions      = 1 << 14 // beyond this, opening one forgets the one that has been idle longest
	maxOutcomes      = 1 << 20 // of one session; beyond this its floor rises by itself
)

// sessions makes commands run at most once. The zero value has none open.
type sessions struct {
	byID    map[uint64]*session
	sweptAt time.Duration
}

type session struct {
	usedAt   time.Duration
	floor    uint64
	twin     uint64     // the floor again, by which a spoilt one shows
	outcomes []numbered // ascending, and none below floor
	room     []numbered // the array that outcomes slides along
}

type numbered struct {
	seq uint64
	outcome
	sum uint64
}

func newNumbered(seq uint64, o outcome) numbered {
	const odd = 0x9e3779b97f4a7c15
	return numbered{seq, o, ((seq*odd+uint64(o.code))*odd+uint64(o.revision))*odd + uint64(o.detail)}
}

// verify panics if the floor, or one of the outcomes [from, to), is spoilt. A command could else run twice, or get another's outcome.
func (s *session) verify(from, to int) {
	spoilt := func(n numbered) bool { return n.sum != newNumbered(n.seq, n.outcome).sum }
	if s.floor != s.twin || slices.ContainsFunc(s.outcomes[max(from, 0):min(to, len(s.outcomes))], spoilt) {
		panic("a router's session has been spoilt in memory: test this machine's memory")
	}
}

func (s *session) setFloor(floor uint64) { s.floor, s.twin = floor, floor }

// use returns nil if the session is not open.
func (ss *sessions) use(id uint64, now time.Duration) *session {
	s := ss.byID[id]
	if s != nil {
		s.usedAt = now
	}
	return s
}

func (ss *sessions) open(id uint64, now time.Duration) *session {
	if s := ss.use(id, now); s != nil {
		return s
	}
	if len(ss.byID) >= maxSessions {
		delete(ss.byID, slices.MinFunc(slices.Collect(maps.Keys(ss.byID)), func(a, b uint64) int {
			return cmp.Or(cmp.Compare(ss.byID[a].usedAt, ss.byID[b].usedAt), cmp.Compare(a, b))
		}))
	}
	if ss.byID == nil {
		ss.byID = map[uint64]*session{}
	}
	ss.byID[id] = &session{usedAt: now}
	return ss.byID[id]
}

func (ss *sessions) forgetIdle(now time.Duration) {
	if now-ss.sweptAt >= time.Second {
		ss.sweptAt = now
		maps.DeleteFunc(ss.byID, func(_ uint64, s *session) bool { return now-s.usedAt >= sessionIdleLimit })
	}
}

// needHistory reports whether a router may yet ask again for a reply that is rebuilt from the history before a revision.
func (ss *sessions) needHistory(before int64, now time.Duration) bool {
	needs := func(o numbered) bool {
		return o.detail&needsHistory != 0 && (o.detail&needsPast != 0 || o.revision-o.detail&tookRevision < before)
	}
	for id, s := range ss.byID {
		if shardapi.HoldsHistory(id) && now-s.usedAt < shardapi.ResendWithin && slices.ContainsFunc(s.outcomes, needs) {
			return true
		}
	}
	return false
}

func (ss *sessions) clone() sessions {
	c := sessions{byID: make(map[uint64]*session, len(ss.byID)), sweptAt: ss.sweptAt}
	for id, s := range ss.byID {
		s.verify(0, len(s.outcomes))
		c.byID[id] = &session{usedAt: s.usedAt, floor: s.floor, twin: s.twin, outcomes: slices.Clone(s.outcomes)}
	}
	return c
}

func (s *session) raiseFloor(c *shardapi.Command) {
	if s.verify(0, 0); c.Floor > s.floor {
		at := 0
		for at < len(s.outcomes) && s.outcomes[at].seq < c.Floor {
			at++
		}
		s.verify(at-1, at)
		s.setFloor(c.Floor)
		if at < len(s.outcomes) {
			s.outcomes = s.outcomes[at:]
		} else {
			s.outcomes = s.outcomes[:0]
		}
	}
}

// find returns where a number's outcome is, or belongs.
func (s *session) find(seq uint64) (at int, found bool) {
	if at = len(s.outcomes); at > 0 && s.outcomes[at-1].seq >= seq {
		at, found = slices.BinarySearchFunc(s.outcomes, seq, func(o numbered, seq uint64) int { return cmp.Compare(o.seq, seq) })
	}
	s.verify(at-1, at+1) // a search that was misled ends beside what misled it
	return at, found
}

func (s *session) remember(at int, seq uint64, o outcome) {
	if n := len(s.outcomes); n == cap(s.outcomes) {
		if len(s.room) <= 2*n || len(s.room) > 16*n+64 {
			s.room = make([]numbered, 3*n+1)
		}
		s.outcomes = s.room[:copy(s.room, s.outcomes)]
	}
	s.outcomes = slices.Insert(s.outcomes, at, newNumbered(seq, o))
	if len(s.outcomes) > maxOutcomes {
		s.verify(0, 1)
		s.setFloor(s.outcomes[0].seq + 1)
		s.outcomes = s.outcomes[1:]
	}
}
