package router

import (
	"context"
	"errors"
	"net"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/trust"
)

// etcd's Lock and Election services run clientv3's recipes for clients that have none. Here the recipes
// call the port itself with the client's certificate, so each step is routed and admitted like any other call.
// The services' message types come only with etcd's server, so their fields are named by number.

// A recipe serves one call. It may reply several times.
type recipe func(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error

// A replier sends a response with these messages as its first fields, followed by rest.
type replier func(rest []byte, fields ...proto.Message) error

var errNoLeaderKey = errors.New(`"leader" field must be provided`)

// serveLocks registers the two services, whose calls end with ctx.
func serveLocks(ctx context.Context, server *rpc.Server) {
	clients := &ownClients{ctx: ctx, server: server, byIdentity: map[string]*clientv3.Client{}}
	for method, run := range map[string]recipe{
		"/v3lockpb.Lock/Lock":             lock,
		"/v3lockpb.Lock/Unlock":           unlock,
		"/v3electionpb.Election/Campaign": campaign,
		"/v3electionpb.Election/Proclaim": proclaim,
		"/v3electionpb.Election/Leader":   leader,
		"/v3electionpb.Election/Observe":  observe,
		"/v3electionpb.Election/Resign":   resign,
	} {
		server.Stream(method, until(ctx, func(stream *rpc.Stream) error { return run.serve(stream, clients) }))
	}
}

func (run recipe) serve(stream *rpc.Stream, clients *ownClients) error {
	body, err := stream.Recv()
	if err != nil {
		return err
	}
	request, err := etcdwire.ParseMessage(body)
	if err != nil {
		return err
	}
	client, err := clients.of(stream.Peer())
	if err != nil {
		return err
	}
	return run(stream.Context(), client, request, func(rest []byte, fields ...proto.Message) error {
		var response []byte
		for i, field := range fields {
			encoded, err := proto.Marshal(field)
			if err != nil {
				return err
			}
			response = etcdwire.AppendBytes(response, byte(i+1), encoded)
		}
		return stream.Send(response, rest)
	})
}

// ownClients are a server's clients of itself: one for each certificate name that has needed one.
type ownClients struct {
	ctx    context.Context
	server *rpc.Server

	mu         sync.Mutex
	byIdentity map[string]*clientv3.Client
}

func (o *ownClients) of(peer *rpc.Peer) (*clientv3.Client, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	identity, as := trust.Identity(peer.TLS), *peer
	if client := o.byIdentity[identity]; client != nil {
		return client, nil
	}
	dial := func(context.Context, string) (net.Conn, error) { return o.server.Pipe(&as), nil }
	client, err := clientv3.New(clientv3.Config{
		Context: o.ctx, Endpoints: []string{"pipe"}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial), grpc.WithNoProxy()},
		MaxCallSendMsgSize: etcdwire.MaxRequestBytes + messageSlackBytes, Logger: zap.NewNop(),
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(o.ctx, func() { _ = client.Close() })
	o.byIdentity[identity] = client
	return client, nil
}

// noLease stands in where a recipe wants a session and uses no lease. With 0 it would grant one.
const noLease = -1

// sessionOn wraps a lease that the caller keeps alive itself.
func sessionOn(ctx context.Context, client *clientv3.Client, lease int64) (*concurrency.Session, error) {
	session, err := concurrency.NewSession(client, concurrency.WithContext(ctx), concurrency.WithLease(clientv3.LeaseID(lease)))
	if err == nil {
		session.Orphan()
	}
	return session, err
}

// lock takes a name and a lease, and gives the key that holds the lock.
func lock(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	session, err := sessionOn(ctx, client, request.Ints[2])
	if err != nil {
		return err
	}
	mutex := concurrency.NewMutex(session, string(request.Bytes[1]))
	if err := mutex.Lock(ctx); err != nil {
		return err
	}
	return reply(etcdwire.AppendBytes(nil, 2, []byte(mutex.Key())), mutex.Header())
}

// unlock takes that key.
func unlock(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	deleted, err := client.Delete(ctx, string(request.Bytes[1]))
	if err != nil {
		return err
	}
	return reply(nil, deleted.Header)
}

// campaign takes a name, a lease and a value. It gives a LeaderKey: the name, a key, its revision and the lease.
func campaign(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	name := request.Bytes[1]
	session, err := sessionOn(ctx, client, request.Ints[2])
	if err != nil {
		return err
	}
	election := concurrency.NewElection(session, string(name))
	if err := election.Campaign(ctx, string(request.Bytes[3])); err != nil {
		return err
	}
	won := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, name), 2, []byte(election.Key()))
	won = etcdwire.AppendInt(etcdwire.AppendInt(won, 3, election.Rev()), 4, int64(session.Lease()))
	return reply(etcdwire.AppendBytes(nil, 2, won), election.Header())
}

// asLeader acts in the election that the request's LeaderKey has won, and replies with a header.
func asLeader(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier, act func(*concurrency.Election) error) error {
	if request.Bytes[1] == nil {
		return errNoLeaderKey
	}
	won, err := etcdwire.ParseMessage(request.Bytes[1])
	if err != nil {
		return err
	}
	session, err := sessionOn(ctx, client, won.Ints[4])
	if err != nil {
		return err
	}
	election := concurrency.ResumeElection(session, string(won.Bytes[1]), string(won.Bytes[2]), won.Ints[3])
	if err := act(election); err != nil {
		return err
	}
	return reply(nil, election.Header())
}

// proclaim takes a LeaderKey and a new value.
func proclaim(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	return asLeader(ctx, client, request, reply, func(e *concurrency.Election) error { return e.Proclaim(ctx, string(request.Bytes[2])) })
}

// resign takes a LeaderKey.
func resign(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	return asLeader(ctx, client, request, reply, func(e *concurrency.Election) error { return e.Resign(ctx) })
}

// leader takes a name, and gives the leader's key and value.
func leader(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	session, err := sessionOn(ctx, client, noLease)
	if err != nil {
		return err
	}
	found, err := concurrency.NewElection(session, string(request.Bytes[1])).Leader(ctx)
	if err != nil {
		return err
	}
	return reply(nil, found.Header, found.Kvs[0])
}

// observe is leader, again at every change.
func observe(ctx context.Context, client *clientv3.Client, request etcdwire.Message, reply replier) error {
	session, err := sessionOn(ctx, client, noLease)
	if err != nil {
		return err
	}
	for found := range concurrency.NewElection(session, string(request.Bytes[1])).Observe(ctx) {
		if err := reply(nil, found.Header, found.Kvs[0]); err != nil {
			return err
		}
	}
	return ctx.Err()
}
