package host

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
)

// Each Raft group decides alone whether most of it has been restored. If a striped shard's groups are on
// different machines they may decide differently, and the shard would have keys of two times.
//
// Invariant: no restored replica of such a shard founds its group until some machine has seen that most of every group waits with one backup.

// A restoration is what a directory says of the restore that founded it. It is replaced, and never changed.
type restoration struct {
	Backup uint64 `json:"backup"` // the same for all its copies
	Token  uint64 `json:"token"`  // drawn by this directory
	// Waiting has the shards whose replicas here are held: see replica.HoldFile.
	Waiting []string `json:"waiting"`
	// Fellows has, by shard, the tokens of the directories with which this one has found its restore whole.
	Fellows map[string][]uint64 `json:"fellows"`
}

const restorationFile, restorationPath = "restoration.json", "/restoration"

func groupsOf(shard *topology.Shard) []*topology.Shard {
	return append([]*topology.Shard{shard}, shard.Stripes...)
}

func machinesOf(group *topology.Shard) (addresses []string) {
	for _, r := range group.Replicas {
		addresses = append(addresses, r.Machine.AdminAddress)
	}
	return slices.Sorted(slices.Values(addresses))
}

func isSpread(shard *topology.Shard) bool {
	return slices.ContainsFunc(shard.Stripes, func(stripe *topology.Shard) bool { return !slices.Equal(machinesOf(stripe), machinesOf(shard)) })
}

// openRestoration writes the directory's restoration in a restore, and otherwise reads any that it has.
func (l *Local) openRestoration(o MachineOptions) error {
	if o.Layout == "" {
		text, err := os.ReadFile(l.dir.path(restorationFile))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err == nil {
			err = json.Unmarshal(text, &l.restoration)
		}
		if err != nil {
			return &fs.PathError{Op: "read", Path: l.dir.path(restorationFile), Err: err}
		}
		return l.releaseHeld()
	}
	r := restoration{Backup: o.Backup, Token: rand.Uint64(), Fellows: map[string][]uint64{}}
	for _, own := range l.ownReplicas() {
		files, _ := os.ReadDir(l.dir.dataDir(own.ID)) // with none, it copies a shard that runs on
		shard := own.Shard.Served()
		if !isSpread(shard) || len(files) == 0 {
			continue
		}
		if err := l.dir.writeFile(replica.HoldFile(l.dir.dataDir(own.ID)), nil); err != nil {
			return err
		}
		if !slices.Contains(r.Waiting, shard.Name) {
			r.Waiting = append(r.Waiting, shard.Name)
		}
	}
	if len(r.Waiting) == 0 {
		return os.RemoveAll(l.dir.path(restorationFile))
	}
	return l.saveRestoration(r)
}

func (l *Local) saveRestoration(r restoration) error {
	text, err := json.Marshal(r)
	if err == nil {
		err = l.dir.writeFile(l.dir.path(restorationFile), text)
	}
	if err != nil {
		return err
	}
	l.restoration = r
	return l.releaseHeld()
}

// heldOf returns the directories of the site's replicas of a shard that are held.
func (s *site) heldOf(shard string) (dirs []string) {
	for _, own := range s.ownReplicas() {
		if dir := s.dir.dataDir(own.ID); own.Shard.Served().Name == shard && replica.IsHeld(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// releaseHeld lets the shards begin whose restore has been found whole.
func (l *Local) releaseHeld() (err error) {
	for shard := range l.restoration.Fellows {
		for _, dir := range l.heldOf(shard) {
			err = errors.Join(err, os.Remove(replica.HoldFile(dir)))
		}
	}
	return err
}

func (l *Local) showRestoration(*http.Request) (any, error) {
	return l.standing.Load().restoration, nil
}

// awaitFellows returns once no shard waits.
func (l *Local) awaitFellows(ctx context.Context) {
	for rest := askSoon; len(l.standing.Load().restoration.Waiting) > 0 && pause.For(ctx, rest); rest = min(rest+askSoon/2, askAgain) {
		now := l.standing.Load()
		for _, name := range now.restoration.Waiting {
			var fellows []uint64
			if shard := now.site.cluster.Shard(name); shard != nil && len(now.site.heldOf(name)) > 0 { // they may have moved away
				if fellows = l.findFellows(ctx, now, shard); fellows == nil {
					continue
				}
			}
			l.update(func() {
				r := l.restoration
				r.Waiting, r.Fellows = slices.DeleteFunc(slices.Clone(r.Waiting), func(other string) bool { return other == name }), maps.Collect(maps.All(r.Fellows))
				r.Fellows[name] = fellows
				if err := l.saveRestoration(r); err != nil {
					l.log.Error("a restored shard cannot start", "shard", name, "error", err)
				}
			})
		}
	}
}

// findFellows returns nil unless the shard's restore is whole.
func (l *Local) findFellows(ctx context.Context, now *standing, shard *topology.Shard) (fellows []uint64) {
	own, all := now.restoration, l.restorationsOf(ctx, shard, now.restoration.Backup)
	whole := true
	for _, group := range groupsOf(shard) {
		var waiting int
		machines := machinesOf(group)
		for _, address := range machines {
			switch r := all[address]; {
			case slices.Contains(r.Waiting, shard.Name):
				waiting, fellows = waiting+1, append(fellows, r.Token)
			case slices.Contains(r.Fellows[shard.Name], own.Token):
				return r.Fellows[shard.Name]
			case len(r.Fellows[shard.Name]) > 0 && slices.Contains(machines, l.address) && l.isUnbegun(ctx, group, address):
				return r.Fellows[shard.Name] // this machine is restored late, and its peer waits for it
			}
		}
		whole = whole && 2*waiting > len(machines)
	}
	if !whole {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(fellows)))
}

// isUnbegun tells a group that waits for its last founder from one that an earlier restore of the same backup began.
// The replica on the machine with that address must say so itself.
func (l *Local) isUnbegun(ctx context.Context, group *topology.Shard, address string) bool {
	status := l.client.Patient().DescribeShard(ctx, group)
	_, ran := status.Founders()
	status.Replicas = slices.DeleteFunc(status.Replicas, func(s adminapi.ReplicaStatus) bool {
		return !slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return r.ID == s.ID && r.Machine.AdminAddress == address })
	})
	founders, _ := status.Founders()
	return founders > 0 && !ran
}

// restorationsOf returns, by address, those of a shard's machines that are from a backup.
func (l *Local) restorationsOf(ctx context.Context, shard *topology.Shard, backup uint64) map[string]restoration {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var addresses []string
	for _, group := range groupsOf(shard) {
		addresses = append(addresses, machinesOf(group)...)
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	all := map[string]restoration{}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		asking.Go(func() {
			var r restoration
			if l.client.Get(ctx, address, restorationPath, &r) == nil && r.Backup == backup {
				mu.Lock()
				defer mu.Unlock()
				all[address] = r
			}
		})
	}
	asking.Wait()
	return all
}
