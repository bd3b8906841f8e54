package gate

import (
	"maps"
	"time"
)

const (
	// A request that has had its seat for this long is waiting for something, such as a webhook, and not being worked on.
	overdueAfter = 500 * time.Millisecond
	// One that ends sooner than this may only have met a stall of the store, so it takes a second to make its namespace slow.
	longestStall = 3 * time.Second
	// A namespace's mark lasts this long. Finding a thousand slow ones takes minutes.
	markedFor = 15 * time.Minute
)

// seats are a gate's requests that are under way. The queue shares out turns and not time, so a few slow requests could keep all
// seats. They give them up when they are overdue. Namespaces that are known to be slow share a quarter of the places for overdue requests.
// The next half are for finding out which others are. After that, only namespaces that have shown themselves quick get seats.
type seats struct {
	mostOverdue    int
	seated         int
	oldest, newest *Turn // of those seated
	overdue        int
	overdueIn      map[string]int  // by namespace
	marks          map[string]mark // likewise
	forgotAt       time.Duration
}

// A mark is what a namespace's last request has shown.
type mark struct {
	at    time.Duration // when it ended
	quick bool          // it was served in time, while others were overdue. Otherwise it was overdue itself
	slow  bool
}

// stuck lets a slow namespace have as many overdue requests as it leaves places for others of its like.
func (s *seats) stuck(namespace string) bool {
	last, tried := s.marks[namespace]
	if own := s.overdueIn[namespace]; own > 0 || last.slow {
		return own >= s.mostOverdue/4-s.overdue
	}
	return !tried && s.overdue > s.mostOverdue/4*3
}

func (s *seats) leave(t *Turn, now time.Duration, served bool) {
	s.remove(t)
	switch took := now - t.since; {
	case t.overdue:
		last, marked := s.marks[t.namespace]
		again := marked && !last.quick && last.at <= t.since
		s.marks[t.namespace] = mark{at: now, slow: last.slow || again || took >= longestStall}
	case !served || took >= overdueAfter:
	case s.overdue > 0:
		s.marks[t.namespace] = mark{at: now, quick: true}
	default:
		delete(s.marks, t.namespace)
	}
}

func (s *seats) add(t *Turn) {
	if t.older = s.newest; s.newest == nil {
		s.oldest = t
	} else {
		s.newest.newer = t
	}
	s.newest, s.seated = t, s.seated+1
}

func (s *seats) remove(t *Turn) {
	if t.overdue {
		s.overdue--
		if s.overdueIn[t.namespace]--; s.overdueIn[t.namespace] == 0 {
			delete(s.overdueIn, t.namespace)
		}
		return
	}
	before, after := &s.oldest, &s.newest
	if t.older != nil {
		before = &t.older.newer
	}
	if t.newer != nil {
		after = &t.newer.older
	}
	*before, *after, s.seated = t.newer, t.older, s.seated-1
	t.older, t.newer = nil, nil
}

func (s *seats) freeOverdue(now time.Duration) {
	if now-s.forgotAt > time.Second {
		maps.DeleteFunc(s.marks, func(_ string, m mark) bool { return now-m.at > markedFor })
		s.forgotAt = now
	}
	for t := s.oldest; t != nil && now-t.since >= overdueAfter && s.overdue < s.mostOverdue; t = s.oldest {
		s.remove(t)
		t.overdue, s.overdue = true, s.overdue+1
		s.overdueIn[t.namespace]++
	}
}
