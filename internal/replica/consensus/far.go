package consensus

import (
	"slices"
	"time"
)

// Every write and read waits for the leader's round trip to a quorum. A replica is far if that trip would take
// leastFar from it, and farFactor times as long as from another. So a network that is slow for all makes nobody far.
const leastFar, farFactor = 15 * time.Millisecond, 4

// SetTrips tells the Node the round trip to each peer, or 0 where that is not known.
func (n *Node) SetTrips(to func(id uint64) time.Duration) {
	var trips []time.Duration
	for _, id := range n.members.voters {
		if id != n.id && to(id) > 0 {
			trips = append(trips, to(id))
		}
	}
	slices.Sort(trips)
	if n.examiner.distance = 0; len(trips) >= max(n.members.quorum()-1, 1) {
		n.examiner.distance = trips[max(n.members.quorum()-2, 0)]
	}
}

func (x *examiner) distanceOf(id uint64) time.Duration {
	if id == x.id {
		return x.distance
	} else if x.isFit(id) {
		return x.peers[id].distance
	}
	return 0
}

func (x *examiner) isFar(id uint64) bool {
	distance := x.distanceOf(id)
	return distance >= leastFar && slices.ContainsFunc(x.members.voters, func(other uint64) bool {
		d := x.distanceOf(other)
		return d > 0 && farFactor*d < distance
	})
}

// near returns those of some replicas that are not far.
func (x *examiner) near(ids ...[]uint64) []uint64 {
	return slices.DeleteFunc(slices.Concat(ids...), x.isFar)
}
