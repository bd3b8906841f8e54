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
	outcomes []numbered // ascending, and none below floor
	room     []numbered // the array that outcomes slides along
}

type numbered struct {
	seq uint64
	outcome
}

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
		c.byID[id] = &session{usedAt: s.usedAt, floor: s.floor, outcomes: slices.Clone(s.outcomes)}
	}
	return c
}

func (s *session) raiseFloor(c *shardapi.Command) {
	if c.Floor > s.floor {
		at := 0
		for at < len(s.outcomes) && s.outcomes[at].seq < c.Floor {
			at++
		}
		s.floor = c.Floor
		if at < len(s.outcomes) {
			s.outcomes = s.outcomes[at:]
		} else {
			s.outcomes = s.outcomes[:0]
		}
	}
}

// find returns where a number's outcome is, or belongs.
func (s *session) find(seq uint64) (at int, found bool) {
	if n := len(s.outcomes); n == 0 || s.outcomes[n-1].seq < seq {
		return n, false
	}
	return slices.BinarySearchFunc(s.outcomes, seq, func(o numbered, seq uint64) int { return cmp.Compare(o.seq, seq) })
}

func (s *session) remember(at int, seq uint64, o outcome) {
	if n := len(s.outcomes); n == cap(s.outcomes) {
		if len(s.room) <= 2*n || len(s.room) > 16*n+64 {
			s.room = make([]numbered, 3*n+1)
		}
		s.outcomes = s.room[:copy(s.room, s.outcomes)]
	}
	s.outcomes = slices.Insert(s.outcomes, at, numbered{seq, o})
	if len(s.outcomes) > maxOutcomes {
		s.floor, s.outcomes = s.outcomes[0].seq+1, s.outcomes[1:]
	}
}
