package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
	"keyspace/internal/stripes"
	"keyspace/internal/topology"
	"keyspace/internal/trust"
)

// A shard is reached as a router reaches it.
type shard struct {
	*topology.Shard
	client stripes.Shard
}

type shardSide struct {
	cluster *topology.Cluster
	all     []*shard
	of      map[*topology.Shard]*shard
}

func connectShards(cluster *topology.Cluster, store *trust.Store) *shardSide {
	s := &shardSide{cluster: cluster, of: map[*topology.Shard]*shard{}}
	for _, each := range cluster.Served() {
		s.of[each] = &shard{each, stripes.ForCommand(cluster, each, store)}
		s.all = append(s.all, s.of[each])
	}
	return s
}

func (s *shardSide) close() {
	for _, each := range s.all {
		each.client.Close()
	}
}

func (s *shardSide) home() *shard { return s.of[s.cluster.Default()] }

func (s *shardSide) parts() (parts []part) {
	for _, each := range s.all {
		parts = append(parts, each)
	}
	return parts
}

func (s *shardSide) owner(key []byte) part { return s.of[s.cluster.Owner(key)] }

func (s *shardSide) bounds() (bounds [][]byte) {
	for _, piece := range s.cluster.Split(allKeys.Start, rangeEnd(allKeys)) {
		bounds = append(bounds, piece.Start)
	}
	return bounds
}

func (s *shardSide) holders(keys shardapi.KeyRange) (parts []part) {
	for _, each := range s.cluster.Split(keys.Start, rangeEnd(keys))[0].Shards {
		parts = append(parts, s.of[each])
	}
	return parts
}

func (s *shard) String() string { return "shard " + s.Name }

var shardErrors = map[shardapi.Code]error{
	shardapi.Compacted: errOvertaken,
	shardapi.NotEmpty:  errors.New("it is not empty"),
	shardapi.Fenced:    errors.New("it is fenced, or no longer loading"),
	shardapi.Unknown:   errors.New("a write was not answered in time"),
	shardapi.NoLeader:  errors.New("no leader answers: see keyspace status; with TLS, this command needs a machine's certificate"),
}

func (s *shard) check(ctx context.Context, op shardapi.Op, reply shardapi.Reply) (shardapi.Reply, error) {
	switch {
	case reply.Code == shardapi.OK:
		return reply, nil
	case ctx.Err() != nil:
		return reply, context.Cause(ctx)
	case shardErrors[reply.Code] != nil:
		return reply, fmt.Errorf("%v: %w", s, shardErrors[reply.Code])
	}
	return reply, fmt.Errorf("%v: operation %d failed with code %d", s, op, reply.Code)
}

func (s *shard) do(ctx context.Context, op shardapi.Op, body []byte) (shardapi.Reply, error) {
	for {
		reply := s.client.Do(ctx, op, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
		if reply.Code != shardapi.Refused || ctx.Err() != nil {
			return s.check(ctx, op, reply)
		}
		time.Sleep(min(reply.RetryAfter, time.Second))
	}
}

func (s *shard) read(ctx context.Context, q shardclient.Read) (shardapi.Reply, error) {
	q.Linearizable = q.MinRevision == 0
	return s.check(ctx, q.Op, s.client.Read(ctx, q))
}

// ask makes one of etcd's reads.
func (s *shard) ask(ctx context.Context, op shardapi.Op, request, response proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	reply, err := s.read(ctx, shardclient.Read{Op: op, Body: body})
	if err != nil {
		return err
	}
	return proto.Unmarshal(reply.Body, response)
}

func (s *shard) gate(ctx context.Context) (shardapi.Gate, error) {
	reply, err := s.read(ctx, shardclient.Read{Op: shardapi.OpGate})
	if err != nil {
		return shardapi.Gate{}, err
	}
	return shardapi.ParseGate(reply.Body)
}

func (s *shard) revision(ctx context.Context) (int64, error) {
	reply, err := s.read(ctx, shardclient.Read{Op: shardapi.OpRevision})
	return reply.Revision, err
}

func (s *shard) page(ctx context.Context, request *pb.RangeRequest) (shardapi.Page, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return shardapi.Page{}, err
	}
	reply, err := s.read(ctx, shardclient.Read{Op: shardapi.OpMoveRange, Body: body, MinRevision: request.Revision, Bulk: true})
	if err != nil {
		return shardapi.Page{}, err
	}
	return shardapi.ParsePage(reply.Body)
}

func (s *shard) count(ctx context.Context, keys shardapi.KeyRange) (int64, error) {
	page, err := s.page(ctx, &pb.RangeRequest{Key: keys.Start, RangeEnd: rangeEnd(keys), CountOnly: true})
	return page.Count, err
}

func (s *shard) pages(ctx context.Context, keys shardapi.KeyRange, revision int64, use func(shardapi.KeyRange, []keyValue) error) error {
	for {
		page, err := s.page(ctx, &pb.RangeRequest{Key: keys.Start, RangeEnd: rangeEnd(keys), Revision: revision})
		if err != nil {
			return err
		}
		kvs, err := etcdwire.ParseKeyValues(page.KVs)
		if err != nil {
			return err
		}
		if len(page.Next) == 0 {
			return use(keys, kvs)
		}
		if err := use(shardapi.KeyRange{Start: keys.Start, End: page.Next}, kvs); err != nil {
			return err
		}
		keys.Start = page.Next
	}
}

func (s *shard) follow(ctx context.Context, after int64, deliver func([]keyValue, int64) error) error {
	for {
		request := shardapi.ChangesRequest{From: after + 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: 4 << 20, Wait: time.Second}
		reply, err := s.read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: after})
		if err != nil {
			return err
		}
		changes, through, err := etcdwire.ParseChanges(reply.Body)
		if after = max(after, through); err == nil {
			err = deliver(changes, after)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
	}
}

func (s *shard) write(ctx context.Context, batch []keyValue) error {
	if view := s.client.View(); view.Bytes > view.BudgetBytes {
		return fmt.Errorf("%v: the keys do not fit its budget of %d bytes", s, view.BudgetBytes)
	}
	var load shardapi.Load
	for i := range batch {
		load.KVs = batch[i].Append(load.KVs, 2)
	}
	_, err := s.do(ctx, shardapi.OpLoad, load.Append(nil))
	return err
}
