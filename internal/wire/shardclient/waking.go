package shardclient

import "time"

// The followers of a dozing stripe take seconds to miss their leader, unless somebody calls them. A dozing leader that is
// called sends a beacon at once. So if none comes, the Client dials the followers and calls them, and they then miss it as soon as any would.
const wakesWithin = 100 * time.Millisecond

// callsDozingLeader reports whether a call would wake the group. A stripe's reports leave the ordering group as it is.
func (c *Client) callsDozingLeader(r *routes) bool {
	return r.leader != nil && r.news.Dozing && !c.options.Reports
}

// noteCallLocked comes with each write, and with each read for which callsDozingLeader holds.
func (c *Client) noteCallLocked(now time.Duration) {
	routes := c.routes.Load()
	if c.callsDozingLeader(routes) && routes.leader.contact.wokenAt == 0 {
		routes.leader.contact.wokenAt = now
	}
	c.tickSoonLocked()
}

// awaitsWaking reports whether the leader has been called in a doze, and has sent no beacon since.
func (r *routes) awaitsWaking() bool { return r.leader != nil && r.leader.contact.wokenAt != 0 }

// failsToWake reports whether a replica has had the time to send that beacon.
func (c *contact) failsToWake(now time.Duration) bool {
	return c.wokenAt != 0 && now-c.wokenAt > wakesWithin+c.attendance.trips[0]
}
