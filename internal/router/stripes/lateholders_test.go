package stripes

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A barringGroup has a holder of permits that is late, and takes so long over a bar.
type barringGroup struct {
	Shard
	barTakes time.Duration
	waits    atomic.Int32 // reads that have waited for the holders
}

func (g *barringGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	switch {
	case q.Op == shardapi.OpBar:
		select {
		case <-time.After(g.barTakes):
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.Unknown}
		}
	case q.ByKey:
		return shardapi.Reply{Code: shardapi.HoldersLate}
	default:
		g.waits.Add(1)
	}
	return shardapi.Reply{Body: shardapi.Frontier{Revision: 9, Last: []int64{7}, Terms: []uint64{1}}.Append(nil)}
}

func (*barringGroup) View() shardclient.View { return shardclient.View{Leader: 1, Term: 1} }
func (*barringGroup) Close()                 {}

func TestAListWaitsForALateHolderOnlyIfAStripeIsSlowToBarIt(t *testing.T) {
	for barTakes, wantWaits := range map[time.Duration]int32{barWithin / 2: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			order := new(barringGroup)
			client := New(order, []Shard{&barringGroup{barTakes: barTakes}}, func(time.Duration) time.Duration { return 0 })
			defer client.Close()
			began := time.Now()
			frontier, reply := client.readSettledFrontier(t.Context())
			if took := time.Since(began); reply.Code != shardapi.OK || frontier.Revision != 9 || took > barWithin || order.waits.Load() != wantWaits {
				t.Errorf("with a bar of %v it ended as %v after %v, and waited %d times", barTakes, reply.Code, took, order.waits.Load())
			}
		})
	}
}
