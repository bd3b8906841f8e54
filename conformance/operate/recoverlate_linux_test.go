package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// An interlude is a command's output, which holds the command up at its first line while something else happens.
type interlude struct {
	strings.Builder
	once  sync.Once
	event func()
}

func (i *interlude) Write(line []byte) (int, error) {
	i.once.Do(i.event)
	return i.Builder.Write(line)
}

// The same happens when a machine returns while the command waits, and lets the change go on.
func TestRecoverSucceedsThoughAChangeOfStripesEndsMeanwhile(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: default, stripes: 2}")
	put(t, client, "old", "v")
	old := f.file().Default().Stripes[0].Replicas
	release := f.holdSwitch(client, 3)
	said := &interlude{event: func() {
		release()
		f.waitUntil("an old stripe to stop", func() bool {
			return !slices.ContainsFunc(old, func(r *topology.Replica) bool { return listening(r.AdminAddress) })
		})
	}}
	if _, err := repair.ByCatalog(t.Context(), f.admin(), "default", "", true, said); err != nil {
		t.Errorf("the shard serves, and the command failed: %v\n%s", err, said)
	}
	expect(t, client, "old", "v")
}

// c misses the switch to two stripes. a keeps its replica of the first, and no disk has the second.
func TestARecoveryKeepsTheWritesOfANewStripeThatSurvives(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: default, stripes: 1}")
	put(t, client, "old", "v")
	release := f.holdSwitch(client, 2)
	f.change("check")
	f.stop("c")
	release()
	f.waitUntil("the change to end", func() bool { return len(f.fileOn("a").Restriping()) == 0 })
	for i := range 40 { // so that each stripe has some
		put(t, client, fmt.Sprint("new/", i), "v")
	}
	shard := f.fileOn("a").Default()
	onA := func(r *topology.Replica) bool { return r.Machine.Name == "a" }
	kept := shard.Stripes[0].Replicas[slices.IndexFunc(shard.Stripes[0].Replicas, onA)]
	f.wipe("b")
	f.stop("a")
	for _, group := range []*topology.Shard{shard, shard.Stripes[1]} {
		check(t, os.RemoveAll(filepath.Join(f.Dir, "a", "data", group.Replicas[slices.IndexFunc(group.Replicas, onA)].ID)))
	}
	f.startEach([]string{"c", "a", "b"})
	f.waitUntil("c to hear of the change", func() bool { return len(f.fileOn("c").Restriping()) == 0 })
	f.awaitReplicasOn("c", "a", "b")

	said := f.change("recover", "--shard", "default", "--accept-data-loss")
	release() // the alarm is in the recovered log
	expect(t, client, "old", "v")
	var lost error
	if got, _ := liveKeys(t, client, "new/"); len(got) == 0 {
		expectWords(t, said, kept.ID+" on a has ")
		lost = errors.New("the shard has none of the acknowledged writes that " + kept.ID + " holds")
	}
	knownbug.Shows(t, "a recovery that goes back to old stripes drops the writes of new ones that survive", lost)
}
