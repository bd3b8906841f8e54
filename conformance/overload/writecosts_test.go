package overload

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestOneWriteCannotHoldUpTheLeaseShard(t *testing.T) {
	const prefix = "/registry/leases/shop/"
	c := harness.Start(t, harness.Options{Config: "shards: [leases, default]"})
	kv := c.Client("leases")
	for i := range 200 { // by which the estimate of a reply goes
		check(t, put(t, kv, fmt.Sprint(prefix, "a/", i), 0))
	}
	for i := range 24 {
		check(t, put(t, kv, fmt.Sprint(prefix, "b/", i), 250_000))
	}
	for i := range 400 { // and by the shard's mean
		check(t, put(t, kv, fmt.Sprint("/registry/leases/bank/", i), 0))
	}
	done := clientv3.OpPut(prefix+"done", "")
	_, err := kv.Txn(t.Context()).Then(done, clientv3.OpGet(prefix, clientv3.WithPrefix())).Commit()
	if err == nil || !strings.Contains(err.Error(), "the response would be too large") {
		t.Errorf("a write that returns 6 MB got %v", err)
	}
	differs := clientv3.Compare(clientv3.Value(prefix+"b/"), "!=", "x").WithPrefix()
	_, err = kv.Txn(t.Context()).If(slices.Repeat([]clientv3.Cmp{differs}, 100)...).Then(done).Commit()
	if err == nil || !strings.Contains(err.Error(), "too large values") {
		t.Errorf("a write that compares 600 MB got %v", err)
	}
	if err := put(t, kv, "/registry/leases/bank/large", 100_000); err != nil {
		t.Errorf("another tenant's large put then got %v", err)
	}
}
