package etcdapi

import (
	"context"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
)

// One key of each default shard.
const (
	leaseKey   = "/registry/leases/kube-node-lease/node-1"
	eventKey   = "/registry/events/shop/web.1"
	podKey     = "/registry/pods/shop/web"
	nodeKey    = "/registry/minions/node-1"
	defaultKey = "/registry/podtemplates/shop/web"
)

func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, c *clientv3.Client, key, value string, options ...clientv3.OpOption) (revision int64) {
	t.Helper()
	response, err := c.Put(within(t), key, value, options...)
	must(t, err)
	return response.Header.Revision
}

func get(t *testing.T, c *clientv3.Client, key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	t.Helper()
	response, err := c.Get(within(t), key, options...)
	must(t, err)
	return response
}

func grant(t *testing.T, c *clientv3.Client, ttl int64) clientv3.LeaseID {
	t.Helper()
	response, err := c.Grant(within(t), ttl)
	must(t, err)
	return response.ID
}

func keysOf(response *clientv3.GetResponse) (keys []string) {
	for _, kv := range response.Kvs {
		keys = append(keys, string(kv.Key))
	}
	return keys
}

func expectStatus(t *testing.T, err error, code codes.Code, words ...string) {
	t.Helper()
	if status.Code(err) != code {
		t.Fatalf("got %v, want code %v", err, code)
	}
	expectWords(t, err.Error(), words...)
}

func expectWords(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("%q lacks %q", text, word)
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(harness.Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// resumeAtEveryRouter resumes a shard's only replica, and waits until each router serves one of its keys. Until then a router may still take the shard for down.
func resumeAtEveryRouter(t *testing.T, cluster *harness.Cluster, replica, key string) {
	t.Helper()
	cluster.Resume(replica)
	for _, endpoint := range cluster.Endpoints("") {
		expectServed(t, cluster.Dial(nil, endpoint), clientv3.OpGet(key))
	}
}
