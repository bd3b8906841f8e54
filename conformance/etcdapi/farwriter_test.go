package etcdapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

var plainAndStriped = map[string]string{
	"plain":   "shards: [{name: default, replicas: 1}]",
	"striped": "shards: [{name: default, stripes: 2, replicas: 1}]",
}

// Gets of the far client's key overtake its writes, and then wait for them to come again. They share batches with the gets that are timed.
func TestGetsDoNotWaitForAFarWriterOfAnotherKey(t *testing.T) {
	t.Parallel()
	const lag, other = 400 * time.Millisecond, defaultKey + "-other"
	for name, config := range plainAndStriped {
		t.Run(name, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Config: config})
			endpoints := cluster.Endpoints("")
			far, line := dialHeld(t, cluster, endpoints[0])
			near := cluster.Dial(nil, endpoints[1])
			put(t, far, defaultKey, "")
			line.lag.Store(int64(lag))

			ctx, stop := context.WithCancel(t.Context())
			var reading sync.WaitGroup
			var delayed, checksDelayed time.Duration
			reading.Go(func() { timeGets(ctx, t, near, defaultKey, lag) })
			reading.Go(func() { delayed = timeGets(ctx, t, near, other, lag/2) })
			reading.Go(func() { checksDelayed = timeGets(ctx, t, near, "/registry/health", lag/2) })
			began := time.Now()
			for range 2 {
				_, err := far.Put(within(t), defaultKey, "")
				if err != nil {
					t.Error(err)
				}
			}
			stop()
			reading.Wait()
			if took := time.Since(began); max(delayed, checksDelayed) > took/5 {
				t.Errorf("in %v, gets of another key were held up for %v, and health checks for %v", took, delayed, checksDelayed)
			}
		})
	}
}

// timeGets gets a key until ctx ends, and returns the sum of the times that were over a limit.
func timeGets(ctx context.Context, t *testing.T, c *clientv3.Client, key string, limit time.Duration) (delayed time.Duration) {
	for ctx.Err() == nil {
		began := time.Now()
		_, err := c.Get(ctx, key)
		if err != nil && ctx.Err() == nil {
			t.Error(err)
			break
		}
		if took := time.Since(began); took > limit {
			delayed += took
		}
	}
	return delayed
}

func TestASwapIsNotOvertakenByItsOwnGet(t *testing.T) {
	t.Parallel()
	const swaps = 100
	cluster := harness.Start(t, harness.Options{Config: plainAndStriped["plain"]})
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	elsewhere := cluster.Dial(nil, cluster.Endpoints("")[1])
	put(t, client, defaultKey, "")
	swapAfterGetsOf := func(reader *clientv3.Client) {
		for range swaps {
			unchanged := clientv3.Compare(clientv3.ModRevision(defaultKey), "=", get(t, reader, defaultKey).Kvs[0].ModRevision)
			reply, err := client.Txn(within(t)).If(unchanged).Then(clientv3.OpPut(defaultKey, "")).Else(clientv3.OpGet(defaultKey)).Commit()
			if must(t, err); !reply.Succeeded {
				t.Fatal("a swap failed")
			}
		}
	}
	overtaken := regexp.MustCompile(`keyspace_replica_overtaken_writes_total\{.*\} (\d+)`)
	count := func() int {
		response, err := http.Get("http://" + cluster.Status().Shards[0].Replicas[0].Admin + "/metrics")
		must(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		must(t, err)
		n, err := strconv.Atoi(string(overtaken.FindSubmatch(text)[1]))
		must(t, err)
		return n
	}
	swapAfterGetsOf(client)
	if n := count(); n != 0 {
		t.Errorf("%d of %d swaps were sent twice", n, swaps)
	}

	// Stock clients take their machine's two routers in turn. One that has just been slow to answer a probe counts as far, and is overtaken.
	swapAfterGetsOf(elsewhere)
	before := count()
	if before > swaps/2 {
		t.Errorf("%d of %d swaps were sent twice after a get through the machine's other router", before, swaps)
	}

	// A swap that fails at another router does overtake a write, which shows that the metric counts.
	for deadline := time.Now().Add(harness.Patience); count() == before; {
		if time.Now().After(deadline) {
			t.Fatal("no write is counted as overtaken")
		}
		must(t, conflict(within(t), elsewhere, defaultKey))
		put(t, client, defaultKey, "")
	}
}

// The ordering group waits for a silent router for 0.1 s the first time, and four times as long each time after.
func TestListsOfStripesDoNotWaitForARouterThatKeepsStalling(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: plainAndStriped["striped"], Args: []string{"--no-restart"}})
	routers := cluster.Status().Routers
	endpoints := cluster.Endpoints("")
	stalling, elsewhere := cluster.Dial(nil, endpoints[0]), cluster.Dial(nil, endpoints[1])
	for _, stall := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 0} {
		written := put(t, stalling, defaultKey, "")
		must(t, syscall.Kill(routers[0].PID, syscall.SIGSTOP))
		began := time.Now()
		listed, err := elsewhere.Get(within(t), defaultKey, clientv3.WithPrefix())
		took := time.Since(began)
		time.Sleep(stall)
		must(t, errors.Join(err, syscall.Kill(routers[0].PID, syscall.SIGCONT)))
		if listed.Kvs[0].ModRevision != written || took > 1200*time.Millisecond {
			t.Errorf("after a put at revision %d, a list took %v and gave %v", written, took, listed)
		}
	}
}
