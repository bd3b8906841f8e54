package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/wire/pause"
)

// A change of stripes ends once a majority of each new stripe has the keys. A machine that was away has them only in the old stripes,
// which are then the last copy if that majority is lost. So old stripes are kept until every replica of the new ones has the keys.

const (
	keptPrefix = "kept."
	// keptLabel is the file in such a folder that has its keptStripe.
	keptLabel = "kept.json"
	// openWait is for a follower that is a little behind the end of a change.
	openWait = 10 * time.Second
)

// A keptStripe says whose files a folder has.
type keptStripe struct {
	Lineage catalog.Lineage `json:"lineage"`
	Shard   string          `json:"shard"` // that it was a stripe of
	Edition uint64          `json:"edition"`
	ID      string          `json:"id"`
	Member  uint64          `json:"member"`
	File    string          `json:"file"` // the last cluster file by which it ran
}

// setAsideEditions takes away the files of the stripes that the machine ran by an earlier file of the same lineage, and that the site's lacks.
func (s *site) setAsideEditions(before *site) error {
	if before.unconfirmed || before.Lineage != s.Lineage {
		return nil
	}
	for _, r := range before.ownReplicas() {
		if r.Shard.Whole == nil || s.cluster.Shard(r.Shard.Name) != nil {
			continue
		}
		var err error
		switch serving := s.cluster.Shard(r.Shard.Whole.Name); {
		case serving != nil && serving.Edition.Number > r.Shard.Edition.Number:
			err = before.keep(r)
		case r.Shard.IsSpare() && !catalog.HasRecovered(before.Revision, s.Revision): // the change was called off
			err = cmp.Or(before.forgetWitness(r.Process()), s.dir.setAsideAs(r.ID, fmt.Sprint(droppedPrefix, r.ID, ".", time.Now().UnixNano())))
		default: // a recovery has gone back, and these may have writes that it lost
			err = before.label(r)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *site) label(r *topology.Replica) error {
	file, err := s.cluster.Encode()
	if err != nil {
		return err
	}
	label, err := json.Marshal(keptStripe{s.Lineage, r.Shard.Whole.Name, r.Shard.Edition.Number, r.ID, r.RaftID, string(file)})
	if err != nil {
		return err
	}
	folder := dir(s.dir.dataDir(r.ID))
	return folder.writeFile(folder.path(keptLabel), label)
}

func (s *site) keep(r *topology.Replica) error {
	if err := s.label(r); err != nil {
		return err
	}
	return cmp.Or(s.forgetWitness(r.Process()), s.dir.setAsideAs(r.ID, fmt.Sprint(keptPrefix, r.ID, ".", time.Now().UnixNano())))
}

// keptIn reports whether a folder has an old stripe of the site's lineage.
func (s *site) keptIn(folder string) (kept keptStripe, ok bool) {
	if !strings.HasPrefix(filepath.Base(folder), keptPrefix) { // one that was brought back still has its label
		return kept, false
	}
	return s.labelIn(folder)
}

func (s *site) labelIn(folder string) (kept keptStripe, ok bool) {
	label, err := os.ReadFile(filepath.Join(folder, keptLabel))
	ok = err == nil && json.Unmarshal(label, &kept) == nil && kept.Lineage == s.Lineage && s.cluster.Shard(kept.Shard) != nil
	return kept, ok
}

// isWhole reports whether every replica of a shard has taken part in the switch to its present stripes.
func isWhole(ctx context.Context, client *adminapi.Client, shard *topology.Shard) bool {
	began := time.Now()
	for _, group := range slices.Concat([]*topology.Shard{shard}, shard.Stripes) {
		for _, r := range group.Replicas {
			for {
				switched, err := hasSwitched(ctx, client, r)
				if switched {
					break
				}
				if waited := time.Since(began); err != nil && waited > proofWait || waited > openWait || !pause.For(ctx, proofWait/40) {
					return false
				}
			}
		}
	}
	return true
}

func hasSwitched(ctx context.Context, client *adminapi.Client, r *topology.Replica) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, proofWait)
	defer cancel()
	var s replica.Status
	err := client.Get(ctx, r.AdminAddress, "/status", &s)
	return err == nil && s.ID == r.ID && s.Intact && s.Current() && (s.Opened || r.Shard.Whole == nil && s.Edition == r.Shard.Edition.Number), err
}

// keptStripes returns the stripes that read finds, by their folders.
func (s *site) keptStripes(read func(folder string) (keptStripe, bool)) (map[string]keptStripe, error) {
	all := map[string]keptStripe{}
	for _, root := range []string{s.dir.path("moved"), s.dir.path("data")} {
		entries, err := os.ReadDir(root)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			folder := filepath.Join(root, entry.Name())
			if kept, ok := read(folder); ok {
				all[folder] = kept
			}
		}
	}
	return all, nil
}

// bringBackStripes returns their files to the old stripes that a recovery has put back in the site's file.
func (s *site) bringBackStripes() error {
	all, err := s.keptStripes(s.keptIn)
	for folder, kept := range all {
		if r := s.replica(kept.ID); r != nil && r.RaftID == kept.Member {
			err = cmp.Or(err, os.Rename(folder, s.dir.dataDir(r.ID)), disk.OS().SyncDir(s.dir.path("data")))
		}
	}
	return err
}

// showOldStripes answers with a cluster file that has the stripes of ?shard= in ?edition=, if the machine has kept one of them.
func (l *Local) showOldStripes(r *http.Request) (any, error) {
	now := l.standing.Load().site
	all, err := now.keptStripes(now.labelIn)
	for _, kept := range all {
		if kept.Shard == r.FormValue("shard") && strconv.FormatUint(kept.Edition, 10) == r.FormValue("edition") {
			return kept.File, nil
		}
	}
	return nil, cmp.Or(err, errors.New("this machine has kept no such stripe"))
}
