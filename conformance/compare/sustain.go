package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"text/tabwriter"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"keyspace/conformance/harness"
	"keyspace/internal/rpc"
)

const (
	sustainInFlight = 16384
	sustainKeys     = 1 << 20

	// Events end so soon that, for most of a run, as many expire as are created.
	eventSeconds    = 10
	eventsPerLease  = 1000 // as in kube-apiserver
	eventNamespaces = 5000
)

// sustain prints what one shard takes for a long time, and what that does to the lease shard. Each row has a new cluster.
func sustain(ctx context.Context, o options, certs *certificates) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintf(w, "Writes of %d bytes to one shard for %v, on %d cores with %d routers\n", peakValueBytes, o.sustain, o.storeCores, o.routers)
	fmt.Fprintln(w, "in flight\tstored/s\tp99 ms\tCPU us/write\trefused\trenewals/s\tfailed\tp99 ms\t")
	for _, kind := range []string{swaps, creates} {
		if !o.only.MatchString(kind) {
			continue
		}
		p, r, err := sustainOne(ctx, &store{options: o, certs: certs}, loop{sustainInFlight, kind})
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		fmt.Fprintf(w, "%v\t%.0f\t%.1f\t%.1f\t%d\t%.0f\t%d\t%.1f\t\n",
			p.loop, p.perSecond, p.p99.Seconds()*1e3, p.cpu.Seconds()*1e6, p.refused, r.perSecond, r.failed, r.p99.Seconds()*1e3)
	}
	return w.Flush()
}

func sustainOne(ctx context.Context, s *store, l loop) (p peak, r renewals, err error) {
	defer func() {
		s.stop()
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, "keyspace")))
	}()
	if err := startKeyspace(ctx, s); err != nil {
		return p, r, err
	}
	shard, load := "pods", updatePods
	if l.kind == creates {
		shard, load = "events", createEvents
	}
	endpoints := harness.Shard(s.status, shard).Endpoints
	client, err := s.connect(endpoints)
	if err != nil {
		return p, r, err
	}
	defer client.Close()
	conns, err := s.dial(ctx, endpoints, 2*len(endpoints))
	if err != nil {
		return p, r, err
	}
	defer hangUp(conns)
	agents, err := s.dial(ctx, harness.Shard(s.status, "leases").Endpoints, 2)
	if err != nil {
		return p, r, err
	}
	defer hangUp(agents)

	f, renewed := newFixture(peakValueBytes), make(chan renewals, 1)
	noise() // made before the clock starts
	go func() { renewed <- renew(ctx, f, agents, s.sustain) }()
	p, err = load(ctx, s, f, client, conns, l)
	return p, <-renewed, err
}

func updatePods(ctx context.Context, s *store, f *fixture, client *clientv3.Client, conns []*rpc.Conn, l loop) (peak, error) {
	keys := swapKeys(f, sustainKeys)
	p, err := swapFlatOut(s, f, conns, l, s.sustain, shareOut(keys, l.inFlight))
	if err != nil {
		return p, err
	}
	return p, readBack(ctx, client, f, keys)
}

// createEvents scatters new keys over namespaces, a few of which get most. It reads back each swapper's last.
func createEvents(ctx context.Context, s *store, f *fixture, client *clientv3.Client, conns []*rpc.Conn, l loop) (peak, error) {
	var created atomic.Int64
	leases := make([]atomic.Int64, 256)
	granting, stop := context.WithCancel(ctx)
	defer stop()
	var granted int64
	// grantAhead replaces the leases that have had their share of keys.
	grantAhead := func() error {
		from := granted
		granted = created.Load()/eventsPerLease + int64(len(leases))/2
		return inParallel(granting, int(granted-from), len(leases), func(ctx context.Context, i int) error {
			lease, err := client.Grant(ctx, eventSeconds)
			if err == nil {
				leases[(int(from)+i)%len(leases)].Store(int64(lease.ID))
			}
			return err
		})
	}
	if err := grantAhead(); err != nil {
		return peak{}, err
	}
	go func() {
		for granting.Err() == nil {
			_ = grantAhead() // Without a new lease an old one is used, and once that ends the run fails.
			time.Sleep(10 * time.Millisecond)
		}
	}()

	last, pickers := make([]swapKey, l.inFlight), make([]picker, l.inFlight)
	for i := range pickers {
		key, namespace := &last[i], skewed(eventNamespaces)
		pickers[i] = func() *swapKey {
			n := created.Add(1)
			name := fmt.Appendf(key.name[:0], "/registry/events/team-%d/web-7d4b9c6f8-%03x.%012x", namespace(), rand.N(1<<12), n)
			*key = swapKey{name: name, lease: leases[int(n/eventsPerLease)%len(leases)].Load()}
			return key
		}
	}
	p, err := swapFlatOut(s, f, conns, l, s.sustain, pickers)
	if err != nil {
		return p, err
	}
	return p, inParallel(ctx, len(last), crowd, func(ctx context.Context, i int) error {
		switch r, err := client.Get(ctx, string(last[i].name)); {
		case err != nil:
			return err
		case int64(len(r.Kvs)) != min(last[i].revision, 1): // a refused create must have left nothing
			return fmt.Errorf("%w: %s, acknowledged at revision %d, is stored %d times", errWrong, last[i].name, last[i].revision, len(r.Kvs))
		case len(r.Kvs) == 0:
			return nil
		default:
			return last[i].check(f, r.Kvs[0])
		}
	})
}
