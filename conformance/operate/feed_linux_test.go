package operate

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

const fedValueBytes = 6000

// fedValue differs from the key's other versions in a few bytes, and packs to about two thirds.
func fedValue(key []byte, version int64) []byte {
	random, value := rand.New(rand.NewPCG(uint64(key[len(key)-1]), 0)), make([]byte, fedValueBytes)
	for i := range value {
		value[i] = 'a' + byte(random.IntN(26))
	}
	return append(strconv.AppendInt(value[:100:100], version, 10), value[100:]...)
}

var changesSentLine = regexp.MustCompile(`(?m)^keyspace_replica_changes_sent_bytes_total\S* (\S+)`)

func changesSent(t *testing.T, replicas []adminapi.ReplicaStatus) (sent []float64) {
	for _, r := range replicas {
		response, err := http.Get("http://" + r.Admin + "/metrics")
		check(t, err)
		text, err := io.ReadAll(response.Body)
		check(t, err)
		check(t, response.Body.Close())
		n, err := strconv.ParseFloat(string(changesSentLine.FindSubmatch(text)[1]), 64)
		check(t, err)
		sent = append(sent, n)
	}
	return sent
}

// The stores have addresses of their own, so the router takes them for other machines.
func TestAFeedAcrossMachinesIsSmallAndOutlivesItsReplica(t *testing.T) {
	t.Parallel()
	const prefix, keys = "/registry/events/shop/", 60
	f := newFleet(t)
	write(t, f.ConfigFile, fmt.Sprintf(`port: %d
shards: [events, {name: default, replicas: 1}]
lanes: [{name: main, unified: true, routers: 1, machines: [edge]}]
machines:
  - {name: edge, address: 127.0.0.1, runs: routers}
  - {name: a, address: 127.0.0.2}
  - {name: b, address: 127.0.0.3}
  - {name: c, address: 127.0.0.4}
`, f.Port))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "edge"} {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var seen atomic.Int64
	changes := client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	start := (<-changes).Header.Revision
	next := start + 1
	whole := func(kv *mvccpb.KeyValue, key []byte, version int64) bool {
		return version == 0 && kv == nil || kv.GetVersion() == version && bytes.Equal(kv.Value, fedValue(key, version))
	}
	running.Go(func() {
		for r := range changes {
			for _, e := range r.Events {
				if e.Kv.ModRevision != next || !whole(e.Kv, e.Kv.Key, e.Kv.Version) || !whole(e.PrevKv, e.Kv.Key, e.Kv.Version-1) {
					t.Errorf("in place of revision %d came %d, or its values are wrong", next, e.Kv.ModRevision)
				}
				next = e.Kv.ModRevision + 1
				seen.Add(1)
			}
		}
	})
	var writing sync.RWMutex
	for i := range keys {
		running.Go(func() {
			key := prefix + string(rune('0'+i))
			for version := int64(0); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				writing.RLock()
				// The comparison keeps a write whose outcome was unknown from being made twice.
				_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", version)).
					Then(clientv3.OpPut(key, string(fedValue([]byte(key), version+1)))).Commit()
				writing.RUnlock()
				if err == nil {
					version++
				}
			}
		})
	}
	deliver := func(events int64) {
		goal := seen.Load() + events
		f.waitUntil("more events", func() bool { return seen.Load() >= goal })
	}
	// Writes rest meanwhile, so that both counts are of the same events.
	count := func(replicas []adminapi.ReplicaStatus) (sent []float64, events int64) {
		writing.Lock()
		defer writing.Unlock()
		f.waitUntil("every event", func() bool {
			got, err := client.Get(ctx, prefix)
			return err == nil && got.Header.Revision == start+seen.Load()
		})
		return changesSent(t, replicas), seen.Load()
	}

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		var feeder adminapi.ReplicaStatus
		f.waitUntil("a follower to send less than half of the events' size", func() bool {
			replicas := harness.Shard(f.waitReady(), "events").Replicas
			before, first := count(replicas)
			deliver(300)
			after, last := count(replicas)
			events, total, most := last-first, 0.0, 0.0
			for i, sent := range after {
				if total += sent - before[i]; sent-before[i] > most {
					feeder, most = replicas[i], sent-before[i]
				}
			}
			t.Logf("%s, a %s, sent %.0f of %.0f bytes for %d events", feeder.ID, feeder.Role, most, total, events)
			return feeder.Role == "follower" && total < float64(events*fedValueBytes)
		})
		pid := harness.Find(f.statusOn(feeder.Machine), feeder.ID).PID
		check(t, syscall.Kill(pid, signal))
		func() {
			defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // it may be gone
			deliver(600)
		}()
	}
}
