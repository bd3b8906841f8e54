package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
)

// kube-apiserver gets a bare prefix for a revision, and answers a list from its cache as of that.
func TestAGetOfABarePrefixSettlesTheWritesOfAllStripes(t *testing.T) {
	play(t, layout{stripes: 2, rate: 20, proxied: true}, func(s *stage) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*harness.Patience)
		defer cancel()
		groups, client, other := s.groups(), s.Client(s.shard), s.barePrefixInSecondStripe()
		for name, cutLasts := range map[string]time.Duration{"brief": 700 * time.Millisecond, "long": time.Hour} {
			key := s.keyIn(0, name)
			s.must(s.putWithin(harness.Patience, client, key, "old"))
			s.separate(groups[0], groups[s.stripes])
			if s.putWithin(300*time.Millisecond, client, key, "late") == nil {
				s.t.Fatal("a put needs no ordering group")
			}
			probed := make(chan *clientv3.GetResponse, 1)
			go func() {
				probe, err := client.Get(ctx, other)
				if err != nil {
					s.t.Errorf("after a %s cut: %v", name, err)
				}
				probed <- probe
			}()
			var probe *clientv3.GetResponse
			select {
			case probe = <-probed:
				s.heal()
			case <-time.After(cutLasts):
				s.heal()
				probe = <-probed
			}
			s.WaitReady()
			s.servesEverywhere()
			now, err := client.Get(ctx, key)
			if s.must(err); probe != nil && now.Kvs[0].ModRevision > probe.Header.Revision {
				s.t.Errorf("after a %s cut, a put was applied at %d, though a read after its time-out was at %d", name, now.Kvs[0].ModRevision, probe.Header.Revision)
			}
		}
	})
}

func TestARouterThatIsCutFromOneStripeReadsTheOthers(t *testing.T) {
	play(t, layout{stripes: 2, rate: 20, proxied: true, aloof: true}, func(s *stage) {
		endpoints, key := s.Endpoints(s.shard), s.keyIn(1, "reached")
		cutOff, other := s.Dial(nil, endpoints[0]), s.Dial(nil, endpoints[1])
		s.separate(s.routers[:1], s.groups()[0])
		for range 3 {
			ctx, cancel := context.WithTimeout(s.t.Context(), harness.Patience)
			written, err := other.Put(ctx, s.keyIn(0, "unreached"), "")
			s.must(err)
			got, err := cutOff.Get(ctx, key)
			if s.must(err); got.Header.Revision < written.Header.Revision {
				s.t.Errorf("a get at revision %d followed a put at %d", got.Header.Revision, written.Header.Revision)
			}
			cancel()
		}
		s.heal()
	})
}

// barePrefixInSecondStripe returns one that belongs to that stripe, as a key.
func (s *stage) barePrefixInSecondStripe() string {
	const stripe = 1
	for i := 0; ; i++ {
		prefix := s.keyIn(stripe, fmt.Sprint("other-", i)) + "/"
		if topology.StripeOf([]byte(prefix), s.stripes) == stripe {
			return prefix
		}
	}
}
