package operate

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// awaitReplicasOn waits until the default shard's replicas on some machines answer, as the first of those has them.
func (f *fleet) awaitReplicasOn(names ...string) {
	f.waitUntil("the replicas to start", func() bool {
		shard := harness.Shard(f.statusOn(names[0]), "default")
		return !slices.ContainsFunc(slices.Concat(shard.Replicas, shard.Order), func(r adminapi.ReplicaStatus) bool {
			return r.Role == adminapi.RoleDown && slices.Contains(names, r.Machine)
		})
	})
}

func TestRecoverDoesNotForkAShardThatHasMovedOn(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c", "d")
	client := f.Dial(nil, f.waitReady().Endpoints...)
	f.stop("c")
	f.change("move-replica", "default-3", "d")
	put(t, client, "key", "later")
	f.stopEach([]string{"a", "d", "edge"})
	f.wipe("b")
	f.startEach([]string{"c", "b"})
	f.awaitReplicasOn("c", "b")
	refused(t, f.Cluster, "do not answer (a,d)", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
	f.startEach([]string{"a", "d", "edge"})
	expect(t, client, "key", "later")
}

// c misses the end of a change of stripes, and a is away for the recovery.
func TestAMachineThatReturnsDoesNotUndoARecovery(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [{name: default, stripes: 1}]\nlanes: [{name: main, unified: true, routers: 3}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "old", "v")
	release := f.holdSwitch(client, 2)
	f.change("check")
	f.stop("c")
	release()
	f.waitUntil("the change to end", func() bool { return len(f.fileOn("a").Restriping()) == 0 })
	f.stop("a")
	f.wipe("b")
	f.startEach([]string{"c", "b"})
	f.awaitReplicasOn("c", "b")
	out := f.change("recover", "--shard", "default", "--accept-data-loss")
	release() // the alarm is in the recovered log
	put(t, client, "new", "v")
	f.start("a")
	f.waitReadyOn("c", 1)
	expect(t, client, "old", "v")
	expect(t, client, "new", "v")
	if !strings.Contains(out, "is called off") {
		t.Error("the command does not say that the change of stripes is called off")
	}
}
