package operate

import (
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestFirstStripesKeepTheOrderOfAnEarlierTxnsEvents(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 1)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	var keys []string
	var puts []clientv3.Op
	for i := 9; i >= 0; i-- {
		key := fmt.Sprint("/a/", i)
		keys, puts = append(keys, key), append(puts, clientv3.OpPut(key, "v"))
	}
	txn, err := client.Txn(patient(t)).Then(puts...).Commit()
	check(t, err)
	f.wantStripes(2)
	f.change("apply")

	var got []string
	for _, e := range (<-client.Watch(patient(t), "/a/", clientv3.WithPrefix(), clientv3.WithRev(txn.Header.Revision))).Events {
		got = append(got, string(e.Kv.Key))
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(keys))) {
		t.Fatalf("the events are those of %v", got)
	}
	var reordered error
	if !slices.Equal(got, keys) {
		reordered = fmt.Errorf("the order is %v", got)
	}
	knownbug.Shows(t, "a shard's first stripes reorder the events of an earlier Txn", reordered)
}
