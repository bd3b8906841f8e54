package operate

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
)

// foundStriped founds a cluster of one shard on a, b and c.
func foundStriped(t *testing.T, stripes int) *fleet {
	f := newFleet(t)
	f.edit(small, fmt.Sprintf("shards: [{name: default, stripes: %d}]\n", stripes))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	return f
}

func (f *fleet) wantStripes(n int) {
	f.edit(regexp.MustCompile(`default, stripes: \d+`).FindString(read(f.t, f.ConfigFile)), fmt.Sprint("default, stripes: ", n))
}

func (f *fleet) filesOfStripes() (folders []string) {
	for _, in := range []string{"data", "moved"} {
		found, _ := filepath.Glob(filepath.Join(f.Dir, "?", in, "*default-*s*")) // the pattern is sound
		folders = append(folders, found...)
	}
	return folders
}

// expectStripes also requires that no other stripe has left files.
func (f *fleet) expectStripes(n int) {
	f.t.Helper()
	if got := harness.Shard(f.waitReady(), "default").Stripes; got != n {
		f.t.Fatalf("the shard has %d stripes, and should have %d", got, n)
	}
	if left := f.filesOfStripes(); len(left) != 3*n || strings.Contains(read(f.t, f.ConfigFile), "outgoing") {
		f.t.Errorf("%d stripes have left %v and this file:\n%s", n, left, read(f.t, f.ConfigFile))
	}
}

func TestStripesChangeUnderLoad(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	f := foundStriped(t, 1)
	const commonMultiple = 6 // of the numbers below, so that the keys of a transaction stay together
	load, err := workload.Start(workload.Options{Endpoints: f.waitReady().Endpoints, Prefix: "/load/", Renewals: 200, Mix: workload.Varied, Seed: 1, Stripes: commonMultiple})
	check(t, err)
	defer load.Abandon()
	for _, n := range []int{2, 3, 1} {
		f.wantStripes(n)
		f.change("apply")
		f.expectStripes(n)
	}
	h, err := load.Finish()
	check(t, err)
	t.Log(h, h.Service(0, load.Now()), h.Lists())
	for _, violation := range h.Check() {
		t.Error(violation)
	}
	run(t, f.Cluster, "check", "--config", f.ConfigFile)
}

// applyInBackground returns once the machines run both editions.
func (f *fleet) applyInBackground() *harness.Process {
	p := f.Spawn(f.Executable, "apply", "--config", f.ConfigFile)
	f.waitUntil("the change to begin", func() bool { return strings.Contains(read(f.t, f.ConfigFile), "outgoing") })
	return p
}

// holdSwitch begins a change, which an alarm keeps from switching.
func (f *fleet) holdSwitch(client *clientv3.Client, stripes int) (release func()) {
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		request := &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(patient(f.t), request, grpc.WaitForReady(true))
		check(f.t, err)
	}
	alarm(pb.AlarmRequest_ACTIVATE)
	f.wantStripes(stripes)
	f.applyInBackground().Signal(syscall.SIGKILL) // the cluster goes on without the command
	f.waitUntil("the switch to wait", func() bool {
		return strings.Contains(run(f.t, f.Cluster, "status", "--config", f.ConfigFile), "it has an alarm")
	})
	return func() { alarm(pb.AlarmRequest_DEACTIVATE) }
}

func TestAShardIsRecoveredDuringAChangeOfStripesAndAfterIt(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 2)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	stir(t, client, rand.New(rand.NewPCG(5, 6)), 0)
	want, _ := liveKeys(t, client, "/a/")
	loseAndRecover := func(replicas string) {
		f.change("check") // so the survivor has everything
		f.stopEach([]string{"b", "c"})
		lost, _ := filepath.Glob(filepath.Join(f.Dir, "[bc]", "data", replicas)) // the pattern is sound
		for _, folder := range lost {
			check(t, os.RemoveAll(folder))
		}
		f.startEach([]string{"b", "c"})
		f.waitUntil("the recovery", func() bool {
			out, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
			t.Log(out)
			return err == nil
		})
		f.waitReady()
	}
	release := f.holdSwitch(client, 3)
	loseAndRecover("default-s*")
	release()
	f.change("apply")
	f.expectStripes(3)
	loseAndRecover("default-*")
	got, _ := liveKeys(t, client, "/a/")
	sameKeys(t, "after two recoveries", got, want)
}

// A backup is taken in the middle. The change is then called off, and made again with a machine down.
func TestAChangeOfStripesKeepsHistoryAndBackups(t *testing.T) {
	t.Parallel()
	f, dice := foundStriped(t, 2), rand.New(rand.NewPCG(3, 4))
	client, archive, backup := f.Dial(nil, f.waitReady().Endpoints...), filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "backup")
	f.Spawn(f.Executable, "backup", "--follow", archive, "--config", f.ConfigFile)
	lease, err := client.Grant(patient(t), 3600)
	check(t, err)
	stirred := func() (map[string]string, int64) {
		stir(t, client, dice, lease.ID)
		return liveKeys(t, client, "/a/")
	}
	oldest, compacted := stirred()
	_, err = client.Compact(patient(t), compacted)
	check(t, err)
	saved, revision := stirred()
	history := eventsBetween(t, client, compacted, saved)

	release := f.holdSwitch(client, 4)
	f.change("check")
	f.change("backup", backup)
	f.wantStripes(5)
	refused(t, f.Cluster, "changing already", "apply", "--config", f.ConfigFile)
	f.wantStripes(2)
	expectWords(t, f.change("apply"), "keeps `stripes: 2`")
	release()
	f.expectStripes(2)

	f.wantStripes(3)
	applying := f.applyInBackground()
	f.waitUntil("the new stripes to run", func() bool {
		out, err := f.Run("check", "--config", f.ConfigFile)
		return err == nil && strings.Contains(out, "-s2-3")
	})
	f.stop("c")
	check(t, applying.Wait())
	f.start("c")
	f.waitUntil("c to drop the old stripes", func() bool { return len(f.filesOfStripes()) == 3*3 })
	f.expectStripes(3)

	if again := eventsBetween(t, client, compacted, saved); !slices.Equal(again, history) {
		t.Errorf("the %d events of revisions %d to %d have become %d others", len(history), compacted, revision, len(again))
	}
	past, err := client.Get(patient(t), "/a/", clientv3.WithPrefix(), clientv3.WithRev(compacted))
	if check(t, err); len(past.Kvs) != len(oldest) || slices.ContainsFunc(past.Kvs, func(kv *mvccpb.KeyValue) bool { return oldest[string(kv.Key)] != describeKey(kv) }) {
		t.Error("the keys at the compaction differ")
	}
	_, err = client.Revoke(patient(t), lease.ID)
	check(t, err)
	latest, _ := stirred()
	for key, described := range latest {
		if strings.Contains(described, fmt.Sprint(lease.ID)) {
			t.Errorf("%s has outlasted its lease", key)
		}
	}
	f.waitUntil("the archive to go on", func() bool {
		listing, err := f.Run("list", "--json", archive, "/a/") // it fails during the gap
		return err == nil && maps.Equal(listedKeys(t, listing), latest)
	})
	f.change("check")

	restored, _ := liveKeys(t, harness.Start(t, harness.Options{Config: loneDefault, Args: []string{"--restore", backup}}).Client(""), "/a/")
	sameKeys(t, "from the middle of the change", restored, saved)
	restored, _ = liveKeys(t, restoreMoment(t, f.Cluster, loneDefault, archive).Client(""), "/a/")
	sameKeys(t, "from after the change", restored, latest)
}

// eventsBetween watches from a revision until it has seen the last change that some keys show.
func eventsBetween(t *testing.T, client *clientv3.Client, from int64, keys map[string]string) (events []string) {
	var last int64
	for _, described := range keys {
		var create, mod int64
		_, err := fmt.Sscan(described, &create, &mod)
		check(t, err)
		last = max(last, mod)
	}
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	for response := range client.Watch(ctx, "/a/", clientv3.WithPrefix(), clientv3.WithRev(from+1), clientv3.WithPrevKV()) {
		for _, e := range response.Events {
			if events = append(events, fmt.Sprint(e.Type, e.Kv, e.PrevKv)); e.Kv.ModRevision == last {
				return events
			}
		}
	}
	t.Fatal("the watch ended before revision", last)
	return nil
}

func TestStatusSaysToCallOffAChangeWhoseNewStripesHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 1)
	f.holdSwitch(f.Dial(nil, f.waitReady().Endpoints...), 2)
	f.change("check") // so every new replica has begun its log
	f.stopEach([]string{"b", "c"})
	lost, _ := filepath.Glob(filepath.Join(f.Dir, "[bc]", "data", "default-e*")) // the pattern is sound
	for _, folder := range lost {
		check(t, os.RemoveAll(folder))
	}
	f.startEach([]string{"b", "c"})
	var table string
	f.waitUntil("status to give advice", func() bool {
		table = run(t, f.Cluster, "status", "--config", f.ConfigFile)
		return strings.Contains(table, "has no leader")
	})
	if strings.Contains(table, "keyspace recover") || !strings.Contains(table, "call the change of stripes off") {
		t.Error(table)
	}
}
