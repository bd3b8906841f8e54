package operate

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestRepairsRefuseAFileThatMisplacesAReplica(t *testing.T) {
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
	refused(t, f.Cluster, "out of date", "cap", "shop", "--rate", "1", "--all-shards", "--config", old)

	f.wipe("b", "c")
	f.start("b")
	f.start("c")
	for file, words := range map[string]string{old: "out of date", ahead: "default-1 runs on d"} {
		refused(t, f.Cluster, words, "recover", "--shard", "default", "--accept-data-loss", "--config", file)
		refused(t, f.Cluster, words, "vouch", "b", "--config", file)
		refused(t, f.Cluster, words, "check", "--config", file)
	}
	f.waitUntil("the recovery", func() bool {
		_, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
		return err == nil
	})
	expectKey()
}

func TestAMoveWithNothingToDoLiftsNoDenial(t *testing.T) {
	t.Parallel()
	g := foundGate(t, noRules)
	client := g.client(nil)
	g.editOwn(noRules, hiding)
	g.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
	refused(t, g.Cluster, "runs a rule that denies", "move-replica", "default-1", "a", "--config", g.ConfigFile)
	expectDenied(t, client, "/secret/a", true)
}

// A command saves its final placement before the first move, with the generation that it is about to spread.
func TestStatusAndBackupTakeTheFileOfAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c", "d", "e")
	f.push(f.file(), "a", "b", "c", "d", "e", "edge")
	for _, generation := range []int{1, 2} {
		ahead := filepath.Join(t.TempDir(), "ahead.yaml")
		text, err := topology.Plan([]byte(read(t, f.ConfigFile)),
			topology.MoveReplica("default-1", "d"), topology.MoveReplica("default-2", "e"), topology.SetGeneration(generation))
		check(t, err)
		write(t, ahead, string(text))
		f.waitUntil("status to say that the shard commits, and that the file is ahead", func() bool {
			table := run(t, f.Cluster, "status", "--config", ahead)
			return !strings.Contains(table, "DOWN") && strings.Contains(table, "has not made")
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
