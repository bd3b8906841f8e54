package faults

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	switches "example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A get of a bare prefix has writes skipped that it has waited too long for, and this stripe takes seconds for each.
func TestGetsDoNotKeepASlowStripeFromWriting(t *testing.T) {
	play(t, layout{stripes: 2, rate: 20}, func(s *stage) {
		slow, client, key, other := s.groups()[0], s.Client(s.shard), s.keyIn(0, "slow"), s.keyIn(1, "other")
		flipAll := func(on ...switches.Switch) {
			for _, id := range slow {
				s.flip(id, on...)
			}
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), harness.Patience)
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		flipAll(switches.LateSync)
		defer flipAll()
		clients.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.Get(ctx, s.barePrefixInSecondStripe()) // only its effect on the other stripe matters
				time.Sleep(50 * time.Millisecond)
			}
		})
		time.Sleep(2 * switches.LateSyncDelay)
		s.eventually("the slow stripe takes a write", func() bool { return s.putWithin(10*time.Second, client, key, "") == nil })

		getAfterGivingUp := func(read string) error {
			_ = s.putWithin(switches.LateSyncDelay/8, client, key, "")
			soon, cancelGet := context.WithTimeout(s.t.Context(), switches.LateSyncDelay/2)
			defer cancelGet()
			_, err := client.Get(soon, read)
			return err
		}
		for range 3 { // a put can be given up before it is sent
			s.must(getAfterGivingUp(other))
		}
		var err error
		for err == nil && ctx.Err() == nil {
			err = getAfterGivingUp(s.barePrefixInSecondStripe())
		}
		if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, rpctypes.ErrTimeout) && status.Code(err) != codes.DeadlineExceeded {
			s.t.Errorf("the get was not only late: %v", err)
		}
		s.eventually("a get to be answered", func() bool {
			later, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
			defer cancel()
			_, err := client.Get(later, s.barePrefixInSecondStripe())
			return err == nil
		})
		knownbug.Shows(s.t, "a write to a slow stripe that was given up delays lists and gets of a bare prefix", err)
	})
}
