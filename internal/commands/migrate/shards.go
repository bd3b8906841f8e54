package migrate

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// A shard is reached as a router reaches it.
type shard struct {
	*livecopy.Shard
	planned *topology.Shard
}

type shardSide struct {
	cluster *topology.Cluster
	all     []*shard
	of      map[*topology.Shard]*shard
}

func connectShards(cluster *topology.Cluster, store *trust.Store) *shardSide {
	s := &shardSide{cluster: cluster, of: map[*topology.Shard]*shard{}}
	for _, each := range cluster.Served() {
		s.of[each] = &shard{livecopy.Connect(cluster, each, store), each}
		s.all = append(s.all, s.of[each])
	}
	return s
}

func (s *shardSide) close() {
	for _, each := range s.all {
		each.Client.Close()
	}
}

// takeOver begins a run, after which no earlier one can write to a shard, fence it or open it.
func (s *shardSide) takeOver(ctx context.Context) (run uint64, err error) {
	return livecopy.TakeOver(ctx, s.stores()...)
}

func (s *shardSide) stores() (shards []*livecopy.Shard) {
	for _, each := range s.all {
		shards = append(shards, each.Shard)
	}
	return shards
}

// stepAll takes a step in every shard, whatever becomes of it in the others.
func (s *shardSide) stepAll(ctx context.Context, step shardapi.Step) error {
	return all(s.all, func(each *shard) error { return each.Step(ctx, step) })
}

func (s *shardSide) highestRevision(ctx context.Context) (highest int64, err error) {
	for _, each := range s.all {
		revision, err := each.Revision(ctx)
		if err != nil {
			return 0, err
		}
		highest = max(highest, revision)
	}
	return highest, nil
}

func (s *shardSide) home() *shard { return s.of[s.cluster.Default()] }

func (s *shardSide) owner(key []byte) part { return s.of[s.cluster.Owner(key)] }

func (s *shardSide) bounds() (bounds [][]byte) {
	for _, piece := range s.cluster.Split(allKeys.Start, livecopy.RangeEnd(allKeys)) {
		bounds = append(bounds, piece.Start)
	}
	return bounds
}

// ask makes one of etcd's reads.
func (s *shard) ask(ctx context.Context, op shardapi.Op, request, response proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	reply, err := s.Read(ctx, shardclient.Read{Op: op, Body: body})
	if err != nil {
		return err
	}
	return proto.Unmarshal(reply.Body, response)
}

func (s *shard) ownLeases(ctx context.Context) (map[int64]shardapi.OwnLease, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpOwnLeases})
	if err != nil {
		return nil, err
	}
	return shardapi.ParseOwnLeases(reply.Body)
}

func (s *shard) count(ctx context.Context, keys shardapi.KeyRange) (int64, error) {
	page, _, err := s.Page(ctx, etcdwire.Op{Key: keys.Start, End: livecopy.RangeEnd(keys), CountOnly: true})
	return page.Count, err
}

// Write stops a load that has outgrown the shard's budget.
func (s *shard) Write(ctx context.Context, batch []keyValue) error {
	if view := s.Client.View(); view.Bytes > view.BudgetBytes {
		return fmt.Errorf("%v: the keys do not fit its budget of %d bytes", s, view.BudgetBytes)
	}
	return s.Shard.Write(ctx, batch)
}
