package shardclient

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// serveDictionaries is a leader that does nothing but hold some. The first is its newest.
func serveDictionaries(t *testing.T, socket net.Conn, held *atomic.Pointer[packing.Set]) {
	conn, hello, err := link.Accept(socket, nil, func(link.Hello) error { return nil })
	if err != nil {
		return
	}
	defer conn.Close()
	for ; hello.Purpose == link.Writes && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		set := *held.Load()
		conn.Send(shardapi.FrameBeacon, shardapi.Beacon{Term: 1, Serving: true, Readable: true, Healthy: true, Dictionary: set[0].ID(), Dictionaries: set.Sum()}.Append)
	}
	for _, payload, err := conn.Receive(); err == nil; _, payload, err = conn.Receive() {
		q, _ := shardapi.ParseReadRequest(payload)
		answer := shardapi.ReadAnswer{ID: q.ID}
		for _, d := range *held.Load() {
			answer.Reply.Body = codec.AppendBytes(codec.AppendUint(answer.Reply.Body, uint64(d.ID())), d.Bytes())
		}
		conn.Send(shardapi.FrameReadAnswer, answer.Append)
	}
}

func TestAnIdleClientLetsGoOfADictionaryWhenItsShardDoes(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	cluster, err := topology.Parse([]byte("id: test\nshards: [{name: default, replicas: 1}]"))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Default().Replicas[0].Address = listener.Addr().String()
	var held atomic.Pointer[packing.Set]
	both := packing.Set{packing.Learn(nil), packing.Learn([]packing.Sample{{Value: []byte("aaaabbc")}})}
	held.Store(&both)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveDictionaries(t, socket, &held)
		}
	}()
	c := New(Options{Cluster: cluster, Shard: cluster.Default(), Log: slog.New(slog.DiscardHandler)})
	defer c.Close()
	awaitHeld := func(count int, use func()) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if h := c.dictionaries.held.Load(); h != nil && len(h.set) == count {
				return
			}
			use()
		}
		t.Fatalf("the client does not come to hold %d dictionaries", count)
	}
	awaitHeld(2, func() { c.currentDictionaries() })
	held.Store(new(both[:1]))
	awaitHeld(1, func() {})
}
