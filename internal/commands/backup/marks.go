package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.com/keyspace.git/internal/replica/disk"
)

// A restore begins by the clock. So that one with a clock that is behind still begins past an earlier one,
// each leaves an empty file in the backup, whose name has its epoch. Machines that share the backup need no lock.
const (
	markPrefix = "restored-"
	// markSlack is for the time from a mark until its cluster first served, by which the revisions began later.
	markSlack = time.Hour
)

// firstEpoch returns the epoch in which the backup is restored at a time, unless a shard has had a later one.
func (m Manifest) firstEpoch(dir string, now time.Time) (uint64, error) {
	epoch := uint64(max(m.Taken.Unix(), now.Unix(), 0))
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		number, isMark := strings.CutPrefix(entry.Name(), markPrefix)
		marked, invalid := strconv.ParseUint(number, 10, 32)
		if isMark && invalid == nil && time.Unix(int64(marked), 0).Sub(now) > clockSlack { // or another machine of this restore may have left it
			epoch = max(epoch, marked+uint64(markSlack.Seconds()))
		}
	}
	return epoch, err
}

// NoteRestore tells later restores of the backup that its cluster has since begun an epoch.
func (d *Draft) NoteRestore(epoch uint64) error { return d.leaveMark(d.dir, epoch) }

// leaveMark notes a restore that begins in an epoch.
func (m Manifest) leaveMark(dir string, epoch uint64) error {
	for _, shard := range m.Shards {
		epoch = max(epoch, shard.Epoch+1)
	}
	if err := os.WriteFile(filepath.Join(dir, fmt.Sprint(markPrefix, epoch)), nil, 0o600); err != nil {
		return err
	}
	return disk.OS().SyncDir(dir)
}
