package etcdapi

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

var bigListKeys = flag.Int("list-keys", 5000, "TestManyBigLists: how many values of 7 KB each list has")

// TestManyBigLists has a hundred clients ask one router for every pod at once, with no limit.
func TestManyBigLists(t *testing.T) {
	const clients, valueBytes, perTxn = 100, 7000, 100
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoint := cluster.Endpoints("")[0]
	writer := cluster.Dial(nil, endpoint)
	for first := 0; first < *bigListKeys; first += perTxn {
		var puts []clientv3.Op
		for i := first; i < min(first+perTxn, *bigListKeys); i++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(podKey, i), strings.Repeat("x", valueBytes)))
		}
		_, err := writer.Txn(within(t)).Then(puts...).Commit()
		must(t, err)
	}

	var lists errgroup.Group
	var served, refused atomic.Int64
	began := time.Now()
	for range clients {
		client := cluster.Dial(nil, endpoint)
		lists.Go(func() error {
			list, err := client.Get(t.Context(), podKey, clientv3.WithPrefix())
			switch {
			case errors.Is(err, rpctypes.ErrTooManyRequests):
				refused.Add(1)
			case err != nil:
				return err
			case len(list.Kvs) != *bigListKeys:
				return fmt.Errorf("a list has %d keys", len(list.Kvs))
			default:
				served.Add(1)
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- lists.Wait() }()
	var slowest time.Duration
	for ; len(done) == 0; time.Sleep(10 * time.Millisecond) {
		sent := time.Now()
		put(t, writer, leaseKey, "")
		slowest = max(slowest, time.Since(sent))
	}
	must(t, <-done)

	peak := peakBytes(t, harness.Find(cluster.Status(), "main-a").PID)
	t.Logf("%d served and %d refused in %v; slowest write %v; router's peak %d MiB",
		served.Load(), refused.Load(), time.Since(began).Round(time.Millisecond), slowest.Round(time.Millisecond), peak>>20)
	// Lists that have begun hold half of their 512 MiB, and one response. The collector may let that grow threefold.
	if bound := 3 * (256<<20 + *bigListKeys*valueBytes); served.Load() == 0 || peak > bound {
		t.Errorf("want some lists served within %d MiB", bound>>20)
	}
}

// TestManyBigReplies asks one router for gigabytes at once, in replies whose size it cannot know beforehand.
func TestManyBigReplies(t *testing.T) {
	const keys, valueBytes = 20, 1 << 20
	sorted := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend)}
	fourGets := make([]clientv3.Op, 4)
	for i := range fourGets {
		fourGets[i] = clientv3.OpGet(fmt.Sprint(podKey, i))
	}
	for name, c := range map[string]struct {
		calls, values int
		op            clientv3.Op
	}{
		"gets":          {2400, 1, fourGets[0]},
		"txns":          {600, len(fourGets), clientv3.OpTxn(nil, fourGets, nil)},
		"sorted lists":  {150, keys, clientv3.OpGet(podKey, sorted...)},
		"sorted merges": {150, keys, clientv3.OpGet("/registry/", sorted...)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Config: "shards: [default, pods]"})
			endpoint := cluster.Endpoints("")[0]
			writer := cluster.Dial(nil, endpoint)
			for i := range keys {
				put(t, writer, fmt.Sprint(podKey, i), strings.Repeat("x", valueBytes))
			}
			// A slow network keeps the replies in the router.
			client := cluster.Dial(nil, slowly(t, endpoint))
			var calls errgroup.Group
			var served atomic.Int64
			for range c.calls {
				calls.Go(func() error {
					r, err := client.Do(t.Context(), c.op)
					if errors.Is(err, rpctypes.ErrTooManyRequests) {
						return nil
					}
					if err == nil && (r.Get() == nil || len(r.Get().Kvs) != c.values) && (r.Txn() == nil || len(r.Txn().Responses) != c.values) {
						err = errors.New("a reply lacks values")
					}
					served.Add(1)
					return err
				})
			}
			must(t, calls.Wait())
			peak := peakBytes(t, harness.Find(cluster.Status(), "main-a").PID)
			t.Logf("%d of %d served; router's peak %d MiB", served.Load(), c.calls, peak>>20)
			// The collector may let the 512 MiB double, and needs some slack.
			if bound := 3 * 512 << 20; served.Load() == 0 || peak > bound {
				t.Errorf("want some calls served within %d MiB", bound>>20)
			}
		})
	}
}

// slowly returns the address of a relay for one connection, which soon stops passing replies on for a while.
func slowly(t *testing.T, endpoint string) string {
	return harness.StallingRelay(t, endpoint, func() bool {
		time.Sleep(4 * time.Second)
		return true
	})
}

func peakBytes(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	_, err = fmt.Sscan(rest, &kib)
	must(t, err)
	return kib << 10
}
