package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/held"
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

// The replicas have another address than the client, so they count as being on other machines.
func TestAFeedOfHeldValuesIsWholeFromAnyReplica(t *testing.T) {
	s, fed, random := startShard(t, roomy), held.NewFed(16<<20), rand.NewChaCha8([32]byte{})
	request := shardapi.ChangesRequest{From: 2, Ranges: []shardapi.KeyRange{{}}, PrevKV: true, MaxBytes: 1 << 20}
	values := map[string][]byte{}
	for i := range 30 {
		if i%10 == 9 {
			r := s.replicas()[i/10]
			s.stop(r)
			s.start(r)
			s.awaitReady(s.replicas()...)
		}
		key, value := fmt.Sprint("key-", i%4), make([]byte, 30<<10)
		got := s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpGets, Body: codec.AppendBytes(nil, key), Linearizable: true})
		if found := etcdwire.Bytes(etcdwire.Bytes(got.Body, 2), 5); got.Code != shardapi.OK || !bytes.Equal(found, values[key]) {
			t.Fatalf("get %d found %d bytes that were not the last written, with code %d", i, len(found), got.Code)
		}
		_, _ = random.Read(value)
		revision := s.put(key, value).Revision
		page := s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: revision, Fed: fed, Bulk: i%3 == 0})
		changes, _ := shardapi.ParseChanges(page.Body)
		e, rest, err := etcdwire.NextEvent(changes.Events)
		if err != nil || len(rest) > 0 || !bytes.Equal(etcdwire.Bytes(e.KV, 5), value) || !bytes.Equal(etcdwire.Bytes(e.PrevKV, 5), values[key]) {
			t.Fatalf("change %d is not as it was written, with code %d and error %v", i, page.Code, err)
		}
		values[key], request.From = value, revision+1
	}
}
