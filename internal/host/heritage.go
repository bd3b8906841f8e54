package host

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

// A restore keeps the cluster's ID and takes its generation back, so machines that it left behind may run a file
// that looks later. But it begins a later epoch in every log, whichever release made it. So a machine takes the epoch
// of its logs once, shares it with those that run the same file, and heeds no machine from before the last restore that it knows of, or that a machine with replicas tells.

// historyOf returns what a replica's log here belongs to. ok is false if that cannot be read.
func (s *site) historyOf(r *topology.Replica) (history wal.History, ok bool) {
	history, err := wal.PeekHistory(disk.OS(), s.dir.dataDir(r.ID), s.identity(r.Process()))
	return history, err == nil
}

// ownReplicas returns the replicas that the site's file puts on its machine.
func (s *site) ownReplicas() []*topology.Replica {
	return replicasOn(s.cluster, s.cluster.Machine(s.Machines[0]))
}

// replica returns the replica with an ID that runs from the site, or nil.
func (s *site) replica(id string) *topology.Replica {
	for _, machine := range s.Machines {
		if r := s.cluster.ReplicaOn(id, machine); r != nil {
			return r
		}
	}
	return nil
}

// inheritFromLogs is for a directory that has just been founded, or that an earlier release has left.
func (s *site) inheritFromLogs() {
	s.Inherited = true
	for _, r := range s.ownReplicas() {
		history, _ := s.historyOf(r) // its peers know
		s.Heritage.Epoch = max(s.Heritage.Epoch, history.Epoch)
	}
}

// forgetEmptiedEpoch is for a machine whose replicas' files have all been removed, as they are when its restore is given up.
// Peers that run its file give the epoch back.
func (s *site) forgetEmptiedEpoch() {
	replicas := s.ownReplicas()
	if len(replicas) > 0 && !s.isOnlyStore() && !slices.ContainsFunc(replicas, func(r *topology.Replica) bool {
		entries, err := os.ReadDir(s.dir.dataDir(r.ID))
		return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	}) {
		s.Heritage.Epoch, s.Heritage.Restored, s.Restoring = 0, 0, adminapi.Restoring{}
	}
}

// announceEpoch tells the machines that were restored before this one, whose epoch may be lower, in case it is gone before they ask.
func (l *Local) announceEpoch(ctx context.Context) {
	if client, err := l.asker(); err == nil && l.Heritage.Epoch > 0 && !l.whole {
		defer client.Close()
		client.offer(ctx, slices.DeleteFunc(adminapi.Stores(l.cluster), l.runs))
	}
}

// heritageOf returns all that is known to the machines that run a file.
func heritageOf(file *topology.Cluster, answers map[string]adminapi.MachineFile) (known adminapi.Heritage) {
	name := adminapi.LayoutName(file)
	for _, a := range answers {
		if !a.Unconfirmed && a.Layout == name {
			known = known.With(a.Heritage)
		}
	}
	return known
}

// inherit saves what the machine's peers know, unless its file has changed since it was as then.
func (l *Local) inherit(then *site, more adminapi.Heritage) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || l.cluster.Generation != then.cluster.Generation {
		return nil
	}
	return l.addHeritage(more)
}

func (l *Local) addHeritage(more adminapi.Heritage) error {
	all := l.Heritage.With(more)
	if all.Equal(l.Heritage) {
		return nil
	}
	l.Heritage = all
	return l.saveHost()
}

// heeded returns the answers that count here: all but those from before the last restore that the asker has heard of.
func (c asker) heeded(ctx context.Context, answers map[string]adminapi.MachineFile) map[string]adminapi.MachineFile {
	for name, a := range answers {
		if c.site.isStore(name) { // another may be trying a backup out
			*c.known = c.known.With(a.Heritage)
		}
	}
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(_ string, a adminapi.MachineFile) bool { return !a.Unconfirmed && c.isLeftBehind(ctx, a.Heritage) })
	return answers
}

// isLeftBehind reports whether a machine that knows so much is from before the last restore that the asker has heard of.
func (c asker) isLeftBehind(ctx context.Context, knows adminapi.Heritage) bool {
	if knows.Epoch >= c.known.Epoch {
		return false
	}
	since, asked := c.restores[c.known.Epoch]
	if !asked {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		since = c.LastRestore(ctx, c.Cluster, *c.known)
		c.restores[c.known.Epoch] = since
	}
	return knows.Epoch < max(since, c.known.Restored)
}

// candidates returns the files among answers that the site may take. A cluster that is founded anew with its old ID begins no later epoch,
// so one of several machines with replicas hears of a file only from the others, unless it is known to come from --init, which may be a slip.
func (s *site) candidates(answers map[string]adminapi.MachineFile) []*topology.Cluster {
	if !s.unconfirmed && !s.Original && s.isStore(s.Machines[0]) && !s.isOnlyStore() {
		answers = maps.Clone(answers)
		maps.DeleteFunc(answers, func(name string, _ adminapi.MachineFile) bool { return !s.isStore(name) })
	}
	return filesIn(answers)
}

// takesOffer reports whether the site may follow a machine that it did not ask: if their
// data has one history, or if the site's --init may have been a second one.
func (c asker) takesOffer(ctx context.Context, offered *topology.Cluster) bool {
	return c.site.Original && c.site.isOnlyStore() || slices.ContainsFunc(c.site.ownReplicas(), func(r *topology.Replica) bool {
		own, ok := c.site.historyOf(r)
		shard := offered.Shard(r.Shard.Name)
		return ok && shard != nil && slices.ContainsFunc(c.Patient().DescribeShard(ctx, shard).Replicas, func(peer adminapi.ReplicaStatus) bool {
			return peer.Member != r.RaftID && peer.Holds(own.Name())
		})
	})
}

// isStore reports whether the site's file puts a replica on a machine.
func (s *site) isStore(name string) bool {
	return slices.Contains(adminapi.Stores(s.cluster), s.cluster.Machine(name))
}

func (s *site) isOnlyStore() bool {
	return len(adminapi.Stores(s.cluster)) == 1 && s.isStore(s.Machines[0])
}
