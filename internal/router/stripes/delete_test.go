package stripes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A stuckGroup takes every write, and answers no read of keys.
type stuckGroup struct{ Shard }

func (stuckGroup) View() shardclient.View  { return shardclient.View{} }
func (stuckGroup) Close()                  {}
func (stuckGroup) Submit(w *session.Write) { w.Caller.Done(shardapi.Reply{Revision: 5}) }

func (stuckGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	if q.Op == shardapi.OpFrontier && q.Linearizable {
		return shardapi.Reply{Body: shardapi.Frontier{Last: []int64{4, 4}, Terms: []uint64{1, 1}}.Append(nil)}
	}
	<-ctx.Done()
	return shardapi.Reply{Code: shardapi.Unknown}
}

type waitingCaller struct {
	session.Caller
	codes chan shardapi.Code
}

func (c waitingCaller) Done(r shardapi.Reply) { c.codes <- r.Code }

func TestARangeDeleteWaitsNoLongerThanOtherWrites(t *testing.T) {
	for name, c := range map[string]struct {
		prevKV         bool
		timeout, limit time.Duration
	}{
		"no deadline":       {limit: session.MaxWait},
		"with prev_kv":      {limit: session.MaxWait, prevKV: true},
		"a late deadline":   {limit: session.MaxWait, timeout: time.Minute},
		"an early deadline": {limit: time.Second, timeout: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := New(stuckGroup{}, []Shard{stuckGroup{}, stuckGroup{}}, noGap)
				defer client.Close()
				body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: c.prevKV})
				caller := waitingCaller{codes: make(chan shardapi.Code, 1)}
				w := &session.Write{Op: shardapi.OpDeleteRange, Body: body, Caller: caller}
				if c.timeout > 0 {
					w.Deadline = time.Now().Add(c.timeout)
				}
				client.Submit(w)
				select {
				case code := <-caller.codes:
					if code != shardapi.Unknown {
						t.Errorf("got code %d, want an unknown outcome", code)
					}
				case <-time.After(c.limit + time.Millisecond):
					t.Errorf("no answer in %v", c.limit)
				}
			})
		})
	}
}
