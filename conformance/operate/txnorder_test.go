package operate

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestFirstStripesKeepTheOrderOfAnEarlierTxnsEvents(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 1)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	var puts, deletes []clientv3.Op
	for i := 9; i >= 0; i-- {
		key := fmt.Sprint("/a/", i)
		puts, deletes = append(puts, clientv3.OpPut(key, "v")), append(deletes, clientv3.OpDelete(key))
	}
	var first int64
	for _, ops := range [][]clientv3.Op{puts, deletes, puts} {
		txn, err := client.Txn(patient(t)).Then(ops...).Commit()
		check(t, err)
		first = cmp.Or(first, txn.Header.Revision)
	}
	history := func() (events []string) {
		for heard := range client.Watch(patient(t), "/a/", clientv3.WithPrefix(), clientv3.WithRev(first), clientv3.WithPrevKV()) {
			for _, e := range heard.Events {
				events = append(events, fmt.Sprintf("%v %s %d %s", e.Type, e.Kv.Key, e.Kv.ModRevision, e.PrevKv.GetValue()))
			}
			if len(events) >= 3*len(puts) {
				break
			}
		}
		return events
	}
	want := history()
	for _, stripes := range []int{2, 3} {
		f.wantStripes(stripes)
		f.change("apply")
		if got := history(); len(got) != 3*len(puts) || !slices.Equal(got, want) {
			t.Errorf("with %d stripes the events are %q, and they were %q", stripes, got, want)
		}
	}
}
