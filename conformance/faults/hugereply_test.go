package faults

import (
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// The leader is at work on the reply before any of it shows, while its followers run ahead.
func TestOneHugeReplyMovesNoLeader(t *testing.T) {
	const copies, valueBytes = 120, 1 << 20
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client, value := c.Client(""), strings.Repeat("v", valueBytes)
	slowed := func() int {
		return strings.Count(c.Log("default-1")+c.Log("default-2")+c.Log("default-3"), "applies the log slower")
	}
	if _, err := client.Put(t.Context(), "key", value); err != nil {
		t.Fatal(err)
	}
	before, ops := slowed(), append(slices.Repeat([]clientv3.Op{clientv3.OpGet("key")}, copies), clientv3.OpPut("other", ""))
	reply, err := client.Txn(t.Context()).Then(ops...).Commit()
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range reply.Responses[:copies] {
		if string(r.GetResponseRange().Kvs[0].Value) != value {
			t.Fatalf("value %d is not whole", i)
		}
	}
	if n := slowed() - before; n > 0 {
		t.Errorf("a replica was called slow %d times", n)
	}
}
