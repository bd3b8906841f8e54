package etcdapi

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

const (
	sales     = "/registry/example.com/sales/"
	coldSales = sales + "cold/"
	wider     = "/registry/example.com/"
)

var (
	splitArgs = []string{"split", sales, "sales", "--dir"}
	splitKeys = flag.Int("split-keys", 3000, "TestSplit: how many values of 1 to 2 KB move; a multiple of 100")
)

// A counter is a key that one client raises by compare-and-swap, so that its version says how many writes ran.
type counter struct {
	key                    string
	client                 *clientv3.Client
	acknowledged, inDoubt  int64
	refused, heardRevision int64
	longestGap             time.Duration
}

func (c *counter) run(ctx context.Context, stop *atomic.Bool) error {
	for last := time.Now(); !stop.Load(); time.Sleep(2 * time.Millisecond) {
		err := c.raise(ctx)
		switch {
		case err == nil:
			c.longestGap, last = max(c.longestGap, time.Since(last)), time.Now()
		case errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, rpctypes.ErrNoLeader):
			c.refused++
		case errors.Is(err, rpctypes.ErrTimeout) || status.Code(err) == codes.Unavailable:
			c.inDoubt++
		default:
			return fmt.Errorf("%s: %w", c.key, err)
		}
	}
	return c.raise(ctx)
}

func (c *counter) raise(ctx context.Context) error {
	read, err := c.client.Get(ctx, c.key)
	if err != nil {
		return err
	}
	var version, modified int64
	for _, kv := range read.Kvs {
		version, modified = kv.Version, kv.ModRevision
	}
	if version < c.acknowledged || version > c.acknowledged+c.inDoubt || read.Header.Revision < c.heardRevision {
		return fmt.Errorf("version %d at revision %d, after %d writes up to revision %d and %d in doubt",
			version, read.Header.Revision, c.acknowledged, c.heardRevision, c.inDoubt)
	}
	swap, err := c.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(c.key), "=", modified)).
		Then(clientv3.OpPut(c.key, strconv.FormatInt(version+1, 10))).Commit()
	if err != nil {
		return err
	}
	if !swap.Succeeded && c.inDoubt == 0 || swap.Header.Revision < read.Header.Revision {
		return fmt.Errorf("a swap from %v gave %v", read, swap)
	}
	if c.heardRevision = swap.Header.Revision; swap.Succeeded {
		c.acknowledged++
	}
	return nil
}

// follow watches a counter as a controller would, listing again when it is told to.
func follow(ctx context.Context, client *clientv3.Client, key string, seen *atomic.Int64) error {
	for ctx.Err() == nil {
		list, err := client.Get(ctx, key)
		if err != nil {
			continue
		}
		for _, kv := range list.Kvs {
			seen.Store(kv.Version)
		}
		for changes := range client.Watch(ctx, key, clientv3.WithRev(list.Header.Revision+1)) {
			if err := changes.Err(); err != nil && !errors.Is(err, rpctypes.ErrCompacted) && ctx.Err() == nil {
				return err
			}
			for _, event := range changes.Events {
				if event.Kv.Version != seen.Add(1) {
					return fmt.Errorf("the watch gave %v in place of version %d", event, seen.Load())
				}
			}
		}
	}
	return nil
}

// watchWidely watches more than the keys that move. It must be told that it cannot go on, and never that they were deleted.
func watchWidely(ctx context.Context, client *clientv3.Client, prefix string, from int64) (err error) {
	for changes := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(from)) {
		if i := slices.IndexFunc(changes.Events, func(e *clientv3.Event) bool { return e.Type == clientv3.EventTypeDelete }); i >= 0 {
			return fmt.Errorf("a watch of %s heard that %s was deleted", prefix, changes.Events[i].Kv.Key)
		}
		err = changes.Err()
	}
	if !strings.Contains(fmt.Sprint(err), "spans shards") {
		return fmt.Errorf("a watch of %s ended with: %w", prefix, err)
	}
	return nil
}

// underLoad runs change beside counters in and outside the prefix, on both ports
// that reach it, and then checks that the new shard has every key.
func underLoad(t *testing.T, cluster *harness.Cluster, from string, change func()) (counters []*counter) {
	unified, bySource := cluster.Client(""), cluster.Client(from)
	for first := 0; first < *splitKeys; first += 100 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(coldSales, first+i), strings.Repeat(fmt.Sprint(i), 1000)))
		}
		_, err := unified.Txn(within(t)).Then(puts...).Commit()
		must(t, err)
	}
	leases := map[*clientv3.Client]clientv3.LeaseID{unified: grant(t, unified, 3600), bySource: grant(t, bySource, 3600)}
	for client, lease := range leases {
		put(t, client, fmt.Sprint(coldSales, "leased-", lease), "", clientv3.WithLease(lease))
	}
	before := get(t, unified, coldSales, clientv3.WithPrefix())

	var stop atomic.Bool
	var seen [2]atomic.Int64
	var writers, watchers errgroup.Group
	watching, stopWatching := context.WithCancel(t.Context())
	defer stopWatching()
	for i, key := range []string{sales + "a", sales + "b", strings.TrimSuffix(sales, "/"), "/registry/example.com/salesmen/a", leaseKey} {
		c := &counter{key: key, client: []*clientv3.Client{unified, bySource}[i%2]}
		counters = append(counters, c)
		writers.Go(func() error { return c.run(t.Context(), &stop) })
		if i < len(seen) {
			watchers.Go(func() error { return follow(watching, c.client, key, &seen[i]) })
		}
	}
	var wide errgroup.Group
	// clientv3 repeats one watch's refusal to others on its stream as they end, so this one has a client of its own.
	apart := cluster.Client(from)
	wide.Go(func() error { return watchWidely(t.Context(), apart, wider, before.Header.Revision) })
	change()
	stop.Store(true)
	must(t, writers.Wait())
	for i := range seen {
		want := get(t, unified, counters[i].key).Kvs[0].Version
		eventually(t, "a watcher to catch up", func() bool { return seen[i].Load() == want })
	}
	stopWatching()
	must(t, watchers.Wait())

	after := get(t, cluster.Client("sales"), coldSales, clientv3.WithPrefix())
	if after.Header = before.Header; !proto.Equal((*pb.RangeResponse)(before), (*pb.RangeResponse)(after)) {
		t.Errorf("the new shard has %d keys of %d, or has changed some", after.Count, before.Count)
	}
	cluster.WaitFor("the old shard to be left with one key", func(s adminapi.Status) bool {
		return !slices.ContainsFunc(harness.Shard(s, from).Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys != 1 })
	})
	all := *splitKeys + len(leases) + len(counters)
	if slices.Contains(harness.Shard(cluster.Status(), from).Prefixes, wider+"salesmen/") {
		_, err := bySource.Get(within(t), wider, clientv3.WithPrefix()) // the keys between its prefixes are not this port's
		expectWords(t, fmt.Sprint(err), "spans shards", "default")
	} else if got := keysOf(get(t, bySource, wider, clientv3.WithPrefix())); len(got) != all-1 || !slices.IsSorted(got) {
		t.Errorf("the old port lists %d keys under %s, want %d in order: all but the node's lease", len(got), wider, all-1)
	}
	if got := keysOf(get(t, unified, "/", clientv3.WithPrefix())); len(got) != all || !slices.IsSorted(got) {
		t.Errorf("the unified port lists %d keys, want %d in order", len(got), all)
	}
	_, err := bySource.Get(within(t), "/", clientv3.WithPrefix())
	expectWords(t, fmt.Sprint(err), "spans shards", "leases")
	_, err = bySource.Delete(within(t), wider, clientv3.WithPrefix())
	expectWords(t, fmt.Sprint(err), "spans shards", from, "sales")
	must(t, watchWidely(within(t), cluster.Client(from), wider, before.Header.Revision))
	must(t, wide.Wait())
	for client, lease := range leases {
		_, err := client.Revoke(within(t), lease)
		must(t, err)
		if get(t, unified, fmt.Sprint(coldSales, "leased-", lease)).Count != 0 {
			t.Error("a moved key outlives its lease")
		}
	}
	put(t, bySource, sales+"brief", "", clientv3.WithLease(grant(t, bySource, 2)))
	eventually(t, "a lease of the old port to take a key with it", func() bool { return get(t, unified, sales+"brief").Count == 0 })
	return counters
}

func mustSplit(t *testing.T, cluster *harness.Cluster) {
	out, err := cluster.Run(append(splitArgs, cluster.Dir)...)
	t.Log(out)
	must(t, err)
}

func splitsSmoothly(t *testing.T, cluster *harness.Cluster, from string) {
	for _, c := range underLoad(t, cluster, from, func() { mustSplit(t, cluster) }) {
		t.Logf("%s: %d writes, longest gap %v", c.key, c.acknowledged, c.longestGap.Round(time.Millisecond))
		if c.refused+c.inDoubt > 0 {
			t.Errorf("%s: %d calls were refused and %d are in doubt", c.key, c.refused, c.inDoubt)
		}
	}
}

func TestSplit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	splitsSmoothly(t, cluster, "default")

	for args, want := range map[string]string{
		"/registry/pods/shop/ shop": "only a part of /registry/pods/",
		"/registry/pods/ shop":      "to itself already",
		"/registry/secrets/ pods":   "already a shard named pods",
		"/registry/secrets/ ../up":  "must start with a letter",
		"/ all":                     "whole path segments",
	} {
		out, err := cluster.Run(strings.Fields("split --dir " + cluster.Dir + " " + args)...)
		if expectWords(t, out, want); err == nil {
			t.Errorf("split %s succeeded", args)
		}
	}

	endpoints := cluster.Endpoints("events")
	cluster.KillAll()
	cluster.Up()
	if got := get(t, cluster.Client(""), coldSales, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count; got != int64(*splitKeys) {
		t.Errorf("after a restart there are %d keys", got)
	}
	if now := cluster.Endpoints("events"); !slices.Equal(now, endpoints) {
		t.Errorf("a restart moved a port from %v to %v", endpoints, now)
	}
}

func TestSplitOfAShardThatWasSplitOff(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [leases, default]"})
	_, err := cluster.Run("split", "/registry/example.com/", "group", "--dir", cluster.Dir)
	must(t, err)
	splitsSmoothly(t, cluster, "group")
	if get(t, cluster.Client("default"), sales+"a").Count != 1 {
		t.Error("the first shard's port no longer reaches the keys")
	}
}

// TestSplitInterrupted kills the command at each stage, often with a leader, and runs it again.
func TestSplitInterrupted(t *testing.T) {
	t.Parallel()
	for from, entry := range map[string]string{
		"default": "default",
		"group":   "{name: group, prefixes: [" + sales + ", /registry/example.com/salesmen/]}",
	} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			splitInterrupted(t, harness.Start(t, harness.Options{Config: "{machines: [a, b, c], shards: [leases, " + entry + "]}"}), from)
		})
	}
}

func splitInterrupted(t *testing.T, cluster *harness.Cluster, from string) {
	random := rand.New(rand.NewPCG(3, 4))
	interrupt := func(line string, delay time.Duration) (printed bool) {
		cmd := exec.Command(cluster.Executable, append(splitArgs, cluster.Dir)...)
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		for lines := bufio.NewScanner(out); !printed && lines.Scan(); {
			printed = strings.Contains(lines.Text(), line)
		}
		time.Sleep(delay)
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if shard := []string{from, "sales", ""}[random.IntN(3)]; shard != "" {
			cluster.Kill(cluster.Leader(shard))
		}
		cluster.WaitReady()
		return printed
	}
	underLoad(t, cluster, from, func() {
		interrupt("restarting", 0)
		interrupt("restarting", 10*time.Millisecond)
		interrupt("copied", 0)
		// Later and later into the cutover, until one attempt has got through it.
		for delay := time.Millisecond; interrupt("verified", delay); delay += delay / 2 {
			t.Logf("killed %v after verifying", delay)
		}
		mustSplit(t, cluster)
	})
}
