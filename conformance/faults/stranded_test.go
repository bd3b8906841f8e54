package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// keyIn returns a key of one stripe.
func (s *stage) keyIn(stripe int, name string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("/registry/", s.shard, "/", name, "/", i); topology.StripeOf([]byte(key), s.stripes) == stripe {
			return key
		}
	}
}

// putWithin gives up on a put after a while.
func (s *stage) putWithin(d time.Duration, client *clientv3.Client, key, value string) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	defer cancel()
	_, err := client.Put(ctx, key, value)
	return err
}

func TestAStripeIsCutFromItsOrderingGroup(t *testing.T) {
	play(t, layout{stripes: 2, rate: 20, proxied: true}, func(s *stage) {
		groups, client, key := s.groups(), s.Client(s.shard), s.keyIn(0, "stranded")
		stripe, order := groups[0], groups[s.stripes]

		s.separate(stripe[:1], order)
		s.awaitSuccessor(stripe[0])
		s.eventually("the stripe takes a write", func() bool { return s.putWithin(time.Second, client, key, "") == nil })

		s.separate(stripe[1:], order)
		s.WaitFor("status to name the stripe", func(status adminapi.Status) bool {
			shard := harness.Shard(status, s.shard)
			return !shard.Healthy && strings.Contains(shard.Problem, s.shard+"-s0 get no revisions")
		})
		for _, endpoint := range s.Endpoints(s.shard) {
			s.eventually(endpoint+" is unhealthy", func() bool { return !answersOK(endpoint, "/health") })
		}
		const puts, size = 60, 512 << 10
		value, keys := make([]byte, size), make([]string, puts)
		for i := range keys {
			_, _ = rand.Read(value) // it never fails
			keys[i] = s.keyIn(0, fmt.Sprint("held/", i))
			if err := s.putWithin(100*time.Millisecond, client, keys[i], string(value)); errors.Is(err, rpctypes.ErrTooManyRequests) {
				keys[i] = ""
			}
		}
		s.heal()
		s.WaitReady()
		s.servesEverywhere()
		held, err := client.Get(s.t.Context(), "/registry/"+s.shard+"/held/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
		if s.must(err); held.Count*size > 8<<20 {
			s.t.Errorf("the stripe held %d of %d large puts, which no budget had seen", held.Count, puts)
		}
		for _, kv := range held.Kvs {
			if !slices.Contains(keys, string(kv.Key)) {
				s.t.Errorf("%s was refused, and applied", kv.Key)
			}
		}
	})
}
