package rpc

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/status"
)

// BenchmarkCall times an echo of 700 bytes over loopback, with both ends in this process.
func BenchmarkCall(b *testing.B) {
	for name, inFlight := range map[string]int{"alone": 1, "batched": 256} {
		b.Run(name, func(b *testing.B) {
			conn := dial(b, startPlainServer(b).address, nil)
			body := randomBytes(1, 700)
			var left atomic.Int64
			var chains sync.WaitGroup
			var next func([]byte, *status.Status)
			next = func(reply []byte, st *status.Status) {
				if len(reply) != len(body) {
					b.Errorf("got %d bytes, %v", len(reply), st)
				}
				if left.Add(-1) < 0 || !conn.Go(methodEcho, body, time.Minute, next) {
					chains.Done()
				}
			}
			left.Store(int64(b.N))
			chains.Add(inFlight)
			b.ReportAllocs()
			b.ResetTimer()
			for range inFlight {
				next(body, nil)
			}
			chains.Wait()
		})
	}
}
