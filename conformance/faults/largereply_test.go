package faults

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The proxy passes 256 KiB for each delay, so the reply is over 2 s on its way to the router.
func TestALargeReplyDeposesNoLeader(t *testing.T) {
	const prefix, keys, valueBytes = "/registry/events/large/", 28, 1 << 20
	play(t, layout{shard: "events", proxied: true, rate: 20}, func(s *stage) {
		s.stopFlood()
		client, value := s.Dial(nil, s.Endpoints(s.shard)[0]), make([]byte, valueBytes)
		for i := range keys {
			_, _ = rand.Read(value)
			s.eventually("a value is stored", func() bool {
				_, err := client.Put(t.Context(), fmt.Sprintf("%s%02d", prefix, i), string(value))
				return err == nil
			})
		}
		s.servesEverywhere()
		complaints := func() (n int) {
			for _, id := range s.members {
				n += strings.Count(s.Log(id), "routers cannot reach")
			}
			return n
		}
		s.delay(20 * time.Millisecond)
		before := complaints()
		deleted, err := client.Delete(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
		s.delay(0)
		if s.must(err); len(deleted.PrevKvs) != keys || !bytes.Equal(deleted.PrevKvs[keys-1].Value, value) || complaints() > before {
			t.Errorf("%d values came back, whole or not, and the leader was moved %d times", len(deleted.PrevKvs), complaints()-before)
		}
	})
}
