package balance

import "time"

// A node is marked 40 s after its last renewal, which can be 10 s before the first that fails.
// If no gateway can renew, all callers come back, so they are sent away again only after a longer time.
const strandedAfter, strandedAgainAfter = 10 * time.Second, 30 * time.Second

// A Stranding finds when a gateway has long been of no use to its nodes. A load balancer only stops giving it new ones, so it must send
// the present ones away. It cannot know whether another gateway is better off. It has no clock, and is not safe for concurrent use.
type Stranding struct {
	due time.Time // or zero
}

// Round reports whether to send all callers away now, given whether the gateway has served nodes since the last round.
func (s *Stranding) Round(now time.Time, served bool) (sendAway bool) {
	switch {
	case served:
		s.due = time.Time{}
	case s.due.IsZero():
		s.due = now.Add(strandedAfter)
	case !now.Before(s.due):
		s.due = now.Add(strandedAgainAfter)
		return true
	}
	return false
}
