package overload

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

const nodeLeases = "/registry/leases/kube-node-lease/"

// noise returns a value that does not pack.
func noise(bytes int) string {
	value := make([]byte, bytes)
	_, _ = rand.Read(value) // never fails
	return string(value)
}

// swap writes a key as kube-apiserver does. A revision of 0 creates it.
func swap(t *testing.T, kv clientv3.KV, key string, revision int64, bytes int) (*clientv3.TxnResponse, error) {
	return kv.Txn(t.Context()).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
		Then(clientv3.OpPut(key, noise(bytes))).Else(clientv3.OpGet(key)).Commit()
}

func mustSwap(t *testing.T, kv clientv3.KV, key string, revision int64, bytes int) int64 {
	t.Helper()
	r, err := swap(t, kv, key, revision, bytes)
	if err != nil || !r.Succeeded {
		t.Fatalf("writing %d bytes to %s: %v", bytes, key, err)
	}
	return r.Header.Revision
}

func TestWhatExistsInAFullShardCarriesOnAndLeaves(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, budget: 1MiB}, default]"})
	kv := c.Client("leases")
	const size = 2000
	renewed, leaving := mustSwap(t, kv, nodeLeases+"renewed", 0, 400), mustSwap(t, kv, nodeLeases+"leaving", 0, size)
	var flood []int64 // revisions
	for {
		r, err := swap(t, kv, fmt.Sprint(nodeLeases, len(flood)), 0, size)
		if errors.Is(err, rpctypes.ErrNoSpace) {
			break
		}
		check(t, err)
		flood = append(flood, r.Header.Revision)
	}
	grown := 0
	for i, revision := range flood {
		if _, err := swap(t, kv, fmt.Sprint(nodeLeases, i), revision, 2*size); !errors.Is(err, rpctypes.ErrNoSpace) {
			check(t, err)
			grown++
		}
	}
	if grown == 0 || grown > len(flood)/6 {
		t.Errorf("%d of %d keys could double", grown, len(flood))
	}

	for i := range 100 {
		renewed = mustSwap(t, kv, nodeLeases+"renewed", renewed, 400+i%9)
	}
	mustSwap(t, kv, nodeLeases+"leaving", leaving, size+74)
	mustSwap(t, kv, "/registry/leases/kube-system/quiet", 0, 400)
	_, holders, _ := strings.Cut(run(t, c, "top"), "OF BUDGET\n")
	if !strings.HasPrefix(holders, nodeLeases) {
		t.Errorf("top lists these holders:\n%s", holders)
	}
	_, err := kv.Delete(t.Context(), nodeLeases+"0", clientv3.WithRange(nodeLeases+"9"))
	check(t, err)
	mustSwap(t, kv, nodeLeases+"joins", 0, 400)
}

func TestCapOnNodeLeasesSparesOnlyRenewals(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: "shards: [leases, default]"})
	kv := c.Client("leases")
	revision := mustSwap(t, kv, nodeLeases+"old", 0, 400)
	run(t, c, "cap", "kube-node-lease", "--all-shards", "--rate=0")
	if _, err := swap(t, kv, nodeLeases+"new", 0, 400); !errors.Is(err, rpctypes.ErrTooManyRequests) {
		t.Errorf("a create under the cap: %v", err)
	}
	expectPut(t, kv, nodeLeases+"new", rpctypes.ErrTooManyRequests)
	mustSwap(t, kv, nodeLeases+"old", revision, 404)
}

// The shard sends such requests back to their router with a price, which no client may notice.
func TestCostlyRequestsRunOnceAndAnswerInFull(t *testing.T) {
	const keys, perTxn, large = 5000, 100, 100 << 10
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	kv := c.Client("")
	for first := 0; first < keys; first += perTxn {
		var puts []clientv3.Op
		for i := range perTxn {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/k/", first+i), "v"))
		}
		_, err := kv.Txn(t.Context()).Then(puts...).Commit()
		check(t, err)
	}
	before := mustSwap(t, kv, "/large", 0, large)

	stale, err := swap(t, kv, "/large", 1, 1)
	check(t, err)
	_, err = kv.Put(t.Context(), "/large", "", clientv3.WithIgnoreValue())
	check(t, err)
	listed, err := kv.Txn(t.Context()).Then(clientv3.OpPut("/k/newest", "v"), clientv3.OpGet("/k/", clientv3.WithPrefix())).Commit()
	check(t, err)
	newest, err := kv.Get(t.Context(), "/k/", clientv3.WithLastRev()...)
	check(t, err)
	deleted, err := kv.Delete(t.Context(), "/k/", clientv3.WithPrefix())
	check(t, err)
	none, err := kv.Get(t.Context(), "/k/", clientv3.WithPrefix(), clientv3.WithLimit(1)) // passes all that were deleted
	check(t, err)

	got := fmt.Sprint(len(stale.Responses[0].GetResponseRange().Kvs[0].Value), len(listed.Responses[1].GetResponseRange().Kvs),
		string(newest.Kvs[0].Key), deleted.Deleted, len(none.Kvs), none.Header.Revision-before)
	if want := fmt.Sprint(large, keys+1, "/k/newest", keys+1, 0, 3); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestUnreadListsGiveWayToOthers(t *testing.T) {
	const lists, valueBytes = 600, 1 << 20 // more than a router holds
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoint := c.Endpoints("")[0]
	kv := c.Dial(nil, endpoint)
	for _, key := range []string{"/registry/secrets/deaf/a", "/registry/secrets/other/a", "/registry/secrets/other/b"} {
		check(t, put(t, kv, key, valueBytes))
	}
	address, resume := stallingRelay(t, endpoint)
	deaf := c.Dial(nil, address)
	var unread errgroup.Group
	for range lists {
		unread.Go(func() error {
			_, err := deaf.Get(t.Context(), "/registry/secrets/deaf/", clientv3.WithPrefix())
			return err
		})
	}
	// A router drops any reply that has stood still for 30 s, which would be too late.
	for began, served := time.Now(), 0; served < 30; time.Sleep(100 * time.Millisecond) {
		r, err := kv.Get(t.Context(), "/registry/secrets/other/", clientv3.WithPrefix())
		if err == nil && len(r.Kvs) == 2 {
			served++
		} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
			t.Fatal(err)
		}
		if time.Since(began) > 25*time.Second {
			t.Fatalf("only %d lists were served beside those that nobody reads", served)
		}
	}
	if resume(); unread.Wait() == nil {
		t.Error("none of the unread lists failed")
	}
}

// stallingRelay returns the address of a relay for one connection, which soon stops passing replies on until resume.
func stallingRelay(t *testing.T, endpoint string) (address string, resume func()) {
	resumed := make(chan struct{})
	return harness.StallingRelay(t, endpoint, func() bool {
		select {
		case <-resumed:
			return true
		case <-t.Context().Done():
			return false
		}
	}), func() { close(resumed) }
}
