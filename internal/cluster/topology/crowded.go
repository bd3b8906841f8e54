package topology

import "slices"

// Each commit costs a packet for each feed. With more routers than this, they would delay the leader's answers.
const mostLeaderFeeds = 8

// Crowded reports whether a shard has so many routers that its followers should feed them, even where the leader would be quicker.
func (c *Cluster) Crowded(s *Shard) bool {
	routers := 0
	for _, r := range c.Routers {
		if slices.ContainsFunc(r.Ports, func(p Port) bool { return p.Shard != nil && p.Shard.Name == s.Name }) {
			routers++
		}
	}
	return routers > mostLeaderFeeds
}
