package gateway

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/gateway/balance"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// A gateway sends callers to others once it is more than comfortablyFull. Past nearlyFull it says so, and asks load balancers for no more.
	comfortablyFull, nearlyFull = 0.8, 0.9
	// With more of its arrivals' lists and watches waiting than this, no more callers are sent to a gateway.
	mostWaitingArrivals = 1000
)

// fullness is 1 when the gateway can take no more connections, or no more watches.
func (g *Gateway) fullness() float64 {
	return max(float64(g.front.Kept())/float64(g.front.MostConnections), g.handler.room.FullOfWatches())
}

// fits returns how many connections like its present ones would make the gateway comfortably full.
func (g *Gateway) fits() int {
	connections := g.front.Kept()
	if connections == 0 {
		return int(comfortablyFull * float64(g.front.MostConnections))
	}
	return int(comfortablyFull * min(float64(g.front.MostConnections), float64(connections)/g.fullness()))
}

// balanceLoad keeps the gateway near its share of all gateways' connections, and tells the operator when it is nearly full.
func (g *Gateway) balanceLoad(ctx context.Context) {
	b := g.newBalancer(ctx)
	for pause.For(ctx, balance.RoundTime) {
		round, cancel := context.WithTimeout(ctx, balance.RoundTime)
		leaving := g.handler.leaving.Load()
		if leaving {
			b.roster.Leave(round)
		} else {
			b.round(round)
		}
		cancel()
		if leaving {
			return
		}
		b.leaveIfIsolated(ctx)
		b.leaveIfStranded()
	}
}

// A balancer is what balanceLoad keeps between rounds.
type balancer struct {
	*Gateway
	roster     *balance.Roster
	mover      balance.Mover
	strain     *balance.StrainMeter
	relief     balance.Relief
	gateways   int // at the last exchange. Before any, as many as there are apiservers
	isolation  isolatedWatch
	stranding  balance.Stranding
	full, deaf bool // as last logged: it is nearly full, and it cannot hear the other gateways
}

func (g *Gateway) newBalancer(ctx context.Context) *balancer {
	return &balancer{
		Gateway: g, roster: balance.NewRoster(g.apiservers.Ask), gateways: len(g.apiservers.Servers()),
		strain: balance.StartStrainMeter(ctx, func() time.Duration { return g.handler.link.Stats().Busy }, g.front.Loops.Lag),
	}
}

func (b *balancer) round(ctx context.Context) {
	waiting := b.handler.arrivals.Stats().Waiting
	own := balance.Load{Connections: len(b.front.Movable()), Fits: b.fits(), Busy: waiting > mostWaitingArrivals}
	b.relief.Note(b.strain.Read(), waiting >= manyArrivals)
	own = b.relief.Describe(time.Now(), own)
	others, joined, err := b.roster.Exchange(ctx, own)
	if err != nil {
		others = nil
	} else {
		b.gateways = 1 + len(others)
	}
	b.handler.lists.Share(b.apiservers.CountReady(), b.gateways, b.roster.Rank())
	b.reportRoster(err)
	b.reportFullness(balance.HaveRoom(own, others))
	if joined {
		b.mover.Restart()
	}
	if len(others) > 0 {
		b.sendAway(own, others)
	}
	b.relieve(own, others)
}

// relieve follows sendAway, so that the load balancer has a round in which to hear of a step.
func (b *balancer) relieve(own balance.Load, others []balance.Load) {
	b.relief.Round(time.Now(), own, others)
	next := b.relief.Describe(time.Now(), own)
	b.handler.declines.Store(balance.Declines(next, others))
	b.handler.metrics.strain.Set(b.relief.Strain())
	b.handler.metrics.weight.Set(next.Weight())
	switch {
	case own.Relief == 0 && next.Relief > 0:
		b.options.Log.Warn("the gateway's link or cores stay full, so it sends nodes to gateways that have room")
	case own.Relief > 0 && next.Relief == 0:
		b.options.Log.Info("the gateway takes its whole share of the nodes again")
	}
}

func (b *balancer) sendAway(own balance.Load, others []balance.Load) {
	peers := b.front.Movable()
	callers := make([]balance.Caller, len(peers))
	for i, peer := range peers {
		callers[i] = balance.Caller{Account: peer.Account(), Since: peer.Since, Watching: peer.Watches.Load() > 0}
	}
	for _, i := range b.mover.Round(time.Now(), callers, own, others) {
		peers[i].SendAway()
		b.handler.metrics.sentAway.Inc()
	}
}

func (b *balancer) reportRoster(err error) {
	switch {
	case err != nil && !b.deaf:
		b.options.Log.Warn("the gateway cannot tell the others its load, so it sends them no callers. That needs an apiserver, and the roles in gateway-direct-rbac.yaml", "error", err)
	case err == nil && b.deaf:
		b.options.Log.Info("the gateway tells the others its load again")
	}
	b.deaf = err != nil
}

func (b *balancer) reportFullness(othersHaveRoom bool) {
	const relieved = (comfortablyFull + nearlyFull) / 2
	fullness := b.fullness()
	full := fullness >= nearlyFull || b.full && fullness > relieved
	b.handler.crowded.Store(full && othersHaveRoom)
	figures := []any{"full", fmt.Sprintf("%.0f%%", 100*fullness), "connections", b.front.Connections(), "watches", b.handler.watches.open.Load()}
	switch {
	case full && !b.full:
		b.options.Log.Error("the gateway is nearly full, and will refuse new watches or connections: add a gateway, or give it more memory or open files", figures...)
	case !full && b.full:
		b.options.Log.Info("the gateway has room again", figures...)
	}
	b.full = full
}
