package shardclient

import (
	"log/slog"
	"net"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAbandonedReadsAreCalledOffAndDoNotPileUp(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := topology.Parse([]byte("id: test\nshards: [{name: default, replicas: 1}]"))
	must(err)
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	cluster.Default().Replicas[0].Address = listener.Addr().String()
	c := New(Options{Cluster: cluster, Shard: cluster.Default(), Log: slog.New(slog.DiscardHandler)})
	defer c.Close()

	ask := func(body string) question {
		return c.send(c.replicas[0], Read{Op: shardapi.OpRange, Body: []byte(body)}, make(chan result, 1))
	}
	writes, err := listener.Accept() // the client has started
	must(err)
	defer writes.Close()
	first := ask("abandoned")
	var conn *link.Conn
	for hello := (link.Hello{}); hello.Purpose != link.Reads; {
		socket, err := listener.Accept()
		must(err)
		conn, hello, err = link.Accept(socket, nil, func(link.Hello) error { return nil })
		must(err)
		defer conn.Close()
	}
	_, _, err = conn.Receive()
	must(err)
	first.forget()
	for range 10 * mostAbandoned {
		ask("abandoned").forget()
	}
	defer ask("awaited").forget()
	conn.Send(shardapi.FrameReadAnswer, shardapi.ReadAnswer{ID: first.id}.Append)

	frames := map[link.Kind]int{shardapi.FrameRead: 1}
	for {
		kind, payload, err := conn.Receive()
		must(err)
		if q, _ := shardapi.ParseReadRequest(payload); kind == shardapi.FrameRead && string(q.Body) == "awaited" {
			break
		}
		frames[kind]++
	}
	if frames[shardapi.FrameRead] != mostAbandoned || frames[shardapi.FrameCancel] != mostAbandoned {
		t.Errorf("the replica got %d abandoned reads, of which %d were called off", frames[shardapi.FrameRead], frames[shardapi.FrameCancel])
	}
}
