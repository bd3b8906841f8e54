package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	drill "example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	peakName       = "peak"
	peakKeys       = 1 << 17
	peakValueBytes = 256
	peakConns      = 12 // divides among two routers or three members
)

// A loop keeps a fixed number of writes in flight. It uses the cheap client,
// since the stock one would be what is measured.
type loop struct {
	inFlight int
	kind     string
}

// The kinds of write.
const (
	swaps   = "swap"   // compare-and-swaps
	puts    = "put"    // plain ones
	creates = "create" // of new keys with a TTL lease, by compare-and-swap
)

func (l loop) String() string { return fmt.Sprint(l.kind, " ", l.inFlight) }

// loops spans the best setting of both stores.
var loops = []loop{{256, swaps}, {2048, swaps}, {8192, swaps}, {8192, puts}}

// A peak is what one loop achieved.
type peak struct {
	loop
	perSecond float64
	lateRate  float64 // per second, in the second half
	p99       time.Duration
	cpu       time.Duration // per stored write, in all the store's processes
	refused   int
}

// A swapKey is what the store must hold for a key. Only one swapper writes it.
type swapKey struct {
	name     []byte
	revision int64
	value    int
	lease    int64
}

func findPeaks(ctx context.Context, s *store, t target) ([]peak, error) {
	client, err := s.connect(t.endpoints)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	conns, err := s.dial(ctx, t.endpoints, peakConns)
	if err != nil {
		return nil, err
	}
	defer hangUp(conns)

	var peaks []peak
	for _, l := range loops {
		fmt.Fprintln(os.Stderr, t.name+":", peakName, l)
		f := newFixture(peakValueBytes)
		keys := swapKeys(f, peakKeys)
		p, err := swapFlatOut(s, f, conns, l, 3*s.duration, shareOut(keys, l.inFlight))
		if s.endpoints != "" && status.Code(err) == codes.Unavailable {
			// Across machines a full network can cost a store its leader. That spoils this loop alone.
			fmt.Fprintln(os.Stderr, t.name+": no figure:", err)
			continue
		}
		if err == nil {
			err = readBack(ctx, client, f, keys)
		}
		if err == nil {
			err = f.clear(ctx, s)
		}
		if err != nil {
			return nil, err
		}
		peaks = append(peaks, p)
	}
	return peaks, nil
}

// dial opens n connections of the cheap client, spread over the endpoints.
func (s *store) dial(ctx context.Context, endpoints []string, n int) (conns []*rpc.Conn, err error) {
	for i := range n {
		conn, err := rpc.Dial(ctx, endpoints[i%len(endpoints)], s.clientTLS())
		if err != nil {
			hangUp(conns)
			return nil, err
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

func hangUp(conns []*rpc.Conn) {
	for _, conn := range conns {
		conn.Close()
	}
}

func swapKeys(f *fixture, n int) []swapKey {
	keys := make([]swapKey, n)
	for i := range keys {
		keys[i].name = []byte(f.key(i))
	}
	return keys
}

// A picker returns the key that one swapper writes next.
type picker func() *swapKey

// shareOut gives each of n swappers keys of its own, of which it favours a few.
func shareOut(keys []swapKey, n int) []picker {
	pickers := make([]picker, n)
	for i := range pickers {
		own := keys[i*len(keys)/n : (i+1)*len(keys)/n]
		pick := skewed(len(own))
		pickers[i] = func() *swapKey { return &own[pick()] }
	}
	return pickers
}

func swapFlatOut(s *store, f *fixture, conns []*rpc.Conn, l loop, length time.Duration, pickers []picker) (peak, error) {
	inFlight := l.inFlight
	var stop atomic.Bool
	var running sync.WaitGroup
	swappers := make([]*swapper, inFlight)
	for i := range swappers {
		swappers[i] = &swapper{
			fixture: f, conn: conns[i%len(conns)], pick: pickers[i],
			blind: l.kind == puts, nextValue: i << 32, stop: &stop, stopped: running.Done,
		}
	}
	cpuBefore, err := s.cpu()
	if err != nil {
		return peak{}, err
	}
	start := time.Now()
	time.AfterFunc(length, func() { stop.Store(true) })
	running.Add(inFlight)
	for _, w := range swappers {
		w.halfway, w.done = start.Add(length/2), w.answered
		w.swap()
	}
	running.Wait()
	elapsed := time.Since(start)
	cpuAfter, err := s.cpu()

	p := peak{loop: l}
	var latencies []time.Duration
	for _, w := range swappers {
		if w.err != nil {
			return p, w.err
		}
		latencies, p.refused = append(latencies, w.latencies...), p.refused+w.refused
		p.lateRate += float64(w.late) / (elapsed - length/2).Seconds()
	}
	if len(latencies) == 0 {
		return p, errors.New("every write was refused")
	}
	p.perSecond, p.p99 = float64(len(latencies))/elapsed.Seconds(), quantile(latencies, 0.99)
	p.cpu = (cpuAfter - cpuBefore) / time.Duration(len(latencies))
	return p, err
}

// A swapper keeps one write in flight.
type swapper struct {
	*fixture
	blind   bool
	conn    *rpc.Conn
	pick    picker
	stop    *atomic.Bool
	stopped func()
	done    func([]byte, *status.Status) // answered, bound once

	key       *swapKey
	nextValue int
	began     time.Time
	request   []byte

	latencies []time.Duration
	halfway   time.Time
	late      int // stored writes that began after halfway
	refused   int
	err       error
}

// Append makes the swapper the drill.Values of its own writes.
func (w *swapper) Append(b, _ []byte, _ objects.Stamp) []byte {
	return append(b, w.value(w.nextValue)...)
}

func (w *swapper) swap() {
	w.key, w.began = w.pick(), time.Now()
	w.nextValue++
	method := pb.KV_Txn_FullMethodName
	if w.blind {
		method, w.request = pb.KV_Put_FullMethodName, appendPut(w.request[:0], w.key.name, w.value(w.nextValue))
	} else {
		write := drill.Write{Key: w.key.name, Expected: w.key.revision, Values: w, Lease: w.key.lease, Read: w.key.revision != 0}
		w.request = write.AppendTxn(w.request[:0])
	}
	if !w.conn.Go(method, w.request, callTimeout, w.done) {
		w.err = errors.Join(errors.New("could not send"), w.conn.Err())
		w.stopped()
	}
}

func appendPut(b, key []byte, value string) []byte {
	return append(etcdwire.AppendLength(etcdwire.AppendBytes(b, 1, key), 2, len(value)), value...)
}

// answered leaves no garbage, since this program's collector would show in the latencies that it measures.
func (w *swapper) answered(reply []byte, st *status.Status) {
	answer := drill.ReadAnswer(reply, st, false)
	switch revision := answer.Revision; {
	case st.Message() == rpctypes.ErrTooManyRequests.Error(): // etcd gives it more than one code
		w.refused++
	case st != nil:
		w.err = st.Err()
	case answer.Malformed || !w.blind && !answer.Succeeded || revision <= w.key.revision:
		w.err = fmt.Errorf("%w: swap of %s at revision %d: %x", errWrong, w.key.name, w.key.revision, reply)
	default:
		w.key.revision, w.key.value = revision, w.nextValue
		w.latencies = append(w.latencies, time.Since(w.began))
		if w.began.After(w.halfway) {
			w.late++
		}
	}
	if w.err != nil || w.stop.Load() {
		w.stopped()
	} else {
		w.swap()
	}
}

// readBack checks that the store holds each key's last acknowledged write, and nothing else.
func readBack(ctx context.Context, client *clientv3.Client, f *fixture, keys []swapKey) error {
	r, err := client.Get(ctx, f.prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	written := slices.DeleteFunc(keys, func(k swapKey) bool { return k.revision == 0 })
	if len(r.Kvs) != len(written) {
		return fmt.Errorf("%w: %d keys were written and %d are stored", errWrong, len(written), len(r.Kvs))
	}
	for i, kv := range r.Kvs {
		if err := written[i].check(f, kv); err != nil {
			return err
		}
	}
	return nil
}

func (k *swapKey) check(f *fixture, kv *mvccpb.KeyValue) error {
	if string(kv.Key) != string(k.name) || kv.ModRevision != k.revision || kv.Lease != k.lease || string(kv.Value) != f.value(k.value) {
		return fmt.Errorf("%w: %s at revision %d is not what was acknowledged", errWrong, kv.Key, kv.ModRevision)
	}
	return nil
}
