package router

import (
	"bytes"
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// The shard holds every page of the wide lists, of which there are more than it reads at once.
func TestANarrowListPassesTheWideOnesOfItsFlow(t *testing.T) {
	held, paging := make(chan struct{}), make(chan struct{}, 2*maxPageReads)
	call := callerOf(t, newFakeRouter(t, func(string) fakeShard {
		return fakeShard{read: func(_ context.Context, q shardclient.Read) shardapi.Reply {
			if q.Bulk {
				paging <- struct{}{}
				<-held
			} else if !bytes.Contains(q.Body, []byte("host")) {
				return shardapi.Reply{Code: shardapi.Underpriced}
			}
			return shardapi.Reply{Revision: 1, Body: shardapi.Page{}.Append(nil)}
		}}
	}).newPort(nil))
	list := func(prefix string) <-chan error {
		return call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0")})
	}
	var wide []<-chan error
	for i := range maxPageReads {
		if wide = append(wide, list("/dns/org/example/all")); i < maxPageReads/2 {
			<-paging
		}
	}

	select {
	case err := <-list("/dns/org/example/host"):
		must(t, err)
	case <-time.After(time.Minute):
		t.Error("the narrow list waits for the wide ones")
	}
	close(held)
	for _, answer := range wide {
		must(t, <-answer)
	}
}
