package host

import (
	"cmp"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

// A recovered catalog can have forgotten that a replica moved. The machine that it moved to then has its log, and does not run it.

// logsOf returns all the logs of a group in the site's directory. Of one member's that were set aside alike, the latest is last.
func (s *site) logsOf(group string) ([]adminapi.IdleLog, error) {
	logs, err := s.logs()
	return slices.DeleteFunc(logs, func(log adminapi.IdleLog) bool { return log.Group != group }), err
}

// logs is logsOf for every group.
func (s *site) logs() (logs []adminapi.IdleLog, err error) {
	for _, root := range []string{s.dir.path("moved"), s.dir.path("data")} {
		entries, err := os.ReadDir(root)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range slices.DeleteFunc(entries, isDropped) {
			folder := filepath.Join(root, entry.Name())
			if owner, _ := s.ownerOf(folder); owner.Replica != 0 && !strings.HasPrefix(entry.Name(), keptPrefix) {
				logs = append(logs, adminapi.IdleLog{Folder: folder, Group: owner.Shard, Member: owner.Replica, Split: splitLabelIn(folder)})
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

// bringBackMembers returns its log to each member that the site's file lists again, and that an earlier file lacks.
func (s *site) bringBackMembers(before *site) error {
	for _, r := range s.ownReplicas() {
		if before.Lineage != s.Lineage || before.cluster.Shard(r.Shard.Name) == nil || before.cluster.Same(r) != nil {
			continue
		}
		if _, err := os.Stat(s.dir.dataDir(r.ID)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		logs, err := s.logsOf(r.Shard.Name)
		if logs = slices.DeleteFunc(logs, func(log adminapi.IdleLog) bool { return log.Member != r.RaftID }); len(logs) > 0 {
			err = s.bringBack(r.Process(), logs[len(logs)-1].Folder)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// bringBack first marks the log as lost, since it may lack writes that its member acknowledged. Alone, it then serves only in a new epoch.
func (s *site) bringBack(m topology.Process, folder string) error {
	log, err := wal.Open(wal.Options{FS: disk.OS(), Dir: folder, Identity: s.identity(m), WillReadSnapshot: true})
	if err != nil {
		return err
	}
	if err := errors.Join(log.MarkLost(), log.Close()); err != nil {
		return err
	}
	return cmp.Or(os.Rename(folder, s.dir.dataDir(m.ID)), disk.OS().SyncDir(s.dir.path("data")))
}
