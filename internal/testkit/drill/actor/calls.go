package actor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// A Store is one connection of gRPC's stock client. A stream that is not read takes 64 KiB and no more.
type Store struct {
	*grpc.ClientConn
	pb.KVClient
	pb.LeaseClient
}

// Calls makes requests of any kind on connections of its own, and counts how they end. It checks no answer.
type Calls struct {
	Flow     string
	Resource plan.Resource
	// Setup, if there is one, comes before the run.
	Setup func(context.Context, Store) error
	// Call makes request n, counting from 0.
	Call func(ctx context.Context, s Store, n int) error
	// Schedule says when. If its Rate is nil, each of Callers makes one request after another instead.
	Schedule Schedule
	Callers  int
	// Held leaves each request open to the end of the flood.
	Held bool

	env    *Env
	stores []Store
}

// Prepare implements Actor.
func (a *Calls) Prepare(ctx context.Context, env *Env) error {
	const window, largestReply = 64 << 10, 1 << 30
	config, err := env.Plan.TLS.Config()
	if err != nil {
		return err
	}
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(security), grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(largestReply))}
	if a.env = env; a.Held {
		options = append(options, grpc.WithInitialWindowSize(window))
	}
	endpoints := env.Plan.Endpoints[a.Resource]
	for i := range max(env.Plan.Connections, len(endpoints)) {
		conn, err := grpc.NewClient("passthrough:///"+endpoints[i%len(endpoints)], options...)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		a.stores = append(a.stores, Store{conn, pb.NewKVClient(conn), pb.NewLeaseClient(conn)})
	}
	if a.Setup == nil {
		return nil
	}
	return a.Setup(ctx, a.stores[0])
}

// Run implements Actor.
func (a *Calls) Run(ctx context.Context) {
	flow := a.env.Recorder.Flow(a.Flow)
	var made atomic.Int64
	call := func(due time.Time) {
		deadline := time.Now().Add(plan.WriteTimeout)
		if a.Held {
			deadline = a.env.Start.Add(a.env.Plan.FloodEnd())
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		n := int(made.Add(1) - 1)
		st := status.Convert(a.Call(ctx, a.stores[n%len(a.stores)], n))
		if flow.Finish(due, client.OutcomeOf(st), st.Message()); a.Held {
			<-ctx.Done()
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	if a.Schedule.Rate != nil {
		a.env.Pace(ctx, a.Schedule, flow, func(due time.Time) { calls.Go(func() { call(due) }) })
		return
	}
	a.env.SleepUntil(ctx, a.Schedule.From)
	for range a.Callers {
		calls.Go(func() {
			for time.Since(a.env.Start) < a.Schedule.To && ctx.Err() == nil {
				flow.Offer(1, 0)
				call(time.Now())
			}
		})
	}
}

// Settle implements Actor.
func (a *Calls) Settle(context.Context) {}
