package operate

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestRepairsGoByTheCatalogThoughTheFileMisplacesAReplica(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	old, ahead := filepath.Join(t.TempDir(), "old.yaml"), filepath.Join(t.TempDir(), "ahead.yaml")
	write(t, old, read(t, f.ConfigFile))
	f.edit("routers: 1, machines: [edge]}", "routers: 1, machines: [edge]}, {name: more, shards: [default], routers: 1, machines: [edge]}")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.change("move-replica", "default-1", "d")
	back, err := f.edited(topology.MoveReplica("default-1", "a")).Encode()
	check(t, err)
	write(t, ahead, string(back))
	run(t, f.Cluster, "cap", "shop", "--rate", "0", "--all-shards", "--config", old)
	if _, err := f.Dial(nil, f.file().Router("more-a").Ports[0].Address).Put(patient(t), "/registry/pods/shop/a", ""); err == nil || !strings.Contains(err.Error(), "too many") {
		t.Error("a router that the file lacks has no cap:", err)
	}
	f.waitUntil("d to have the key", func() bool { return f.defaultShard().Replicas[0].Keys == 1 })

	f.wipe("b", "c")
	f.start("b")
	f.start("c")
	for _, file := range []string{old, ahead} {
		f.waitUntil("the recovery to find the replica that has moved", func() bool {
			out, _ := f.Run("recover", "--shard", "default", "--config", file)
			return strings.Contains(out, "from the log of default-1")
		})
	}
	f.waitUntil("the recovery", func() bool {
		_, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", old)
		return err == nil
	})
	expectKey()
}

func TestAMoveWithNothingToDoLiftsNoDenial(t *testing.T) {
	t.Parallel()
	g := foundGate(t, noRules)
	client := g.client(nil)
	g.edit(noRules, hiding)
	g.apply()
	g.edit(hiding, noRules)
	refused(t, g.Cluster, "runs a rule that denies", "move-replica", "default-1", "a", "--config", g.ConfigFile)
	expectDenied(t, client, "/secret/a", true)
}

// A command saves its final placement before the first move.
func TestStatusAndBackupTakeTheFileOfAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c", "d", "e")
	for _, generation := range []int{0, 1} {
		ahead := filepath.Join(t.TempDir(), "ahead.yaml")
		text, err := topology.Plan([]byte(read(t, f.ConfigFile)),
			topology.MoveReplica("default-1", "d"), topology.MoveReplica("default-2", "e"), topology.SetGeneration(generation))
		check(t, err)
		write(t, ahead, string(text))
		f.waitUntil("status to say that the shard commits, and that the file is ahead", func() bool {
			table := run(t, f.Cluster, "status", "--config", ahead)
			return !strings.Contains(table, "DOWN") && strings.Contains(table, "3/3") && strings.Contains(table, "has not made")
		})
		f.waitUntil("a replica that has yet to move to lead", func() bool {
			_, err := f.Run("move-leader", "default-1", "--config", f.ConfigFile)
			return err == nil
		})
		dir := t.TempDir()
		if out := run(t, f.Cluster, "backup", dir, "--config", ahead); !strings.Contains(out, `"default": 1 keys`) {
			t.Error("the backup lacks the key:\n", out)
		}
		run(t, f.Cluster, "verify", dir)
	}
}

func TestABackupFollowsReplicasThatMoveWhileItRuns(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
	f.add("d")
	dir := backUp(t, f.ConfigFile, firstLine(sync.OnceFunc(func() { // the default shard is copied last
		for _, args := range [][]string{{"move-replica", "default-1", "d"}, {"move-leader", "default-1"}} {
			f.waitUntil(args[0]+" to succeed", func() bool {
				_, err := f.Run(append(args, "--config", f.ConfigFile)...)
				return err == nil
			})
		}
	})))
	run(t, f.Cluster, "verify", dir)
}
