package change

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/split"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Split moves a prefix from its shard to a new one. It adds the shard,
// restarts the routers so that they know it, copies, and hands the keys over,
// which routers follow at once. Then it restarts them again, which ends whatever
// they had sent by the old map, and deletes the old copy.
func Split(ctx context.Context, client *adminapi.Client, n topology.NewShard, out io.Writer) error {
	s := newSession(client, out)
	if err := s.lookHolding(ctx, "split "+n.Prefix+" "+n.Name); err != nil {
		return err
	}
	defer s.hold.Close()
	ctx, steady := s.hold.Guard(ctx), s.hold.Guard(context.WithoutCancel(ctx))
	if err := s.checkOneProtocol(ctx); err != nil {
		return err
	}
	if err := s.addShard(ctx, n); err != nil {
		return err
	}
	if err := s.recallCutover(ctx, s.cluster.Shard(n.Name)); err != nil {
		return err
	}
	shard := s.cluster.Shard(n.Name)
	if shard.Split == topology.Copying {
		if err := s.passVersionOn(ctx, shard); err != nil { // before it gets a part of any TTL lease
			return err
		}
		if err := s.restartRoutersOf(ctx, shard); err != nil {
			return err
		}
		err := s.withMover(s.cluster, n.Name, func(m *split.Mover) error {
			vet := func(ctx context.Context) error { return errors.Join(m.CheckSource(ctx), s.checkRoom(ctx, shard)) }
			return m.Move(ctx, steady, vet, s.announceCutover)
		})
		if err != nil {
			return err
		}
		time.Sleep(reconnectTime) // a small copy ends before clients have found the last router again
	} else if err := s.withMover(s.cluster, n.Name, func(m *split.Mover) error {
		return m.Reopen(ctx, func(ctx context.Context) (bool, error) {
			return s.client.Owns(ctx, shard.From, s.cluster.Ownership(shard))
		})
	}); err != nil {
		return err
	}
	if err := s.restartRoutersOf(ctx, shard); err != nil {
		return err
	}
	if err := s.withMover(s.cluster, n.Name, func(m *split.Mover) error { return m.Purge(ctx) }); err != nil {
		return err
	}
	if err := s.passVersionOn(ctx, shard); err != nil { // an earlier release may have begun the split
		return err
	}
	s.say("%s holds %s. The cluster runs generation %d, which is cluster.yaml in each machine's directory",
		n.Name, shard.Prefixes[0], s.cluster.Generation)
	return nil
}

// passVersionOn gives a new shard the cluster version of the one that it is split off.
func (s *session) passVersionOn(ctx context.Context, shard *topology.Shard) error {
	inForce := s.client.DescribeShard(ctx, shard.From).ClusterVersion()
	if inForce == 0 {
		return fmt.Errorf("no replica of %s answers: start it, and run the command again", shard.From.Name)
	}
	return s.raiseVersion(ctx, s.cluster.Shard(shard.Name), inForce)
}

// withMover lends use a Mover for a shard, as a file has that.
func (s *session) withMover(c *topology.Cluster, shard string, use func(*split.Mover) error) error {
	mover := split.NewMover(c, c.Shard(shard), s.client.Trust, s.say)
	defer mover.Close()
	return use(mover)
}

// checkSplitsFinished refuses while an old shard has a copy of keys that it has given up. A wider split would take those for current.
func (s *session) checkSplitsFinished(ctx context.Context) error {
	for _, shard := range s.cluster.Shards {
		if shard.Split != topology.SplitOff {
			continue
		}
		err := s.withMover(s.cluster, shard.Name, func(m *split.Mover) error {
			if purged, err := m.Purged(ctx); purged || err != nil {
				return err
			}
			return fmt.Errorf("the split of %s is unfinished: first run `keyspace split %[1]s %s` again", shard.Prefixes[0], shard.Name)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addShard leaves every machine that answers with a file that has the shard. Only to add it does it need
// them all: a split that has begun must be able to end, and the old shard refuses any router that is left behind.
func (s *session) addShard(ctx context.Context, n topology.NewShard) error {
	if shard := s.cluster.Shard(n.Name); shard != nil {
		if shard.Split == "" || shard.Prefixes[0] != strings.TrimSuffix(n.Prefix, "/")+"/" {
			return fmt.Errorf("there is already a shard named %s", n.Name)
		}
		return s.awaitMachines(ctx)
	}
	next, err := s.cluster.BeginSplit(n)
	if err != nil {
		return err
	}
	for _, m := range next.Machines {
		if !s.runs(m.Name) {
			return fmt.Errorf("%s does not answer, and a split needs every machine", m.Name)
		}
	}
	if err := s.checkSplitsFinished(ctx); err != nil {
		return err
	}
	if err := s.withMover(next, n.Name, func(m *split.Mover) error { return m.CheckSource(ctx) }); err != nil {
		return err
	}
	done, err := next.EndSplit()
	if err != nil {
		return err
	}
	if err := s.reviewBudgets(ctx, done); err != nil {
		return fmt.Errorf("%w\nNothing has moved. To make room for a new shard, first set budgets in the cluster file", err)
	}
	return s.commit(ctx, next.WithAdmission(s.rulesInForce()))
}

// commit makes a file the cluster's, and waits for the machines to take it.
func (s *session) commit(ctx context.Context, next *topology.Cluster) error {
	text, err := next.WithGeneration(s.cluster.Generation).Encode()
	if err != nil {
		return err
	}
	state, err := s.hold.Commit(ctx, text)
	if err != nil {
		return err
	}
	if err := s.take(state); err != nil {
		return err
	}
	return s.awaitMachines(ctx)
}

// awaitMachines returns once each machine goes by the session's revision of the catalog, or has stopped answering. It forgets those that have.
func (s *session) awaitMachines(ctx context.Context) error {
	return s.await(ctx, tellTimeout, func() error {
		var waiting errgroup.Group
		for _, m := range s.cluster.Machines {
			if s.runs(m.Name) {
				waiting.Go(func() error { return s.client.AwaitRevision(ctx, m, s.state.Revision) })
			}
		}
		err := waiting.Wait()
		if err != nil {
			s.supervisors = s.client.Supervisors(ctx, s.cluster.Machines)
		}
		return err
	})
}

// recallCutover ends a split in the file if both shards say that the keys have changed hands, which a recovered catalog can have forgotten.
func (s *session) recallCutover(ctx context.Context, shard *topology.Shard) error {
	if shard.Split != topology.Copying {
		return nil
	}
	owns, err := s.client.Owns(ctx, shard.From, s.cluster.Ownership(shard))
	if gaveUp := err == nil && !owns; !gaveUp { // the copy reports a shard that is down
		return nil
	}
	return s.withMover(s.cluster, shard.Name, func(m *split.Mover) error {
		if opened, err := m.HasOpened(ctx); !opened {
			return err
		}
		return s.announceCutover(ctx)
	})
}

func (s *session) announceCutover(ctx context.Context) error {
	next, err := s.cluster.EndSplit()
	if err != nil {
		return err
	}
	if err := s.commit(ctx, next); err != nil {
		return fmt.Errorf("some routers cannot reach the keys until the command is run again: %w", err)
	}
	return nil
}

// restartRoutersOf returns once each router that serves the shard has started from the present file.
func (s *session) restartRoutersOf(ctx context.Context, shard *topology.Shard) error {
	shard = s.cluster.Shard(shard.Name)
	return s.restartRoutersWhere(ctx, func(report adminapi.ProcessReport) bool {
		r := s.cluster.Router(report.ID)
		return r != nil && report.OldSettings && slices.ContainsFunc(r.Ports, func(p topology.Port) bool { return p.Serves(shard) })
	})
}
