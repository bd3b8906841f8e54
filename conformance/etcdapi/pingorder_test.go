package etcdapi

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/conformance/harness"
)

// Node's HTTP/2 writes the answer to a ping ahead of a reset that it has queued, and the two can come in separate packets.
func TestAReadSettlesAPutWhoseCancelFollowsAPingsAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: pods, replicas: 1, stripes: 2}]"})
	elsewhere := cluster.Client("")
	for _, key := range []string{defaultKey, podKey} {
		address, line := listenHeld(t, cluster.Endpoints("")[0])
		client := dialAs(t, nodeAgent, address)
		write := func(ctx context.Context, key string) error {
			return client.call(ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte(key)})
		}
		must(t, write(within(t), key+"-before")) // so that the router has just heard from the client

		line.hold()
		ctx, cancel := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		calling.Go(func() { _ = write(ctx, key) })
		request := line.awaitHeld(t, []byte(key)) + len(key)
		cancel()
		calling.Wait()
		if get(t, elsewhere, key).Count > 0 {
			t.Fatalf("%s was written before the put arrived", key)
		}

		line.passAlone(0, request)
		pingAnswerHeader := []byte{0, 0, 8, 6, 1, 0, 0, 0, 0}
		line.passAlone(line.awaitHeld(t, pingAnswerHeader), len(pingAnswerHeader)+8)
		time.Sleep(200 * time.Millisecond) // in which a router that believed that answer would send the put
		line.pass(0)
		if get(t, elsewhere, key).Count > 0 {
			t.Errorf("%s was written after a read had missed it", key)
		}

		must(t, write(within(t), key))
		if get(t, elsewhere, key).Count == 0 {
			t.Errorf("%s is not written when its client waits", key)
		}
	}
}

// awaitHeld waits until the line holds some bytes, and returns their offset.
func (l *heldLine) awaitHeld(t *testing.T, wanted []byte) (offset int) {
	eventually(t, "the client to write", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		offset = bytes.Index(l.held.Bytes(), wanted)
		return offset >= 0
	})
	return offset
}

// passAlone lets n bytes at an offset overtake all others that are held.
func (l *heldLine) passAlone(offset, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.held.Bytes()
	_, _ = l.router.Write(held[offset : offset+n])
	l.held = *bytes.NewBuffer(slices.Delete(held, offset, offset+n))
}
