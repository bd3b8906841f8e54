package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/version"
)

// foundingMark is present from before the first replica is founded until
// cluster.yaml is durable. No process has run on the data while it stands
// alone, so an interrupted founding can be thrown away and done again.
const foundingMark = "founding"

// restoringMark is the content of the foundingMark in a restore. It is empty otherwise.
const restoringMark = "restore"

// checkNotHalfFounded keeps what an interrupted founding has left from being served, and an interrupted restore from giving way to an empty cluster.
func (d dir) checkNotHalfFounded(founds, restores bool) error {
	switch mark, err := os.ReadFile(d.path(foundingMark)); {
	case errors.Is(err, fs.ErrNotExist) || restores:
		return nil
	case err != nil:
		return err
	case string(mark) == restoringMark:
		return fmt.Errorf("the restore into %s did not finish: repeat it, or use a new directory", d)
	case !founds:
		return fmt.Errorf("the first start in %s did not finish: repeat it with --init or --restore, or use a new directory", d)
	}
	return nil
}

// A restored replica takes a core or two for as long as its copy lasts.
const foundedAtOnce = 4

// A Founder makes the files of one replica of a new cluster, as replica.Found does. Several calls run at once.
type Founder func(c *topology.Cluster, id, dataDir string) error

// found creates the site's replicas. It is for a directory with no cluster.yaml.
func (s *site) found(founder Founder, restores bool) error {
	mark := s.dir.path(foundingMark)
	if _, err := os.Stat(mark); errors.Is(err, fs.ErrNotExist) {
		if entries, err := os.ReadDir(s.dir.path("data")); err != nil || len(entries) > 0 {
			return errors.Join(err, fmt.Errorf("%s holds data but has no cluster.yaml: put that file back, or use a new directory", s.dir))
		}
	}
	var content []byte
	if restores {
		content = []byte(restoringMark)
	}
	if err := s.dir.writeFile(mark, content); err != nil {
		return err
	}
	// The folder itself stays, since it may be a disk of its own.
	abandoned, err := os.ReadDir(s.dir.path("data"))
	for _, entry := range abandoned {
		err = errors.Join(err, os.RemoveAll(s.dir.dataDir(entry.Name())))
	}
	if err != nil {
		return err
	}
	var founding errgroup.Group
	founding.SetLimit(foundedAtOnce)
	for _, m := range s.processes() {
		if m.Kind == topology.ReplicaKind {
			founding.Go(func() error {
				if err := founder(s.cluster, m.ID, s.dir.dataDir(m.ID)); err != nil {
					return fmt.Errorf("found %s: %w", m.ID, err)
				}
				return nil
			})
		}
	}
	return founding.Wait()
}

// unfoundedGroups returns those that a split or a change of stripes has just added. A machine
// that hears late of one that has run must copy it, as if it had lost its disk.
func (s *site) unfoundedGroups(ctx context.Context, client *adminapi.Client, before *site) []*topology.Shard {
	replicas := s.ownReplicas()
	groups := make([]*topology.Shard, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		if group := r.Shard; (group.Split == topology.Copying || group.IsSpare()) && (before.unconfirmed || before.cluster.Shard(group.Name) == nil) {
			asking.Go(func() {
				if checkNeverRan(ctx, client, group) == nil {
					groups[i] = group
				}
			})
		}
	}
	asking.Wait()
	return groups
}

// foundNewGroups creates their replicas. It comes before the file is saved, so it may be repeated.
func (s *site) foundNewGroups(groups []*topology.Shard) error {
	for _, r := range s.ownReplicas() {
		if !slices.Contains(groups, r.Shard) {
			continue
		}
		if err := s.foundUnlessThere(r.ID); err != nil {
			return fmt.Errorf("found %s: %w", r.ID, err)
		}
	}
	return disk.OS().SyncDir(s.dir.path("data"))
}

// foundUnlessThere leaves a replica any log that it has, and deletes nothing that it finds. A recovered catalog can have forgotten that the group ran.
func (s *site) foundUnlessThere(id string) error {
	folder := s.dir.dataDir(id)
	if owner, shard := s.ownerOf(folder); shard != nil && owner == s.identity(s.replica(id).Process()) {
		return nil
	}
	if err := s.dir.setAsideForGood(id); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := replica.Found(s.cluster, id, folder); err != nil {
		return errors.Join(err, os.RemoveAll(folder)) // it has only what this call wrote
	}
	return nil
}

// endFounding must come after cluster.yaml is durable, and before any process starts.
func (d dir) endFounding() error {
	return errors.Join(os.RemoveAll(d.path(foundingMark)), disk.OS().SyncDir(string(d)))
}

// checkUnfounded refuses to found a replica whose shard has already had a
// leader: it would claim to hold all that it ever acknowledged, and hold nothing.
// Only peers that answer can tell, so this catches a mistake and proves nothing.
// Their answers also choose o's founder.
func (l *Local) checkUnfounded(ctx context.Context, o *MachineOptions) error {
	var copying []string // the replicas whose shards run on
	var running error
	for _, r := range l.ownReplicas() {
		if err := checkNeverRan(ctx, l.client, r.Shard); err != nil {
			copying, running = append(copying, r.ID), cmp.Or(running, fmt.Errorf("%w: leave out --init, and %s will copy its data from its peers", err, r.ID))
		}
	}
	if running != nil && (o.Rejoin == nil || !l.hasOnlyLonersBut(copying)) {
		return running
	}
	stores, files := sample(l.cluster.Stores(), mostSeeds), map[string]*topology.Cluster{"": nil}
	all := l.ask(ctx, addressesOf(slices.Concat(stores, sample(l.cluster.Machines, 2*(mostSeeds-len(stores))))), &catalog.State{})
	var others, alike int
	for _, m := range l.cluster.Machines {
		if runs := all[m.AdminAddress].Build; o.Layout != "" && runs.Protocol != 0 && runs.Protocol < version.Newest {
			return fmt.Errorf("nothing was restored, since %s runs %s, and a restore puts cluster version %d in force: stop `keyspace host` there, or upgrade it", m.Name, runs.Name(), version.Newest)
		}
		isStore := slices.Contains(stores, m)
		if isStore && !l.runs(m) {
			others++
		}
		state := all[m.AdminAddress].State
		if _, parsed := files[state.File]; !parsed {
			files[state.File], _ = l.cluster.ParseLater([]byte(state.File))
		}
		theirs := files[state.File]
		if theirs == nil {
			continue // it does not answer, or its directory is new
		}
		if state.Leap.Outdates(theirs.Generation, l.cluster.Generation) && o.Layout == "" {
			return fmt.Errorf("the cluster is already running, and has been changed since %s was written: leave out --init", o.Config)
		}
		if !isStore {
			continue // it may be trying a backup out
		}
		if err := checkSamePlaces(l.cluster, theirs, m.Name); err != nil && (o.Layout == "" || len(l.ownReplicas()) > 0) {
			return err
		}
		if theirs.Generation >= l.cluster.Generation && !state.Leap.Outdates(theirs.Generation, l.cluster.Generation) && state.Revision > 0 {
			alike++
		}
	}
	if o.Rejoin == nil || 2*alike <= others {
		return running
	}
	o.Found = func(c *topology.Cluster, id, dataDir string) error {
		if slices.Contains(copying, id) {
			return nil // it starts as one that has lost its disk
		}
		return o.Rejoin(c, id, dataDir)
	}
	return nil
}

// hasOnlyLonersBut reports whether the site's replicas are some that have peers, and one or more others that have none.
func (s *site) hasOnlyLonersBut(ids []string) bool {
	own := s.ownReplicas()
	return len(own) > len(ids) && !slices.ContainsFunc(own, func(r *topology.Replica) bool { return s.isAlone(r.ID) == slices.Contains(ids, r.ID) })
}

var errBeingFounded = errors.New("the other machines have been founded, and none that answers has run yet: a new cluster needs --init on each machine")

// isBeingFounded reports whether --init has founded a replica of a file, and none that answers has gone further.
// A new directory must not join then: its replicas would start as ones that have lost their data, and --init be refused.
func (s *site) isBeingFounded(ctx context.Context, client *adminapi.Client, state *catalog.State, file *topology.Cluster) bool {
	if state.Operation.ID != "" || state.Lineage.Epoch > 0 || len(s.ownReplicas()) == 0 {
		return false
	}
	var founders int
	for _, shard := range file.Shards {
		n, ran := client.Patient().DescribeShard(ctx, shard).Founders()
		if ran {
			return false
		}
		founders += n
	}
	return founders > 0
}

func checkNeverRan(ctx context.Context, client *adminapi.Client, shard *topology.Shard) error {
	for _, peer := range client.Patient().DescribeShard(ctx, shard).Replicas {
		if peer.Applied > 1 {
			return fmt.Errorf("the shard %s is already running on %s", shard.Name, peer.Machine)
		}
	}
	return nil
}

// checkSamePlaces refuses to found a cluster from a file that has a replica elsewhere than a running machine's does.
func checkSamePlaces(own, theirs *topology.Cluster, machine string) error {
	for _, m := range own.Processes() {
		if r := theirs.Replica(m.ID); isReplica(m) && (r == nil || r.Machine.Name != m.Machine.Name || r.RaftID != m.Member) {
			return fmt.Errorf("this file has %s on %s, and the one that %s runs does not: found every machine from the same file", m.ID, m.Machine.Name, machine)
		}
	}
	return nil
}

// epochs returns those of the logs that can be read here, or else 0.
func (s *site) epochs() (all []uint64) {
	for _, r := range s.ownReplicas() {
		if history, err := wal.PeekHistory(disk.OS(), s.dir.dataDir(r.ID), s.identity(r.Process())); err == nil {
			all = append(all, history.Epoch)
		}
	}
	if len(all) == 0 {
		return []uint64{0}
	}
	return all
}
