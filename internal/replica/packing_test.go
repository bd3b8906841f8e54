package replica_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func alikeValue(i int) []byte {
	var value []byte
	for field := range 60 {
		value = fmt.Appendf(value, `"field %x":{"same":true},`, field*field*7919)
	}
	return fmt.Appendf(value, "%d", i)
}

// Values that are alike come to take less room, and are still whole for a new client, on a
// replica that was rebuilt from its peers, and after all have replayed their logs.
func TestAShardLearnsToPackItsValues(t *testing.T) {
	const writers = 50
	s, written := startShard(t, roomy), 0
	key := func(i int) string { return fmt.Sprintf("key-%06d", i) }
	stored := func() int64 {
		var status replica.Status
		s.must(json.Unmarshal(s.admin(s.leader(), http.MethodGet, "/status").Body.Bytes(), &status))
		return status.Bytes
	}
	s.await("values to take under a quarter of their size", func() bool {
		before := stored()
		var writing sync.WaitGroup
		for i := written; i < written+writers; i++ {
			writing.Go(func() {
				if reply := s.put(key(i), alikeValue(i)); reply.Code != shardapi.OK {
					t.Errorf("a write failed with code %d", reply.Code)
				}
			})
		}
		writing.Wait()
		written += writers
		return stored()-before < int64(writers*len(alikeValue(0))/4)
	})

	check := func(what string, kvs []etcdwire.KeyValue, err error) {
		t.Helper()
		if err != nil || len(kvs) != writers {
			t.Fatalf("%s has %d values: %v", what, len(kvs), err)
		}
		for _, kv := range kvs {
			var i int
			if _, _ = fmt.Sscanf(string(kv.Key), "key-%d", &i); !bytes.Equal(kv.Value, alikeValue(i)) {
				t.Fatalf("%s has %q under %s", what, kv.Value, kv.Key)
			}
		}
	}
	// The first reads come before the client has the dictionary, and go to every follower.
	checkAll := func() {
		t.Helper()
		last := etcdwire.Op{Key: []byte(key(written - writers)), End: []byte{0}}
		for range 20 {
			reply := s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(last), Bulk: true, MinRevision: int64(written + 1)})
			page, _ := shardapi.ParsePage(reply.Body)
			kvs, err := etcdwire.ParseKeyValues(page.KVs)
			check("a page", kvs, err)
			time.Sleep(time.Millisecond)
		}
		request := shardapi.ChangesRequest{From: int64(written + 2 - writers), Ranges: []shardapi.KeyRange{{}}, MaxBytes: 1 << 20, Wait: 200 * time.Millisecond, Follow: true}
		pages := make(chan []byte, 100)
		s.await("a page of the feed", func() bool {
			s.client.Read(t.Context(), shardclient.Read{
				Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: int64(written + 1), Partial: func(r shardapi.Reply, _ func()) { pages <- r.Body },
			})
			return len(pages) > 0
		})
		kvs, _, err := etcdwire.ParseChanges(<-pages)
		check("the feed", kvs, err)
	}
	checkAll()

	rebuilt := s.replicas()[s.leader().RaftID%3]
	s.wipe(rebuilt)
	s.start(rebuilt)
	s.awaitReady(rebuilt)
	s.client.Close()
	for _, r := range s.replicas() {
		s.stop(r)
	}
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.connect()
	s.awaitReady(s.replicas()...)
	checkAll()
	var compared replica.Check
	s.must(json.Unmarshal(s.admin(s.leader(), http.MethodPost, "/check").Body.Bytes(), &compared))
	if len(compared.Differing) > 0 {
		t.Errorf("replicas differ: %+v", compared)
	}
}
