package shardclient

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestALoneReplicaIsReadOnlyInAHistoryThatWasSeenToServe(t *testing.T) {
	cluster, err := topology.Parse([]byte("id: test\nshards: [default]"))
	if err != nil {
		t.Fatal(err)
	}
	c := &Client{options: Options{Shard: cluster.Default()}, replicas: []*replica{{id: 1}, {id: 2}, {id: 3}}, writer: session.NewWriter(session.Options{}, 0)}
	c.routes.Store(&routes{replaced: make(chan struct{})})
	hear := func(from int, beacon shardapi.Beacon, want *replica) {
		t.Helper()
		c.replicas[from].contact.hear(new(link.Conn), beacon, 0)
		c.chooseRoutesLocked(0)
		if got := c.routes.Load().fallback; got != want {
			t.Fatalf("after %+v, serializable reads go to %v", beacon, got)
		}
	}
	hear(0, shardapi.Beacon{History: 0, Readable: true, Index: 100}, nil)
	hear(0, shardapi.Beacon{History: 7, Readable: true, Index: 100}, nil)
	hear(1, shardapi.Beacon{History: 8, Readable: true, Healthy: true}, c.replicas[1])
	hear(1, shardapi.Beacon{History: 8, Readable: true}, c.replicas[1])
	hear(2, shardapi.Beacon{History: 7}, c.replicas[0]) // a majority
}
