package etcdapi

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/objects"
)

// BenchmarkEventPages lists events, which are stored packed, in kubectl's pages.
func BenchmarkEventPages(b *testing.B) {
	const prefix, events, writers, pageKeys = "/registry/events/team/", 100_000, 100, 500
	cluster := harness.New(b, harness.Options{Config: "shards: [default]"})
	cluster.Launch()
	cluster.WaitFor("a leader", func(s adminapi.Status) bool { return len(s.Shards) > 0 && s.Shards[0].Healthy })
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	var writing errgroup.Group
	for writer := range writers {
		writing.Go(func() (err error) {
			maker := objects.NewMaker(objects.Event(), 1)
			for i := writer; i < events && err == nil; i += writers {
				key := fmt.Sprintf("%spod-%07d", prefix, i)
				_, err = client.Put(b.Context(), key, string(maker.Append(nil, []byte(key), objects.Stamp{Sequence: uint64(i)})))
			}
			return err
		})
	}
	if err := writing.Wait(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		listed, revision := 0, int64(0)
		for key, more := prefix, true; more; {
			page, err := client.Get(b.Context(), key, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(pageKeys), clientv3.WithRev(revision))
			if err != nil {
				b.Fatal(err)
			}
			for _, kv := range page.Kvs {
				if _, whole := objects.Verify(kv.Key, kv.Value); !whole {
					b.Fatalf("%s is damaged", kv.Key)
				}
			}
			listed, revision = listed+len(page.Kvs), page.Header.Revision
			key, more = string(page.Kvs[len(page.Kvs)-1].Key)+"\x00", page.More
		}
		if listed != events {
			b.Fatalf("%d of %d were listed", listed, events)
		}
	}
}
