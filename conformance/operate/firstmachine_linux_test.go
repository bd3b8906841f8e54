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
	for _, how := range []string{"moved copy", "moved init", "init", "init with a peer down"} {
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
			if strings.HasPrefix(how, "moved") {
				f.add("d")
				f.change("move-replica", "default-1", "d")
			}
			put(t, f.Dial(nil, endpoints...), "key", "new")
			f.wipe("a")
			down := how == "init with a peer down"
			if down {
				f.stop("c")
			}
			if how == "moved copy" {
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
			if down {
				f.start("c")
			}
			f.waitReady()
			expect(t, client, "key", "new")
		})
	}
}
