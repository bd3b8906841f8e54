// Package balance decides how many callers a gateway sends to the others.
//
// A kubelet keeps its connection for as long as it works, so a gateway that has restarted would stay empty, and a small one could fill up.
// Each gateway tells the others its Load, by a Roster. All work out the same shares from those, and one that has more than its share
// sends the excess away. The load balancer then chooses where those callers go, and a Mover finds out whether they just come back.
// Shares are equal, but for a gateway that a Relief has found overworked.
package balance

import (
	"cmp"
	"slices"
)

// A Load is one gateway's.
type Load struct {
	// Connections counts those that could be moved, and Fits how many like them the gateway can hold with some slack.
	Connections int `json:"connections"`
	Fits        int `json:"fits"`
	// Busy says that callers which have come to it are still waiting to watch again.
	Busy bool `json:"busy"`
	// Relief counts the steps by which its share is lowered. AtEase says that its link and cores could take more.
	Relief int  `json:"relief"`
	AtEase bool `json:"atEase"`
}

// shares divides connections by weight, but for gateways in which that share does not fit. If they fit in no way, all become equally full.
func shares(loads []Load, connections float64) []float64 {
	order, shares, fit, weights := make([]int, len(loads)), make([]float64, len(loads)), 0.0, 0.0
	for i, load := range loads {
		order[i] = i
		fit, weights = fit+float64(load.Fits), weights+load.Weight()
	}
	stretch := max(1, connections/max(fit, 1))
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(float64(loads[a].Fits)/loads[a].Weight(), float64(loads[b].Fits)/loads[b].Weight())
	})
	for _, i := range order {
		shares[i] = min(float64(loads[i].Fits)*stretch, connections*loads[i].Weight()/weights)
		connections, weights = connections-shares[i], weights-loads[i].Weight()
	}
	return shares
}

// dueShares returns the gateway's own load and share first.
func dueShares(own Load, others []Load, underWay int) (loads []Load, due []float64) {
	loads, total := append([]Load{own}, others...), float64(underWay)
	for _, load := range loads {
		total += float64(load.Connections)
	}
	return loads, shares(loads, total)
}

func isNear(off, due float64) bool {
	const tolerance, slack = 0.06, 2
	return max(off, -off) <= due*tolerance+slack
}

// offShare returns how many connections a gateway has beyond its share, or 0 if it is near that.
func offShare(own Load, others []Load) float64 {
	_, due := dueShares(own, others, 0)
	if off := float64(own.Connections) - due[0]; !isNear(off, due[0]) {
		return off
	}
	return 0
}

// roundsToFill paces moves: an empty gateway gets its share in no fewer rounds.
const roundsToFill = 8

// excess returns how many connections a gateway should send away in this round, given those of its own that are on their way to another.
// even says that no gateway is far enough from its share for that.
func excess(own Load, others []Load, underWay int) (connections int, even bool) {
	loads, due := dueShares(own, others, underWay)
	var over, wanted float64
	even = true
	for i, load := range loads {
		off := float64(load.Connections) - due[i]
		even = even && isNear(off, due[i])
		over += max(off, 0)
		if off < 0 && !load.Busy {
			wanted += min(-off, max(1, due[i]/roundsToFill))
		}
	}
	ownOver := float64(own.Connections) - due[0]
	if even || ownOver < 1 {
		return 0, even
	}
	return int(min(ownOver, wanted*ownOver/over+0.99)), false // which rounds its part of what is wanted up
}

// HaveRoom reports whether the other gateways could take all that does not fit in this one.
func HaveRoom(own Load, others []Load) bool {
	free := 0
	for _, other := range others {
		free += other.Fits - other.Connections
	}
	return free > 0 && free >= own.Connections-own.Fits
}
