package operate

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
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
	history := func() []string { return eventsFrom(t, client, first, 3*len(puts)) }
	want := history()
	for _, stripes := range []int{2, 3} {
		f.wantStripes(stripes)
		f.change("apply")
		if got := history(); len(got) != 3*len(puts) || !slices.Equal(got, want) {
			t.Errorf("with %d stripes the events are %q, and they were %q", stripes, got, want)
		}
	}
}

// eventsFrom describes the first events under /a/ from a revision on.
func eventsFrom(t *testing.T, client *clientv3.Client, first int64, count int) (events []string) {
	for heard := range client.Watch(patient(t), "/a/", clientv3.WithPrefix(), clientv3.WithRev(first), clientv3.WithPrevKV()) {
		for _, e := range heard.Events {
			events = append(events, fmt.Sprintf("%v %s %d %s", e.Type, e.Kv.Key, e.Kv.ModRevision, e.PrevKv.GetValue()))
		}
		if len(events) >= count {
			break
		}
	}
	return events
}

// shuffledTxns runs Txns in each stripe whose keys are in no order, and one range delete. It returns their first revision and their events.
func shuffledTxns(t *testing.T, client *clientv3.Client, stripes int) (first int64, events []string) {
	puts, deletes := make([][]clientv3.Op, stripes), make([][]clientv3.Op, stripes)
	const keys = 31
	for i := range keys {
		key := fmt.Sprint("/a/", i*12%keys)
		in := topology.StripeOf([]byte(key), stripes)
		puts[in], deletes[in] = append(puts[in], clientv3.OpPut(key, "v")), slices.Insert(deletes[in], 0, clientv3.OpDelete(key))
	}
	for _, ops := range slices.Concat(puts, deletes, puts) {
		txn, err := client.Txn(patient(t)).Then(ops...).Commit()
		check(t, err)
		first = cmp.Or(first, txn.Header.Revision)
	}
	_, err := client.Delete(patient(t), "/a/", clientv3.WithPrefix())
	check(t, err)
	if events = eventsFrom(t, client, first, 4*keys); len(events) != 4*keys {
		t.Fatalf("the Txns' events are %q", events)
	}
	return first, events
}

func TestOtherStripesKeepTheOrderOfAnEarlierTxnsEvents(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 2)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	first, want := shuffledTxns(t, client, 2)
	for _, stripes := range []int{3, 2} {
		f.wantStripes(stripes)
		f.change("apply")
		if got := eventsFrom(t, client, first, len(want)); !slices.Equal(got, want) {
			t.Errorf("with %d stripes the events are %q, and they were %q", stripes, got, want)
		}
		_, later := shuffledTxns(t, client, stripes)
		want = append(want, later...)
	}
}

func TestStripesThatChangeDuringAnUpgradeKeepAnEarlierTxnsEvents(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [{name: default, stripes: 2}]\n")
	u.stop("a")
	u.start("a") // as this build, whose router then asks replicas of the other
	endpoints := u.waitReady().Endpoints
	first, want := shuffledTxns(t, u.Dial(nil, endpoints...), 2)
	u.wantStripes(3)
	u.change("apply")
	for _, endpoint := range endpoints {
		got := eventsFrom(t, u.Dial(nil, endpoint), first, len(want))
		if !slices.Equal(got, want) {
			t.Errorf("the events at %s are %q, and they were %q", endpoint, got, want)
		}
	}
}
