package router

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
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
