package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
)

// behindProxy returns a client of etcd's grpc-proxy, before the unified port of a new cluster.
func behindProxy(t *testing.T) *clientv3.Client {
	return proxyTo(t, harness.Start(t, harness.Options{Config: "shards: [pods]"}))
}

func proxyTo(t *testing.T, cluster *harness.Cluster) *clientv3.Client {
	return proxyToPort(t, cluster, "")
}

func proxyToPort(t *testing.T, cluster *harness.Cluster, shard string) *clientv3.Client {
	port, reservation, err := host.ReservePorts()
	must(t, err)
	t.Cleanup(func() { reservation.Close() })
	proxy := fmt.Sprint("127.0.0.1:", port)
	cluster.Spawn(cluster.EtcdProgram(), "grpc-proxy", "start", "--endpoints="+cluster.Endpoints(shard)[0], "--listen-addr="+proxy,
		"--advertise-client-url="+proxy, "--data-dir="+t.TempDir())
	return cluster.Dial(nil, proxy)
}

func TestAWatchOverShardsEndsBehindTheProxyToo(t *testing.T) {
	t.Parallel()
	client := behindProxy(t)
	put(t, client, podKey, "first")
	narrow := client.Watch(within(t), podKey)
	for range 2 { // the proxy must not join the second to the first
		if heard := <-client.Watch(within(t), "/", clientv3.WithPrefix()); !errors.Is(heard.Err(), rpctypes.ErrCompacted) {
			t.Fatalf("the watch got %v and the error %v", heard.Events, heard.Err())
		}
	}
	put(t, client, podKey, "second")
	if heard := <-narrow; len(heard.Events) != 1 {
		t.Errorf("a watch beside it got the error %v", heard.Err())
	}
}

// The proxy's cache has one compaction revision, and would apply that of the default shard to all.
func TestACompactBehindTheProxySparesAnotherShardsRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: pods, replicas: 1}]"})
	client := proxyTo(t, cluster)
	current := put(t, client, podKey, "kept")
	var revision int64
	for revision <= current {
		revision = put(t, client, "key", "value")
	}
	_, refusal := client.Compact(within(t), revision)
	get(t, client, podKey, clientv3.WithRev(current), clientv3.WithSerializable())
	expectStatus(t, refusal, codes.FailedPrecondition, "grpc-proxy", "straight to a router")
	get(t, cluster.Client(""), "key", clientv3.WithRev(revision-1))

	_, err := cluster.Client("").Compact(within(t), revision)
	must(t, err)
	get(t, client, podKey, clientv3.WithRev(current), clientv3.WithSerializable())

	own := proxyToPort(t, cluster, "pods")
	_, err = own.Compact(within(t), put(t, own, podKey, "later"))
	must(t, err)
}

func TestAPortThatServesASplitOffShardRefusesTheProxysCompact(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	_, err := cluster.Run("split", "/registry/example.com/", "group", "--dir", cluster.Dir)
	must(t, err)
	client := proxyToPort(t, cluster, "default")
	_, err = client.Compact(within(t), get(t, client, defaultKey).Header.Revision)
	expectStatus(t, err, codes.FailedPrecondition, "grpc-proxy")
}

func TestAReadSettlesAPutAtARouterButNotBehindTheProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	must(t, putLate(t, cluster, cluster.Endpoints("")[0]))
	cluster = harness.Start(t, harness.Options{Config: "shards: [default]"})
	proxy := proxyTo(t, cluster)
	put(t, proxy, defaultKey, "") // once it listens
	client, line := dialHeld(t, cluster, proxy.Endpoints()[0])
	call, applied := writingCalls["put"](t, client, cluster.Client(""))
	put(t, client, defaultKey, "")
	line.hold()
	ctx, cancel := context.WithCancel(t.Context())
	var calling sync.WaitGroup
	calling.Go(func() { call(ctx) })
	var request []byte
	eventually(t, "the put to be on the line", func() bool {
		line.mu.Lock()
		defer line.mu.Unlock()
		request = bytes.Clone(line.held.Bytes())
		return bytes.Contains(request, []byte(t.Name()))
	})
	cancel()
	if calling.Wait(); applied() {
		t.Fatal("it was applied before it arrived")
	}
	_, err := line.router.Write(request) // and the cancel stays behind
	must(t, err)
	eventually(t, "the put to land late, as the manual says that it can", applied)
}

// putLate lets a put arrive after its caller has given up, and a read has missed it. It returns an error if that put is applied.
func putLate(t *testing.T, cluster *harness.Cluster, endpoint string) error {
	client, line := dialHeld(t, cluster, endpoint)
	call, applied := writingCalls["put"](t, client, cluster.Client(""))
	put(t, client, defaultKey, "")
	request := line.giveUp(t, call)
	if applied() {
		t.Fatal("it was applied before it arrived")
	}
	var late error
	if line.pass(request); applied() {
		late = errors.New("it was applied after a read had missed it")
	}
	if call(within(t)); !applied() {
		t.Error("the put of a caller that waits was not applied")
	}
	return late
}
