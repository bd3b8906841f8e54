package leaseparts

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// An untimed part knows neither its home nor its time. An earlier release made it, or a recovered ordering group
// has it from its stripes. Nobody may ever name its lease again, so its shard's leader goes looking for the home.

// Tend times a shard's untimed parts whenever due reports that this process leads it and it has some, until ctx ends.
func Tend(ctx context.Context, cluster *topology.Cluster, holder string, store *trust.Store, log *slog.Logger, due func() bool) {
	const lookEvery, retryAfter = 200 * time.Millisecond, time.Second
	for pause.For(ctx, lookEvery) {
		if !due() {
			continue
		}
		c, clients := cluster.Latest(), map[string]*shardclient.Client{}
		var names []string
		for _, s := range append(c.Homes(c.Shard(holder)), c.Shard(holder)) {
			names = append(names, s.Name)
			clients[s.Name] = shardclient.New(shardclient.Options{Cluster: c, Shard: s, Trust: store, Log: log.With("shard", s.Name), Keyless: true})
		}
		err := Shards(func(name string) Shard { return clients[name] }).TimeParts(ctx, holder, names[:len(names)-1])
		for _, client := range clients {
			client.Close()
		}
		if err != nil {
			log.Warn("some keys cannot expire until the shards that granted their leases answer", "error", err)
			pause.For(ctx, retryAfter)
		}
	}
}

// TimeParts gives each of a shard's untimed parts its home and its lease's time, or ends it if none of the homes has the lease.
func (shards Shards) TimeParts(ctx context.Context, holder string, homes []string) error {
	const parallel = 256
	var timing errgroup.Group
	timing.SetLimit(parallel)
	for from := int64(math.MinInt64); ; from++ {
		reply, err := shards.read(ctx, holder, shardapi.OpUntimedParts, codec.AppendInt(nil, from))
		page, malformed := shardapi.ParseLeaseParts(reply.Body)
		for _, part := range page {
			part.Shard, from = holder, part.ID
			timing.Go(func() error { return shards.timePart(ctx, part, homes) })
		}
		if len(page) == 0 || from == math.MaxInt64 {
			return errors.Join(err, malformed, timing.Wait())
		}
	}
}

// The signs that a home has an untimed part's lease, weakest first. Several homes may have leases with one ID.
const (
	noSign = iota
	mayHaveLostItsRecord
	listsItsShard
	hasItsGrant
	listsIt
)

func signOf(lease shardapi.LeaseFacts, part shardapi.LeasePart) int {
	switch record, listed := lease.PartIn(part.Shard); {
	case listed && record == part:
		return listsIt
	case lease.Kind != shardapi.WholeLease:
	case shardapi.NumberedAfter(lease.Grant, part.Number):
		return hasItsGrant
	case listed:
		return listsItsShard
	case lease.Unlisted:
		return mayHaveLostItsRecord
	}
	return noSign
}

func (shards Shards) timePart(ctx context.Context, part shardapi.LeasePart, homes []string) error {
	var best Home
	var lease shardapi.LeaseFacts
	var unheard error
	sign := noSign
	for i := 0; i < len(homes) && sign < listsIt; i++ {
		h := Home{Name: homes[i], Shards: shards}
		facts, err := h.Facts(ctx, part.ID)
		if unheard = errors.Join(unheard, err); signOf(facts, part) > sign {
			best, lease, sign = h, facts, signOf(facts, part)
		}
	}
	switch {
	case unheard != nil && sign < listsIt:
		return unheard
	case lease.Kind == shardapi.WholeLease:
		_, err := best.add(ctx, lease, part)
		return err
	case sign == listsIt:
		lease.Parts = []shardapi.LeasePart{part}
		return best.endParts(ctx, lease)
	}
	return shards.end(ctx, part)
}
