package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// leftBehind reads the default shard's history, which no port serves for keys that have moved. dir is a machine's.
func leftBehind(dir string) func(context.Context, string, int64, int64) ([]*clientv3.Event, error) {
	return func(ctx context.Context, prefix string, from, compacted int64) (events []*clientv3.Event, err error) {
		cluster, err := topology.Load(filepath.Join(dir, "cluster.yaml"))
		if err != nil {
			return nil, err
		}
		store, err := trust.Open(cluster.Machines[0].TLS)
		if err != nil {
			return nil, err
		}
		old := livecopy.Connect(cluster, cluster.Default(), store)
		defer old.Client.Close()
		keys := etcdwire.KeyRange([]byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix)))
		copied := compacted - 1<<30 // the new shard starts that far on
		for from <= copied {
			request := shardapi.ChangesRequest{From: from, Ranges: []shardapi.KeyRange{keys}, PrevKV: true, MaxBytes: shardapi.PageBytes}
			reply, err := old.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil)})
			if err != nil {
				return nil, err
			}
			var page pb.WatchResponse
			changes, err := shardapi.ParseChanges(reply.Body)
			if err == nil {
				err = proto.Unmarshal(changes.Events, &page)
			}
			if err != nil {
				return nil, err
			}
			events, from = append(events, page.Events...), changes.Through+1
		}
		return slices.DeleteFunc(events, func(e *clientv3.Event) bool { return e.Kv.ModRevision > copied }), nil
	}
}

// newSplitStage records the keys under /moves/, which are to go from the default shard to one named moved.
func newSplitStage(t *testing.T) (s *stage, split []string) {
	t.Parallel()
	s = &stage{t: t, layout: layout{shard: "moved"}, stopFlood: func() {}, Cluster: harness.Start(t, harness.Options{Config: "shards: [default]"})}
	var err error
	s.load, err = workload.Start(workload.Options{
		Endpoints: s.Endpoints("default"), Prefix: "/moves/", Renewals: *rate, Seed: *seed, Impatient: *impatient, KeepHistory: true, LeftBehind: leftBehind(s.Dir),
	})
	s.must(err)
	t.Cleanup(s.load.Abandon)
	time.Sleep(2 * time.Second) // until leases have begun to expire
	return s, []string{"split", "/moves/", "moved", "--dir", s.Dir}
}

func (s *stage) run(args ...string) {
	if out, err := s.Run(args...); err != nil {
		s.t.Fatalf("%v\n%s", err, out)
	}
}

func TestKeysKeepEveryPromiseWhileASplitMovesThem(t *testing.T) {
	s, split := newSplitStage(t)
	s.run(split...)
	s.serves()
	s.check()
}

// haltAt runs a command of harness.Halting's program until it has halted.
func (s *stage) haltAt(point, program string, args ...string) *exec.Cmd {
	output, err := os.Create(filepath.Join(s.t.TempDir(), "output"))
	s.must(err)
	defer output.Close()
	command := exec.CommandContext(s.t.Context(), program, args...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), harness.HaltVariable+"="+point), output, output
	s.must(command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // the test's end kills it
	s.eventually("the command halts", func() bool {
		text, err := os.ReadFile(output.Name())
		return err == nil && strings.Contains(string(text), harness.Halted)
	})
	return command
}

// The cluster must finish or undo the cutover by itself, and the command must then go on from there.
func TestKeysKeepEveryPromiseWhenASplitIsKilledInItsCutover(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	program := harness.Halting(t)
	t.Parallel()
	for _, point := range []string{harness.Fenced, harness.FencedToLast, harness.Opened, harness.Announced} {
		t.Run(point, func(t *testing.T) {
			s, split := newSplitStage(t)
			s.must(s.haltAt(point, program, split...).Process.Kill())
			died := s.load.Now()
			s.serves()
			t.Log("writes were acknowledged again within", s.load.Now()-died)
			s.run(split...)
			s.serves()
			s.check()
		})
	}
}
