package gate

import "time"

// A request that has had its seat for this long is waiting for something, such as a webhook, and not being worked on.
const overdueAfter = 500 * time.Millisecond

// seats are a gate's requests that are under way. The queue shares out turns and not time, so a few slow requests could keep all
// seats. They give them up when they are overdue, and a namespace that has as many overdue as there are least seats gets no more.
type seats struct {
	least, mostOverdue int
	seated             int
	oldest, newest     *Turn // of those seated
	overdue            int
	overdueIn          map[string]int // by namespace
}

func (s *seats) stuck(namespace string) bool { return s.overdueIn[namespace] >= s.least }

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
	for t := s.oldest; t != nil && now-t.since >= overdueAfter && s.overdue < s.mostOverdue; t = s.oldest {
		s.remove(t)
		t.overdue, s.overdue = true, s.overdue+1
		s.overdueIn[t.namespace]++
	}
}
