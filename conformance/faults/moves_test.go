package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/harness"
)

// A backup is taken while replicas fail. It must hold the shard as it was at one
// revision, no earlier than the last that had been acknowledged.
func TestBackupBesideFaults(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	s := newStage(t, layout{rate: 1000})
	began := map[string]time.Duration{}
	for i, m := range slices.DeleteFunc(slices.Clone(mishaps), func(m mishap) bool { return m.proxied }) {
		dir := filepath.Join(t.TempDir(), m.name)
		// Every other fault strikes a follower, which the backup would choose and which then falls behind.
		mend := m.begin(s, s.cast()[i%2])
		s.serves()
		if i%3 == 0 {
			mend()
			mend = func() {}
		}
		s.eventually("a backup succeeds beside a replica that is "+m.name, func() bool {
			began[dir] = s.load.Now()
			out, err := s.Run("backup", dir, "--dir", s.Dir)
			t.Log(m.name, s.load.Now()-began[dir], out)
			return err == nil
		})
		mend()
		s.WaitReady()
	}
	s.restoreEach(began, s.check())
}

// restoreEach compares backups of the lease shard, begun at the given times, with the record.
func (s *stage) restoreEach(began map[string]time.Duration, h *history.History) {
	s.KillAll()
	for dir, at := range began {
		restored := harness.Start(s.t, harness.Options{Config: "shards: [leases, {name: events, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--restore", dir}})
		checkRestored(s.t, restored.Client("leases"), "leases", h, at)
		restored.KillAll()
	}
}

func checkRestored(t testing.TB, client *clientv3.Client, shard string, h *history.History, began time.Duration) {
	prefix := "/registry/" + shard + "/check-" // the recorder's keys
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	list, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		t.Fatal(err)
	}
	var newest int64
	got, want := map[string]int64{}, map[string]int64{}
	for _, kv := range list.Kvs {
		got[string(kv.Key)], newest = kv.ModRevision, max(newest, kv.ModRevision)
	}
	for _, op := range h.Ops {
		if op.Wrote && op.Returned < began && op.Revision > newest {
			t.Fatalf("BROKEN: a backup that began at %v ends at revision %d, without %+v", began, newest, op)
		}
	}
	for _, e := range h.Watches[0].Events {
		if e.Key != "" && e.Revision <= newest {
			want[e.Key] = e.Revision * min(e.ID, 1) // 0 once it is deleted
		}
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
		if expired := got[key] == 0 && strings.Contains(key, "/ttl/"); got[key] != want[key] && !expired {
			t.Fatalf("BROKEN: a backup of revision %d has %s at %d, where the log has %d", newest, key, got[key], want[key])
		}
	}
	if ended := <-client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(h.End)); !errors.Is(ended.Err(), rpctypes.ErrCompacted) {
		t.Errorf("BROKEN: a watch from before a restore gets %+v", ended)
	}
}

const (
	group, moving          = "/registry/example.com/", "/registry/example.com/m/"
	groupKeys, raisedEvery = 3000, 500
)

// A parting is a group of keys of which the middle third moves to a new shard. None is ever deleted.
type parting struct {
	t      *testing.T
	ctx    context.Context
	acked  [groupKeys]atomic.Int64 // how often each is known to have been written
	listed atomic.Int64
}

func groupKey(i int) string { return fmt.Sprintf("%s%c/%04d", group, "amz"[i*3/groupKeys], i) }

func (p *parting) raise(client *clientv3.Client, i int) {
	for ; p.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if _, err := client.Put(p.ctx, groupKey(i), "x"); err == nil {
			p.acked[i].Add(1)
		}
	}
}

// list may be refused, but may not be short or stale.
func (p *parting) list(client *clientv3.Client, streamed bool) (*clientv3.GetResponse, error) {
	var floor [groupKeys]int64
	for i := range floor {
		floor[i] = p.acked[i].Load()
	}
	ctx := context.WithoutCancel(p.ctx)
	var list *clientv3.GetResponse
	var err error
	if !streamed {
		list, err = client.Get(ctx, group, clientv3.WithPrefix())
	} else if chunks, failure := client.GetStream(ctx, group, clientv3.WithPrefix()); failure != nil {
		err = failure
	} else {
		time.Sleep(50 * time.Millisecond) // so that the move can come in its midst
		list, err = clientv3.GetStreamToGetResponse(chunks)
	}
	if err != nil {
		return nil, err
	}
	if p.listed.Add(1); len(list.Kvs) != groupKeys || list.Count != groupKeys {
		p.t.Errorf("BROKEN: a list has %d keys and counts %d; streamed: %t", len(list.Kvs), list.Count, streamed)
		return list, nil
	}
	for i, kv := range list.Kvs {
		if string(kv.Key) != groupKey(i) || kv.Version < floor[i] {
			p.t.Errorf("BROKEN: a list has version %d of %s, after %d writes of %s", kv.Version, kv.Key, floor[i], groupKey(i))
			break
		}
	}
	return list, nil
}

// watch must get each version of each key in turn, until it is told that it cannot go on.
func (p *parting) watch(client *clientv3.Client, from *clientv3.GetResponse) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 3*harness.Patience)
	defer cancel()
	versions := map[string]int64{}
	for _, kv := range from.Kvs {
		versions[string(kv.Key)] = kv.Version
	}
	for response := range client.Watch(ctx, group, clientv3.WithPrefix(), clientv3.WithRev(from.Header.Revision+1)) {
		for _, e := range response.Events {
			if versions[string(e.Kv.Key)]++; e.Kv.Version != versions[string(e.Kv.Key)] {
				p.t.Errorf("BROKEN: a wider watch gets %v in place of version %d", e, versions[string(e.Kv.Key)])
				return
			}
		}
	}
	if ctx.Err() != nil {
		p.t.Error("BROKEN: a wider watch stays open, though some of its keys have left")
	}
}

// A prefix leaves a shard under wider lists and watches, while its leaders are killed and paused.
func TestSplitBesideWiderCallsAndFaults(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	for _, class := range []string{"normal", "bulk"} {
		t.Run(class, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Config: fmt.Sprintf("shards: [{name: group, class: %s, prefixes: [%s]}]", class, group)})
			ctx, stop := context.WithCancel(t.Context())
			p := &parting{t: t, ctx: ctx}
			var load sync.WaitGroup
			defer load.Wait()
			defer stop()
			clients := p.begin(c, &load)
			splitBesideFaults(t, c)
			time.Sleep(time.Second)
			stop()
			load.Wait()
			for _, client := range clients {
				if _, err := p.list(client, true); err != nil {
					t.Error(err)
				}
			}
			t.Log(p.listed.Load(), "lists were answered")
		})
	}
}

// begin stores the keys, and starts a writer, a lister and a watcher on each port that reaches them.
func (p *parting) begin(c *harness.Cluster, load *sync.WaitGroup) (clients []*clientv3.Client) {
	for _, port := range slices.Concat(c.Endpoints(""), c.Endpoints("group")) {
		clients = append(clients, c.Dial(nil, port))
	}
	for i := range groupKeys {
		if _, err := clients[0].Put(p.ctx, groupKey(i), strings.Repeat("x", 3000)); err != nil {
			p.t.Fatal(err)
		}
	}
	before, err := p.list(clients[0], false)
	if err != nil {
		p.t.Fatal(err)
	}
	for n, client := range clients {
		for i := n; i < groupKeys; i += raisedEvery {
			load.Go(func() { p.raise(client, i) })
		}
		load.Go(func() { p.watch(client, before) })
		load.Go(func() {
			for i := 0; p.ctx.Err() == nil; i++ {
				if _, err := p.list(client, i%2 == 0); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	return clients
}

// splitBesideFaults runs the command until it succeeds. Faults come at growing intervals.
func splitBesideFaults(t *testing.T, c *harness.Cluster) {
	done := make(chan error, 1)
	go func() {
		var err error
		for deadline := time.Now().Add(2 * harness.Patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			var out string
			if out, err = c.Run("split", moving, "moved", "--dir", c.Dir); err == nil {
				break
			}
			err = fmt.Errorf("%w: %s", err, out)
		}
		done <- err
	}()
	for n := range 1000 {
		select {
		case err := <-done:
			if err != nil {
				t.Fatal(err)
			}
			t.Log("the split ended after", n, "faults")
			c.WaitReady()
			return
		case <-time.After(time.Duration(n+int(*seed%10)) * 100 * time.Millisecond):
		}
		if leader := c.Leader("group"); n%2 == 0 {
			c.Kill(leader)
		} else {
			c.Pause(leader)
			time.Sleep(800 * time.Millisecond)
			c.Resume(leader)
		}
	}
}
