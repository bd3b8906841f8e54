package router

import (
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/readroom"
)

// mostTurnShares leaves each of many stripes enough turns for a busy key.
const mostTurnShares = 8

// getTurns has a pool of turns for each stripe of a shard, so that the gets of one that hangs cannot take them all.
// The last pool is for reads with no key, and is the only one of a shard without stripes.
type getTurns []*readroom.Pool

func newGetTurns(turns, stripes int) (pools getTurns) {
	for range stripes {
		pools = append(pools, readroom.NewPool(turns/min(stripes, mostTurnShares)))
	}
	return append(pools, readroom.NewPool(turns))
}

func (pools getTurns) of(key []byte) *readroom.Pool {
	stripes := len(pools) - 1
	if stripes == 0 || len(key) == 0 {
		return pools[stripes]
	}
	return pools[topology.StripeOf(key, stripes)]
}
