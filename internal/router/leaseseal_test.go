package router

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A steadyLine is a client whose pings always take the same time.
type steadyLine struct {
	presence.Line
	ping time.Duration
}

func (l steadyLine) Seen() presence.Sighting { return presence.Sighting{RoundTrip: l.ping} }

func TestARevokeThatWaitsForEventsSealsNoMoreImportantShard(t *testing.T) {
	copies := shardapi.AppendLeaseCopies(nil, []shardapi.LeaseCopy{{ID: 1, Shard: "leases"}, {ID: 1, Shard: "events"}, {ID: 1, Shard: "pods"}}...)
	for name, c := range map[string]struct {
		ping time.Duration
		down string
		want map[string]int // when each shard is asked for its seal, which takes a second
	}{
		"events are down": {time.Millisecond, "events", map[string]int{"default": 0, "events": 1}},
		"pods are down":   {time.Millisecond, "pods", map[string]int{"default": 0, "events": 1, "pods": 2}},
		"all are up":      {time.Millisecond, "", map[string]int{"default": 0, "events": 1, "pods": 2, "leases": 3}},
		"a far client":    {time.Second, "", map[string]int{"default": 0, "events": 1, "pods": 1, "leases": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var mu sync.Mutex
			var began time.Time
			asked := map[string]int{}
			p := newFakeRouter(t, func(shard string) fakeShard {
				return fakeShard{
					read: func(context.Context, shardclient.Read) shardapi.Reply { return shardapi.Reply{Body: copies} },
					write: func() shardapi.Reply {
						mu.Lock()
						asked[shard] = int(time.Since(began).Seconds())
						mu.Unlock()
						if time.Sleep(time.Second); shard == c.down {
							return shardapi.Reply{Code: shardapi.NoLeader}
						}
						return shardapi.Reply{Body: codec.AppendInt(nil, 7)}
					},
				}
			}).newPort(nil)
			synctest.Test(t, func(t *testing.T) {
				began = time.Now()
				_, err := p.seal(presence.With(t.Context(), presence.Tie{Line: steadyLine{ping: c.ping}}), admission.Ticket{}, 1, map[*shard]bool{})
				if (err != nil) != (c.down != "") || !maps.Equal(asked, c.want) {
					t.Errorf("it gave %v, and asked at these seconds: %v", err, asked)
				}
			})
		})
	}
}

// Seal n is there from second n to second n+2. The second read comes while the first one's wait is under way.
func TestAReadThatMeetsTooManySealsToListWaitsForAll(t *testing.T) {
	var began time.Time
	sealed := func(n int64) bool {
		return time.Since(began) >= time.Duration(n)*time.Second && time.Since(began) < time.Duration(n+2)*time.Second
	}
	s := newFakeRouter(t, func(string) fakeShard {
		return fakeShard{read: func(_ context.Context, q shardclient.Read) (reply shardapi.Reply) {
			switch asked := codec.NewReader(q.Body); {
			case q.Op == shardapi.OpSealedCopies:
				for n := range int64(2) {
					if sealed(n) {
						reply.Body = codec.AppendInt(codec.AppendUint(codec.AppendInt(reply.Body, n), 1), 7)
					}
				}
			case q.Op == shardapi.OpLeaseSealOf:
				reply.Body = codec.AppendBool(codec.AppendInt(nil, 7*etcdwire.Flag(sealed(asked.Int()))), true)
			case q.Keys != nil:
				reply.Code, reply.Body = shardapi.LeaseSealed, bytes.Repeat(codec.AppendInt(codec.AppendInt(nil, 99), 7), shardapi.MostSeals+1)
			}
			return reply
		}}
	}).newPort(nil).home
	synctest.Test(t, func(t *testing.T) {
		began = time.Now()
		var reading sync.WaitGroup
		for n := range int64(2) {
			reading.Go(func() {
				time.Sleep(time.Duration(n) * time.Second)
				reply, _ := s.read(t.Context(), admission.Ticket{}, shardclient.Read{Op: shardapi.OpRange, Linearizable: true, Keys: []byte("any")})
				if reply.Code != shardapi.OK || sealed(n) {
					t.Errorf("read %d got code %d after %v", n, reply.Code, time.Since(began))
				}
			})
		}
		reading.Wait()
	})
}
