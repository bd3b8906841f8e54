package host

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A shard goes on without its supervisors, and then nobody would tell its first machine that it has grown: see lone.go.
// So while a supervisor is dead or hung, its replicas offer the machine's file in its place. They change nothing here.
// With two timeouts, this pause still puts an offer well within the time that a lone replica sits out.
const standInAgain = time.Second

// standIn runs in a replica's process until ctx ends.
func (s *site) standIn(ctx context.Context, self topology.Process) {
	if !isReplica(self) || len(s.Machines) > 1 {
		return
	}
	client, err := s.asker()
	if err != nil {
		return // the process has opened the same certificates, and reports that
	}
	defer client.Close()
	var now *site // as the silent supervisor left it
	for wait := askAgain; pause.For(ctx, wait); {
		if len(s.cluster.Latest().Machines) == 1 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		silence := client.Get(asking, self.Machine.AdminAddress, fmt.Sprint("/cluster?after=", math.MaxInt32), nil)
		if cancel(); silence == nil {
			now, wait = nil, askAgain
			continue
		}
		if wait = standInAgain; now == nil {
			now, _ = openSite(string(s.dir)) // or in the next round
		}
		if now != nil {
			now.offerAround(ctx)
		}
	}
}

// offerAround offers the site's file to the machines that have or had replicas, if theirs is older. None waits for another.
func (s *site) offerAround(ctx context.Context) {
	client, err := s.asker()
	if err != nil {
		return
	}
	defer client.Close()
	machines := s.formerLoners()
	for _, m := range adminapi.Stores(s.cluster) {
		if !slices.Contains(machines, m) {
			machines = append(machines, m)
		}
	}
	var offering sync.WaitGroup
	for one := range slices.Chunk(machines, 1) {
		offering.Go(func() { client.offerTo(ctx, one, client.askAll(ctx, one, s.cluster.Generation)) })
	}
	offering.Wait()
}
