package replica_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestFollowingSendsEveryPageUntilTheNextRequest(t *testing.T) {
	s := startShard(t, roomy)
	const before, all = 3, 6
	write := func(from, to int) {
		for i := from; i < to; i++ {
			if reply := s.put(fmt.Sprint("key-", i), nil); reply.Code != shardapi.OK {
				t.Fatalf("a write failed with code %d", reply.Code)
			}
		}
	}
	write(0, before)

	request := shardapi.ChangesRequest{From: 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: 1, Wait: time.Hour, Follow: true}
	pages, last := make(chan shardapi.Reply, 2*all), make(chan shardapi.Reply, 1)
	read := shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), Partial: func(r shardapi.Reply, _ func()) { pages <- r }}
	go func() { last <- s.client.Read(t.Context(), read) }()
	for i := range all {
		if i == before {
			write(before, all)
		}
		select {
		case page := <-pages:
			changes, _, err := etcdwire.ParseChanges(page.Body)
			if err != nil || len(changes) != 1 || string(changes[0].Key) != fmt.Sprint("key-", i) {
				t.Fatalf("page %d holds %v, with error %v", i, changes, err)
			}
		case reply := <-last:
			t.Fatalf("the read ended before page %d, with code %d", i, reply.Code)
		}
	}

	request.Wait, request.Follow = 0, false
	s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil)})
	write(all, all+1)
	if reply := <-last; reply.Code != shardapi.Resend || len(pages) > 0 {
		t.Errorf("after a newer request it sent %d pages and ended with code %d", len(pages), reply.Code)
	}
}
