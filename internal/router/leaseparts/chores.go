package leaseparts

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// delays say what waits while a chore fails.
var delays = map[shardapi.LeaseChore]string{
	shardapi.TimeParts:     "some keys cannot expire until the shards that granted their leases answer",
	shardapi.SettleIntents: "a Revoke cannot be finished until the shard that decides it answers",
	shardapi.ForgetParts:   "some expired leases are kept until the shards with their keys answer",
	shardapi.ListParts:     "some leases from before a restore or recovery cannot be revoked until every shard answers",
}

// Tend does a shard's chores until ctx ends. due reports none unless this process leads it.
func Tend(ctx context.Context, cluster *topology.Cluster, shard string, store *trust.Store, log *slog.Logger, due func() shardapi.LeaseChores) {
	const lookEvery, retryAfter = 200 * time.Millisecond, time.Second
	var tending sync.WaitGroup
	for chore, delay := range delays { // apart, since each may wait for another shard
		tending.Go(func() {
			others := neighbours{cluster: cluster, trust: store, log: log, clients: map[string]*shardclient.Client{}}
			defer others.hangUp()
			var listedIn uint64
			var usedAt time.Time
			for pause.For(ctx, lookEvery) {
				chores := due()
				if chore == shardapi.ListParts && chores.Epoch <= listedIn || chore != shardapi.ListParts && !chores.Due[chore] {
					if time.Since(usedAt) > 10*time.Second {
						others.hangUp()
					}
					continue
				}
				c := cluster.Latest()
				var homes []string
				for _, s := range c.Homes(c.Shard(shard)) {
					homes = append(homes, s.Name)
				}
				h := Home{Name: shard, Shards: others.reach, Holders: func() []string { return cluster.Latest().Holders(shard) }}
				began := time.Now()
				if err := h.DoChore(ctx, chore, homes); err == nil {
					listedIn, usedAt = chores.Epoch, time.Now()
				} else {
					log.Warn(delay, "error", err)
					others.hangUp() // their replicas may have moved
					pause.For(ctx, retryAfter-time.Since(began))
				}
			}
		})
	}
	tending.Wait()
}

// neighbours are a leader's clients of the shards that a chore needs.
type neighbours struct {
	cluster *topology.Cluster
	trust   *trust.Store
	log     *slog.Logger

	mu      sync.Mutex
	clients map[string]*shardclient.Client
}

func (n *neighbours) reach(name string) Shard {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.cluster.Latest()
	if c.Shard(name) == nil {
		return nil
	}
	if n.clients[name] == nil {
		n.clients[name] = shardclient.New(shardclient.Options{Cluster: c, Shard: c.Shard(name), Trust: n.trust, Log: n.log.With("shard", name), Keyless: true})
	}
	return n.clients[name]
}

// hangUp must not run beside reach.
func (n *neighbours) hangUp() {
	for _, client := range n.clients {
		client.Close()
	}
	clear(n.clients)
}

// DoChore does a chore for every lease and part in h's own shard that needs it. homes are the shards whose parts that may hold.
func (h Home) DoChore(ctx context.Context, chore shardapi.LeaseChore, homes []string) error {
	const parallel = 256
	var doing errgroup.Group
	doing.SetLimit(parallel)
	for from := int64(math.MinInt64); ; from++ {
		reply, err := h.Shards.read(ctx, h.Name, shardapi.OpLeaseChores, codec.AppendInt([]byte{byte(chore)}, from))
		for r := codec.NewReader(reply.Body); err == nil && r.Len() > 0; {
			facts, malformed := shardapi.ParseLeaseFacts(r.Bytes())
			if from, err = facts.ID, cmp.Or(r.Err(), malformed); err == nil {
				doing.Go(func() error { return h.doChore(ctx, chore, facts, homes) })
			}
		}
		if err != nil || len(reply.Body) == 0 || from == math.MaxInt64 {
			return cmp.Or(doing.Wait(), err)
		}
	}
}

func (h Home) doChore(ctx context.Context, chore shardapi.LeaseChore, facts shardapi.LeaseFacts, homes []string) error {
	switch chore {
	case shardapi.TimeParts:
		return h.Shards.timePart(ctx, shardapi.LeasePart{ID: facts.ID, Number: facts.Number, Shard: h.Name}, homes)
	case shardapi.SettleIntents:
		return h.settleIntent(ctx, h.Name, facts)
	case shardapi.ForgetParts:
		return h.forgetEndedParts(ctx, facts)
	default:
		_, err := h.Listed(ctx, facts.ID)
		return err
	}
}
