package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
)

// noise is where values come from. It does not compress, and differs in each run.
var noise = sync.OnceValue(func() string {
	b := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int())}).Read(b) // never fails
	return string(b)
})

// A fixture is the keys and leases of one measurement, in a namespace of its own.
type fixture struct {
	prefix     string
	valueBytes int
	keys       int // how many were stored beforehand
	leases     []clientv3.LeaseID
}

var fixtures atomic.Int64

func newFixture(valueBytes int) *fixture {
	return &fixture{prefix: fmt.Sprintf("/registry/pods/compare-%d/", fixtures.Add(1)), valueBytes: valueBytes}
}

func (f *fixture) key(i int) string { return fmt.Sprintf("%spod-%08d", f.prefix, i) }

// value returns the ith value, which is always the same.
func (f *fixture) value(i int) string { return noise()[f.valueAt(i):][:f.valueBytes] }

func (f *fixture) valueAt(i int) int {
	return int(uint64(i+1) * 0x9e3779b97f4a7c15 % uint64(len(noise())-f.valueBytes))
}

// skewed returns a picker of numbers below n that favours a few, spread over the range.
func skewed(n int) func() int {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(n-1))
	return func() int { return int(zipf.Uint64()) * 7919 % n }
}

// inParallel calls do for each number below n, several at a time.
func inParallel(ctx context.Context, n, atOnce int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// storeKeys stores the first n keys with the first n values.
func (f *fixture) storeKeys(ctx context.Context, c *clientv3.Client, n int) error {
	f.keys = n
	batch := min(100, max(1, 256<<10/f.valueBytes))
	return inParallel(ctx, (n+batch-1)/batch, 4, func(ctx context.Context, b int) error {
		var puts []clientv3.Op
		for i := b * batch; i < min(n, (b+1)*batch); i++ {
			puts = append(puts, clientv3.OpPut(f.key(i), f.value(i)))
		}
		_, err := c.Txn(ctx).Then(puts...).Commit()
		return err
	})
}

// leaseSeconds outlasts a run, so that no expiry disturbs a later measurement.
const leaseSeconds = 3600

func (f *fixture) grantLeases(ctx context.Context, c *clientv3.Client, n int) error {
	f.leases = make([]clientv3.LeaseID, n)
	return inParallel(ctx, n, crowd, func(ctx context.Context, i int) error {
		lease, err := c.Grant(ctx, leaseSeconds)
		if err == nil {
			f.leases[i] = lease.ID
		}
		return err
	})
}

// clear deletes the keys and their history.
func (f *fixture) clear(ctx context.Context, s *store) error {
	c, err := s.connect(s.targets[0].endpoints) // The unified port would compact another shard.
	if err != nil {
		return err
	}
	defer c.Close()
	var deleted *clientv3.DeleteResponse
	err = untilAdmitted(func() (err error) {
		deleted, err = c.Delete(ctx, f.prefix, clientv3.WithPrefix())
		return err
	})
	if err != nil || deleted.Deleted == 0 {
		return err
	}
	return untilAdmitted(func() error {
		_, err := c.Compact(ctx, deleted.Header.Revision, clientv3.WithCompactPhysical())
		return err
	})
}

// untilAdmitted repeats a call that is refused, as it is by a member of etcd that has yet to apply what a peak left.
func untilAdmitted(call func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := call(); status.Convert(err).Message() != rpctypes.ErrTooManyRequests.Error() || time.Since(began) > callTimeout {
			return err
		}
	}
}
