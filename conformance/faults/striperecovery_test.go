package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	switches "example.com/keyspace.git/internal/replica/faults"
)

// The ordering group takes a recovered stripe's first report, and is lost before the stripe has the answer.
func TestOrderingGroupIsLostJustAfterAStripesRecovery(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	config := "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]"
	s := &stage{t: t, Cluster: harness.Start(t, harness.Options{Config: config, Faults: true, Args: []string{"--no-restart"}})}
	order, stripe := []string{"leases-1", "leases-2", "leases-3"}, []string{"leases-s0-1", "leases-s0-2", "leases-s0-3"}
	putInEveryStripe := func() {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		defer cancel()
		for i, client := 0, s.Client("leases"); i < 10; i++ {
			_, err := client.Put(ctx, fmt.Sprint("/registry/leases/", i), "v")
			s.must(err)
		}
	}
	command := func(args ...string) {
		if out, err := s.Run(append(args, "--dir", s.Dir)...); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	loseTwo := func(group []string) {
		command("move-leader", group[2])
		s.Kill(group[:2]...)
		for _, id := range group[:2] {
			s.must(os.RemoveAll(filepath.Join(s.Dir, "data", id)))
		}
		s.Restart(group[:2]...)
	}
	flipStripe := func(on ...switches.Switch) {
		for _, id := range stripe {
			s.flip(id, on...)
		}
	}

	putInEveryStripe()
	before := harness.Shard(s.Status(), "leases").Order[0].Revision
	loseTwo(stripe)
	s.Pause(order...)
	command("recover", "--shard", "leases-s0", "--from", stripe[2], "--accept-data-loss")
	flipStripe(switches.Unordered)
	s.Resume(order...)
	s.WaitFor("the ordering group to take the stripe back", func(status adminapi.Status) bool {
		return slices.ContainsFunc(harness.Shard(status, "leases").Order, func(r adminapi.ReplicaStatus) bool { return r.Revision > before+1<<29 })
	})
	s.Kill(stripe...)
	flipStripe()
	loseTwo(order)
	s.Restart(stripe...)
	s.WaitFor("the stripe to have a leader", func(status adminapi.Status) bool {
		return slices.ContainsFunc(harness.Shard(status, "leases").Replicas[:3], func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" })
	})

	command("recover", "--shard", "leases", "--accept-data-loss")
	s.WaitReady()
	putInEveryStripe()
	command("check")
}
