package operate

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAFirstMachineThatKnowsNoOtherDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"moved copy", "moved init", "init", "init with a peer down", "earlier copy", "dropped copy", "unsupervised copy"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.edit(small, "shards: [{name: default, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 1, machines: [a]}]\n")
			f.edit(machine("b")+machine("c"), "")
			run(t, f.Cluster, "plan", f.ConfigFile)
			first, home, saved := read(t, f.ConfigFile), filepath.Join(f.Dir, "a"), filepath.Join(t.TempDir(), "a")
			f.start("a", "--init")
			endpoints := f.waitReady().Endpoints
			f.stop("a")
			check(t, os.CopyFS(saved, os.DirFS(home)))
			f.start("a")
			f.add("b", "c")
			f.edit("replicas: 1", "replicas: 3")
			f.change("apply")
			switch how {
			case "moved copy", "moved init":
				f.add("d")
				f.change("move-replica", "default-1", "d")
			case "dropped copy", "unsupervised copy":
				if how == "unsupervised copy" { // and an earlier release grew the shard
					f.forgetCatalog([]string{"a", "b", "c"})
					f.waitReady()
				}
				f.add("d")
				f.change("replace-machine", "a", "d", "--force")
			case "earlier copy":
				f.asAnEarlierRelease(saved)
			}
			current := f.Dial(nil, f.file().Endpoints(nil)...)
			put(t, current, "key", "new")
			f.wipe("a")
			down := how == "init with a peer down"
			if down {
				f.stop("c")
			}
			resume := func() {}
			if how == "unsupervised copy" {
				resume = f.pauseSupervisors("b", "c", "d")
			}
			if strings.HasSuffix(how, "copy") {
				check(t, os.CopyFS(home, os.DirFS(saved)))
				f.startFrom(first, "a")
			} else {
				old := filepath.Join(t.TempDir(), "old.yaml")
				write(t, old, first)
				f.start("a", "--init", "--config", old)
			}
			client := f.Dial(nil, endpoints...)
			for began := time.Now(); time.Since(began) < 2*twoRoundsOfAsking; time.Sleep(50 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				got, err := client.Get(ctx, "key")
				if cancel(); err == nil && len(got.Kvs) == 0 {
					t.Fatal("a serves a shard of its own")
				}
			}
			if resume(); down {
				f.start("c")
			}
			f.waitReady()
			if how == "dropped copy" || how == "unsupervised copy" {
				client = current
			}
			expect(t, client, "key", "new")
		})
	}
}

func TestALoneReplicaIsFoundedOnlyOnceAnotherMachineAnswers(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [{name: default, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 1, machines: [a]}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("a", "--init")
	f.stop("a")
	f.start("a")
	for range 2 { // longer than it would sit out
		f.expectNeverStarts(f.file().Replica("default-1").Address)
	}
	f.start("b", "--init")
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "first")
}
