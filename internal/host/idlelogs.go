package host

import (
	"cmp"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

// A recovered catalog can have forgotten that a shard's only replica moved. The machine that it moved to then has the last log, and does not run it.

// logsOf returns all the logs of a group in the site's directory. Of one member's that were set aside alike, the latest is last.
func (s *site) logsOf(group string) (logs []adminapi.IdleLog, err error) {
	for _, root := range []string{s.dir.path("moved"), s.dir.path("data")} {
		entries, err := os.ReadDir(root)
		if err != nil {
			return nil, err
		}
		for _, entry := range slices.DeleteFunc(entries, isDropped) {
			folder := filepath.Join(root, entry.Name())
			if owner, _ := s.ownerOf(folder); owner.Replica != 0 && owner.Shard == group {
				logs = append(logs, adminapi.IdleLog{Folder: folder, Member: owner.Replica})
			}
		}
	}
	return logs, nil
}

func (l *Local) showIdleLogs(r *http.Request) (any, error) {
	now := l.standing.Load()
	logs, err := now.site.logsOf(r.FormValue("group"))
	return slices.DeleteFunc(logs, func(log adminapi.IdleLog) bool { return now.workers[filepath.Base(log.Folder)] != nil }), err
}

// bringBackLoners returns its log to each member that the site's file makes a group's only one, and that an earlier file lacks.
// Only a recovery does that, since a replica that moves runs beside the one that it replaces.
func (s *site) bringBackLoners(before *site) error {
	for _, r := range s.ownReplicas() {
		if !s.isAlone(r.ID) || before.Lineage != s.Lineage || before.cluster.Shard(r.Shard.Name) == nil || before.cluster.Same(r) != nil {
			continue
		}
		if _, err := os.Stat(s.dir.dataDir(r.ID)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		logs, err := s.logsOf(r.Shard.Name)
		if logs = slices.DeleteFunc(logs, func(log adminapi.IdleLog) bool { return log.Member != r.RaftID }); len(logs) > 0 {
			err = cmp.Or(os.Rename(logs[len(logs)-1].Folder, s.dir.dataDir(r.ID)), disk.OS().SyncDir(s.dir.path("data")))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
