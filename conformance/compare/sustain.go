package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	sustainInFlight = 16384
	sustainKeys     = 1 << 20

	// kube-apiserver compacts every five minutes, to the revision that it saw the time before. A run is shorter.
	compactEvery = 5 * time.Second

	// Events end so soon that, for most of a run, as many expire as are created.
	eventSeconds    = 10
	eventsPerLease  = 1000 // as in kube-apiserver
	eventNamespaces = 5000
)

// sustain prints what one shard takes for a long time, and what that does to the lease shard. Each row has a new cluster.
func sustain(ctx context.Context, o options, certs *certificates) error {
	debug.SetGCPercent(400) // each collection here delays the renewals
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintf(w, "Writes of %d bytes to one shard for %v, on %d cores with %d routers\n", peakValueBytes, o.sustain, o.storeCores, o.routers)
	fmt.Fprintln(w, "in flight\tstored/s\tin second half\tp99 ms\tCPU us/write\trefused\tsnapshots\trenewals/s\tfailed\tp99 ms\t")
	for _, kind := range []string{swaps, creates} {
		if !o.only.MatchString(kind) {
			continue
		}
		row, err := sustainOne(ctx, &store{options: o, certs: certs}, loop{sustainInFlight, kind})
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		fmt.Fprintf(w, "%v\t%.0f\t%.0f\t%.1f\t%.1f\t%d\t%d\t%.0f\t%d\t%.1f\t\n",
			row.loop, row.perSecond, row.lateRate, row.p99.Seconds()*1e3, row.cpu.Seconds()*1e6, row.refused, row.snapshots,
			row.leases.perSecond, row.leases.failed, row.leases.p99.Seconds()*1e3)
	}
	return w.Flush()
}

// A sustained is one row of the report.
type sustained struct {
	peak
	snapshots int // that the shard's replicas saved
	leases    renewals
}

func sustainOne(ctx context.Context, s *store, l loop) (row sustained, err error) {
	defer func() {
		s.stop()
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, "keyspace")))
	}()
	if err := startKeyspace(ctx, s); err != nil {
		return row, err
	}
	shard, load := "pods", updatePods
	if l.kind == creates {
		shard, load = "events", createEvents
	}
	endpoints := harness.Shard(s.status, shard).Endpoints
	client, err := s.connect(endpoints)
	if err != nil {
		return row, err
	}
	defer client.Close()
	conns, err := s.dial(ctx, endpoints, 2*len(endpoints))
	if err != nil {
		return row, err
	}
	defer hangUp(conns)
	agents, err := s.dial(ctx, harness.Shard(s.status, "leases").Endpoints, 2)
	if err != nil {
		return row, err
	}
	defer hangUp(agents)

	f := newFixture(peakValueBytes)
	noise() // made before the clock starts
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		row.leases = renew(running, f, agents, s.sustain)
		return nil
	})
	group.Go(func() error { return compactFor(running, client, s.sustain) })
	group.Go(func() (err error) {
		row.peak, err = load(running, s, f, client, conns, l)
		return err
	})
	if err := group.Wait(); err != nil {
		return row, err
	}
	for _, replica := range harness.Shard(s.status, shard).Replicas {
		log, err := os.ReadFile(filepath.Join(s.dir, "keyspace", "logs", replica.ID+".log"))
		if err != nil {
			return row, err
		}
		row.snapshots += bytes.Count(log, []byte("saved a snapshot"))
	}
	return row, nil
}

func compactFor(ctx context.Context, client *clientv3.Client, length time.Duration) error {
	var seen int64
	for range length/compactEvery - 1 {
		time.Sleep(compactEvery)
		if seen > 0 {
			// The shard compacts further by itself when history passes its budget.
			if _, err := client.Compact(ctx, seen); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
				return err
			}
		}
		status, err := client.Status(ctx, client.Endpoints()[0])
		if err != nil {
			return err
		}
		seen = status.Header.Revision
	}
	return nil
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
