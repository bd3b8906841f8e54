package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/ordering"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"example.com/keyspace.git/conformance/harness"
)

// A heldLine carries one connection to a router, and can hold back what the client sends.
type heldLine struct {
	mu      sync.Mutex
	router  net.Conn
	holding bool
	held    bytes.Buffer
	lag     atomic.Int64 // of what it does not hold
}

func dialHeld(t *testing.T, cluster *harness.Cluster, endpoint string) (*clientv3.Client, *heldLine) {
	address, l := listenHeld(t, endpoint)
	return cluster.Dial(nil, address), l
}

// listenHeld returns the address at which one client can reach endpoint over a heldLine.
func listenHeld(t *testing.T, endpoint string) (address string, l *heldLine) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	l = new(heldLine)
	l.router, err = net.Dial("tcp", endpoint)
	must(t, err)
	go func() {
		defer l.router.Close()
		if client, err := listener.Accept(); err == nil {
			go func() { _, _ = io.Copy(client, l.router) }()
			_, _ = io.Copy(l, client)
		}
	}()
	return listener.Addr().String(), l
}

func (l *heldLine) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(l.lag.Load()))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holding {
		return l.held.Write(b)
	}
	return l.router.Write(b)
}

// hold begins or goes on to hold, and returns how many bytes it has.
func (l *heldLine) hold() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holding = true
	return l.held.Len()
}

// pass lets the first n bytes go, and the rest a while later.
func (l *heldLine) pass(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = l.router.Write(l.held.Next(n))
	time.Sleep(200 * time.Millisecond)
	_, _ = l.held.WriteTo(l.router)
	l.holding = false
}

// giveUp makes a call that stays on the line, cancels it, and returns the size of what came before the cancel.
func (l *heldLine) giveUp(t *testing.T, call func(context.Context)) (request int) {
	l.hold()
	ctx, cancel := context.WithCancel(t.Context())
	var calling sync.WaitGroup
	calling.Go(func() { call(ctx) })
	time.Sleep(50 * time.Millisecond)
	request = l.hold()
	cancel()
	calling.Wait()
	return request
}

// A writingCall readies one kind of call that writes, and a linearizable read that shows whether it has been applied.
type writingCall func(t *testing.T, c, elsewhere *clientv3.Client) (call func(context.Context), applied func() bool)

var writingCalls = map[string]writingCall{
	"put": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		key := fmt.Sprint(defaultKey, t.Name())
		return func(ctx context.Context) { _, _ = c.Put(ctx, key, "") }, func() bool { return get(t, elsewhere, key).Count > 0 }
	},
	"range delete": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		prefix := fmt.Sprint(defaultKey, t.Name(), "/")
		put(t, c, prefix+"key", "")
		return func(ctx context.Context) { _, _ = c.Delete(ctx, prefix, clientv3.WithPrefix()) }, func() bool { return get(t, elsewhere, prefix+"key").Count == 0 }
	},
	"revoke": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		key, id := fmt.Sprint(defaultKey, t.Name()), grant(t, c, 600)
		put(t, c, key, "", clientv3.WithLease(id))
		return func(ctx context.Context) { _, _ = c.Revoke(ctx, id) }, func() bool { return get(t, elsewhere, key).Count == 0 }
	},
	"compact": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		older, revision := put(t, c, defaultKey, ""), put(t, c, defaultKey, "")
		return func(ctx context.Context) { _, _ = c.Compact(ctx, revision) }, func() bool {
			_, err := elsewhere.Get(within(t), defaultKey, clientv3.WithRev(older))
			return err != nil
		}
	},
	"keep-alive": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		id := grant(t, c, 600)
		time.Sleep(3 * time.Second)
		return func(ctx context.Context) { _, _ = c.KeepAliveOnce(ctx, id) }, func() bool {
			left, err := elsewhere.TimeToLive(within(t), id)
			must(t, err)
			return left.TTL > 597
		}
	},
	"unlock": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		key, err := lock(within(t), c, t.Name(), grant(t, c, 600))
		must(t, err)
		return func(ctx context.Context) { _ = unlock(ctx, c, key) }, func() bool { return inLine(t, elsewhere, t.Name()) == 0 }
	},
	"lock": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		id := grant(t, c, 600)
		return func(ctx context.Context) { _, _ = lock(ctx, c, t.Name(), id) }, func() bool { return inLine(t, elsewhere, t.Name()) > 0 }
	},
	"proclaim": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		won, err := campaign(within(t), c, t.Name(), grant(t, c, 600))
		must(t, err)
		return func(ctx context.Context) {
				_, _ = elections(c).Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won})
			},
			func() bool { return get(t, elsewhere, string(won.Key)).Kvs[0].Version > 1 }
	},
	"alarm": func(t *testing.T, c, elsewhere *clientv3.Client) (func(context.Context), func() bool) {
		t.Cleanup(func() { _, _ = elsewhere.AlarmDisarm(context.Background(), &clientv3.AlarmMember{}) })
		raise := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1}
		return func(ctx context.Context) { _, _ = pb.NewMaintenanceClient(c.ActiveConnection()).Alarm(ctx, raise) }, func() bool {
			list, err := elsewhere.AlarmList(within(t))
			must(t, err)
			return len(list.Alarms) > 0
		}
	},
}

// settleEachCall gives up each kind of call on its way, reads that much later, and then lets the request arrive well ahead of its cancel.
func settleEachCall(t *testing.T, config string, readAfter time.Duration) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: config})
	endpoints := cluster.Endpoints("")
	elsewhere := cluster.Dial(nil, endpoints[1])
	for name, ready := range writingCalls {
		t.Run(name, func(t *testing.T) {
			client, line := dialHeld(t, cluster, endpoints[0])
			call, applied := ready(t, client, elsewhere)
			put(t, client, defaultKey, "") // so that the router has just heard from the client
			request := line.giveUp(t, call)
			time.Sleep(readAfter)
			if applied() {
				t.Fatal("it was applied before it arrived")
			}
			if line.pass(request); applied() {
				t.Error("it was applied after a read had missed it")
			}
			if call(within(t)); !applied() {
				t.Error("the same call is not applied when its client waits")
			}
		})
	}
}

func TestNoCallThatWasGivenUpLongAgoIsApplied(t *testing.T) {
	settleEachCall(t, "shards: [pods, default]", time.Second)
}

func TestAReadSettlesACallThatWasJustGivenUp(t *testing.T) {
	settleEachCall(t, "shards: [pods, default]", 0)
}

func TestAReadOfStripesSettlesACallThatWasJustGivenUp(t *testing.T) {
	settleEachCall(t, "shards: [{name: pods, replicas: 1}, {name: default, stripes: 2, replicas: 1}]", 0)
}

func TestWhatATxnReadsSettlesAPutThatWasJustGivenUp(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoints := cluster.Endpoints("")
	elsewhere := cluster.Dial(nil, endpoints[1])
	const other, large = defaultKey + "/other", defaultKey + "/large"
	put(t, elsewhere, large, string(make([]byte, 200_000)))
	exists := func(key string) clientv3.Cmp { return clientv3.Compare(clientv3.Version(key), ">", 0) }
	write := clientv3.OpPut(other, "")
	for name, reading := range map[string]func(txn clientv3.Txn, key string) clientv3.Txn{
		"a swap that fails": func(txn clientv3.Txn, key string) clientv3.Txn {
			return txn.If(exists(key)).Then(write).Else(clientv3.OpGet(key))
		},
		"one with no get": func(txn clientv3.Txn, key string) clientv3.Txn { return txn.If(exists(key)).Then(write) },
		"one with a large reply": func(txn clientv3.Txn, key string) clientv3.Txn {
			return txn.If(exists(key)).Then(write).Else(clientv3.OpGet(large))
		},
		"a get beside a put": func(txn clientv3.Txn, key string) clientv3.Txn { return txn.Then(write, clientv3.OpGet(key)) },
		"a get beside a put that follows a failure": func(txn clientv3.Txn, key string) clientv3.Txn {
			return txn.If(exists(key)).Then(write).Else(write, clientv3.OpGet(key))
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, line := dialHeld(t, cluster, endpoints[0])
			key := defaultKey + t.Name()
			put(t, client, defaultKey, "") // so that the router has just heard from the client
			request := line.giveUp(t, func(ctx context.Context) { _, _ = client.Put(ctx, key, "") })
			_, err := reading(elsewhere.Txn(within(t)), key).Commit()
			must(t, err)
			if line.pass(request); get(t, elsewhere, key).Count > 0 {
				t.Error("it was applied after the Txn had missed it")
			}
		})
	}
}

// missedAtItsRevision gives up a put, takes a revision with another call, and lets the put arrive. It fails if the put follows a read at that revision which missed it.
func missedAtItsRevision(t *testing.T, cluster *harness.Cluster, port, key string, call clientv3.Op) error {
	endpoints := cluster.Endpoints(port)
	elsewhere := cluster.Dial(nil, endpoints[1])
	client, line := dialHeld(t, cluster, endpoints[0])
	put(t, client, key+"-before", "") // so that the router has just heard from the client
	request := line.giveUp(t, func(ctx context.Context) { _, _ = client.Put(ctx, key, "") })
	reply, err := elsewhere.Do(within(t), call)
	must(t, err)
	line.pass(request)
	revision := cmp.Or((*pb.RangeResponse)(reply.Get()).GetHeader(), (*pb.TxnResponse)(reply.Txn()).GetHeader()).Revision
	then, err := elsewhere.Get(within(t), key, clientv3.WithRev(revision))
	if must(t, err); then.Count == 0 && get(t, elsewhere, key).Count > 0 {
		return errors.New("the put was applied after that revision")
	}
	return nil
}

func TestAHealthCheckSettlesAPutOfItsKey(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	for _, probe := range []string{"health", "/registry/health"} {
		if err := missedAtItsRevision(t, cluster, "", probe, clientv3.OpGet(probe)); err != nil {
			t.Errorf("%s: %v", probe, err)
		}
	}
}

// The wrapper refuses every answer whose revision is below the highest that it has seen.
func TestAHealthCheckKeepsAnOrderedClientsRevisionsInOrder(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, replicas: 1}, {name: default, replicas: 1}]"})
	for port, key := range map[string]string{"": defaultKey, "events": eventKey} {
		client := cluster.Client(port)
		ordered := ordering.NewKV(client.KV, func(op clientv3.Op, reply clientv3.OpResponse, highest int64) error {
			if string(op.KeyBytes()) == "/registry/health" && port == "events" && reply.Get().Header.Revision == 0 {
				return nil // the shard was slow, so ask again
			}
			return fmt.Errorf("an answer is below revision %d", highest)
		})
		for _, probe := range []string{"health", "/registry/health", "health"} {
			written, err := ordered.Txn(within(t)).Then(clientv3.OpPut(key, "")).Commit()
			must(t, err)
			got, err := ordered.Get(within(t), probe)
			if must(t, err); got.Header.Revision != written.Header.Revision {
				t.Errorf("%s on the port %q has revision %d, after a put at %d", probe, port, got.Header.Revision, written.Header.Revision)
			}
		}
	}
}

func TestTheRevisionOfAReadSettlesTheKeysThatItCovers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	for _, resource := range []string{"/registry/pods", "/registry/events"} {
		for name, read := range map[string]func(key string) clientv3.Op{
			"get": func(key string) clientv3.Op { return clientv3.OpGet(key) },
			"conflict": func(key string) clientv3.Op {
				return clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), ">", 0)}, []clientv3.Op{clientv3.OpPut(key, "")}, nil)
			},
			"bare-prefix": func(string) clientv3.Op { return clientv3.OpGet(resource) },
			"slash":       func(string) clientv3.Op { return clientv3.OpGet(resource + "/") },
			"list":        func(string) clientv3.Op { return clientv3.OpGet(resource+"/ns/", clientv3.WithPrefix()) },
		} {
			key := resource + "/ns/" + name
			if err := missedAtItsRevision(t, cluster, "", key, read(key)); err != nil {
				t.Errorf("%s: %v", key, err)
			}
		}
	}
}

// Each write needs an answer from its client that is newer than the latest read, and here many reads come in each round trip.
func TestReadsDoNotStarveAFarClientsWrites(t *testing.T) {
	writeBesideReads(t, 100*time.Millisecond, 5)
}

// Reads wait for this one only after they have overtaken its write.
func TestReadsDoNotStarveAVeryFarClientsWrites(t *testing.T) {
	writeBesideReads(t, 550*time.Millisecond, 2)
}

func TestListsDoNotStarveAFarClientsWrites(t *testing.T) {
	writeBeside(t, 100*time.Millisecond, 5, func(ctx context.Context, c *clientv3.Client) error {
		_, err := c.Get(ctx, defaultKey, clientv3.WithPrefix())
		return err
	})
}

func writeBesideReads(t *testing.T, lag time.Duration, writes int) {
	writeBeside(t, lag, writes, func(ctx context.Context, c *clientv3.Client) error {
		_, err := c.Get(ctx, defaultKey)
		return err
	})
}

func writeBeside(t *testing.T, lag time.Duration, writes int, read func(context.Context, *clientv3.Client) error) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoints := cluster.Endpoints("")
	far, line := dialHeld(t, cluster, endpoints[0])
	put(t, far, defaultKey, "")
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	line.lag.Store(int64(lag))
	for _, endpoint := range endpoints {
		reader := cluster.Dial(nil, endpoint)
		running.Go(func() {
			for ctx.Err() == nil {
				if err := read(ctx, reader); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
	}
	for range writes {
		put(t, far, defaultKey, "")
	}
}

func TestConflictsDoNotStarveAFarClientsWritesOfTheirKey(t *testing.T) {
	writeBeside(t, 100*time.Millisecond, 3, func(ctx context.Context, c *clientv3.Client) error { return conflict(ctx, c, defaultKey) })
}

func conflict(ctx context.Context, c *clientv3.Client, key string) error {
	_, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 1)).Then(clientv3.OpPut(key, "")).Else(clientv3.OpGet(key)).Commit()
	return err
}
