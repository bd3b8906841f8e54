package replica

import (
	"net"
	"testing"
	"time"

	"keyspace/internal/link"
	"keyspace/internal/shardapi"
)

func TestExpiredWritesLeaveTheBatchWithTheirCost(t *testing.T) {
	from, b := &router{conn: connected(t)}, newBatch()
	for seq, appendBy := range []time.Duration{1, 3, 1} {
		b.add(from, shardapi.WriteRequest{AppendBy: appendBy, Cost: 100 << seq, Command: shardapi.Command{Seq: uint64(seq)}})
	}
	if b.dropAbandoned(2); len(b.writes) != 1 || b.cost != 200 {
		t.Errorf("%d writes are left, at a cost of %d", len(b.writes), b.cost)
	}
}

// connected returns one end of a link.
func connected(t *testing.T) *link.Conn {
	l, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	go func() {
		if socket, err := l.Accept(); err == nil {
			if far, _, err := link.Accept(socket, nil, func(link.Hello) error { return nil }); err == nil {
				far.CloseWith(t.Context())
			}
		}
	}()
	conn, err := link.Dial(t.Context(), l.Addr().String(), nil, link.Hello{Purpose: link.Writes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}
