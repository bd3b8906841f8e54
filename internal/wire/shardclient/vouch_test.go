package shardclient

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// silence is a follower's verdict that is never sent.
const silence = shardapi.Unknown

// serveScripted plays a replica. The leader's answers say whether it was left to confirm its reign itself.
func serveScripted(t *testing.T, socket net.Conn, leads bool, verdict shardapi.Code) {
	conn, hello, err := link.Accept(socket, nil, func(link.Hello) error { return nil })
	if err != nil {
		return
	}
	defer conn.CloseWith(t.Context())()
	for ; hello.Purpose == link.Writes && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		conn.Send(shardapi.FrameBeacon, shardapi.Beacon{Term: 7, Serving: leads, Readable: true, Healthy: true, Voters: 5}.Append)
	}
	for kind, payload, err := conn.Receive(); err == nil; kind, payload, err = conn.Receive() {
		if kind == shardapi.FrameCancel {
			continue
		}
		q, _ := shardapi.ParseReadRequest(payload)
		reply := shardapi.Reply{Body: []byte("confirmed by the leader")}
		switch {
		case q.Op == shardapi.OpVouch:
			reply = shardapi.Reply{Code: verdict}
		case q.Reign == shardapi.Reign{Term: 7, Leader: 1, Voters: 5}:
			reply.Body = []byte("vouched")
		}
		if reply.Code != silence {
			conn.Send(shardapi.FrameReadAnswer, shardapi.ReadAnswer{ID: q.ID, Reply: reply}.Append)
		}
	}
}

func startScripted(t *testing.T, verdicts [4]shardapi.Code) *Client {
	cluster, err := topology.Parse([]byte("id: test\nshards: [{name: default, replicas: 5}]"))
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range cluster.Default().Replicas {
		listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		r.Address = listener.Addr().String()
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go serveScripted(t, socket, i == 0, verdicts[max(i-1, 0)])
			}
		}()
	}
	c := New(Options{Cluster: cluster, Shard: cluster.Default(), Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(c.Close)
	for r := c.routes.Load(); r.leader == nil || len(r.followers) < len(verdicts); r = c.routes.Load() {
		time.Sleep(time.Millisecond)
	}
	return c
}

func TestALeadersWordCountsOnlyWithAMajority(t *testing.T) {
	const yes, no = shardapi.OK, shardapi.Resend
	read := func(c *Client) string {
		return string(c.Read(t.Context(), Read{Op: shardapi.OpRevision, Linearizable: true}).Body)
	}
	for _, verdicts := range [][4]shardapi.Code{{yes, no, no, no}, {silence, silence, yes, silence}, {no, silence, no, silence}} {
		c := startScripted(t, verdicts)
		for range 5 {
			if got := read(c); got != "confirmed by the leader" {
				t.Errorf("with verdicts %v the read was %s", verdicts, got)
			}
		}
	}
	// On a busy machine the followers may be late now and then.
	c := startScripted(t, [4]shardapi.Code{silence, yes, silence, yes})
	for tries := 0; read(c) != "vouched"; tries++ {
		if tries == 1000 {
			t.Fatal("two vouches of four never sufficed")
		}
	}
}
