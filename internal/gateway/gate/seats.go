package gate

import (
	"maps"
	"time"
)

const (
	// A request that has had its seat for this long is waiting for something, such as a webhook, and not being worked on.
	overdueAfter = 500 * time.Millisecond
	// A namespace counts as slow for this long after an overdue request, unless another is served in time.
	slowFor = time.Minute
)

// seats are a gate's requests that are under way. The queue shares out turns and not time, so a few slow requests could keep all
// seats. They give them up when they are overdue. Namespaces that are known to be slow share a quarter of the places for overdue requests.
// The rest are for finding out which others are.
type seats struct {
	mostOverdue    int
	seated         int
	oldest, newest *Turn // of those seated
	overdue        int
	overdueIn      map[string]int           // by namespace
	slowAt         map[string]time.Duration // when a namespace's last overdue request ended
	forgotAt       time.Duration
}

// stuck lets a slow namespace have as many overdue requests as it leaves places for others of its like.
func (s *seats) stuck(namespace string) bool {
	_, slow := s.slowAt[namespace]
	own := s.overdueIn[namespace]
	return (slow || own > 0) && own >= s.mostOverdue/4-s.overdue
}

func (s *seats) leave(t *Turn, now time.Duration, served bool) {
	if s.remove(t); t.overdue {
		s.slowAt[t.namespace] = now
	} else if served && now-t.since < overdueAfter {
		delete(s.slowAt, t.namespace)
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
		maps.DeleteFunc(s.slowAt, func(_ string, at time.Duration) bool { return now-at > slowFor })
		s.forgotAt = now
	}
	for t := s.oldest; t != nil && now-t.since >= overdueAfter && s.overdue < s.mostOverdue; t = s.oldest {
		s.remove(t)
		t.overdue, s.overdue = true, s.overdue+1
		s.overdueIn[t.namespace]++
	}
}
