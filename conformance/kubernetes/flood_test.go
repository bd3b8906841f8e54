package kubernetes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"keyspace/internal/etcdwire"
	"keyspace/internal/rpc"
)

const (
	floodConnections = 6
	floodKeys        = 100_000
	eventBytes       = 700
	// maxUnanswered, for each connection, keeps a store that never refuses from running out of memory.
	maxUnanswered = 10_000
)

type floodCounts struct{ stored, refused, failed, unsent atomic.Int64 }

func (f *floodCounts) String() string {
	return fmt.Sprintf("%d stored, %d refused, %d failed or unanswered, %d could not be sent",
		f.stored.Load(), f.refused.Load(), f.failed.Load(), f.unsent.Load())
}

// flood offers so many writes a second until ctx ends, in a namespace that no apiserver reads.
func (f *floodCounts) flood(ctx context.Context, t *testing.T, endpoints []string, rate int) {
	var senders sync.WaitGroup
	for i := range floodConnections {
		senders.Go(func() {
			conn, err := rpc.Dial(ctx, endpoints[i%len(endpoints)], nil)
			if err != nil {
				t.Logf("flood: %v", err)
				return
			}
			defer conn.Close()
			f.send(ctx, conn, rand.NewChaCha8([32]byte{byte(i)}), float64(rate)/floodConnections)
		})
	}
	senders.Wait()
}

func (f *floodCounts) send(ctx context.Context, conn *rpc.Conn, random *rand.ChaCha8, rate float64) {
	var unanswered atomic.Int64
	done := func(_ []byte, st *status.Status) {
		unanswered.Add(-1)
		switch st.Code() {
		case codes.OK:
			f.stored.Add(1)
		case codes.ResourceExhausted:
			f.refused.Add(1)
		default:
			f.failed.Add(1)
		}
	}
	var key, body []byte
	value := make([]byte, eventBytes)
	for began, offered := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * rate); offered < due; offered++ {
			_, _ = random.Read(value[:eventBytes/2])
			key = fmt.Appendf(key[:0], "/registry/events/flood/%d", random.Uint64()%floodKeys)
			body = etcdwire.AppendBytes(etcdwire.AppendBytes(body[:0], 1, key), 2, value)
			if unanswered.Add(1) > maxUnanswered || !conn.Go(pb.KV_Put_FullMethodName, body, 5*time.Second, done) {
				unanswered.Add(-1)
				f.unsent.Add(1)
			}
		}
	}
}
