package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/wire/readstamps"
)

// Options describe the replica that ForReplica serves.
type Options struct {
	Dir      string // the replica's data directory
	RunDir   string // shared by the processes of this machine
	Critical bool   // the shard's class; neither means normal
	Bulk     bool
	// Leisurely says that no writer waits for the space that Remove frees, so that it can leave the disk alone nine tenths of the time.
	Leisurely bool
	// Provisioned and Operations are the bytes and operations a second that the disk is known to have, or 0. A critical replica passes them on.
	Provisioned, Operations int64
}

// ForReplica returns the operating system's files for one replica, and makes its
// directories. A critical replica's log is written at once and its syncs are
// timed. All other writes follow the pace that those times set, which the
// replicas with one RunDir and one file system share.
func ForReplica(o Options) (FS, error) {
	files := OS()
	if o.Bulk {
		files = directFS{}
	}
	if err := errors.Join(files.MakeDir(o.Dir), files.MakeDir(o.RunDir)); err != nil {
		return nil, err
	}
	shared, err := mapPace(o.RunDir, o.Dir)
	if err != nil {
		return nil, fmt.Errorf("share the disk's pace: %w", err)
	}
	if o.Critical {
		shared.provisioned.Store(o.Provisioned)
		shared.operations.provisioned.Store(o.Operations)
	}
	files = newPacedFS(files, shared, o)
	if faults.Enabled {
		// Outside the pacing, so that one replica's pretended stall slows no other.
		files = faultyFS{files, faults.For(o.RunDir, o.Dir)}
	}
	return files, nil
}

// A Pace is a replica's view of the bucket that ForReplica shares.
type Pace struct {
	bucket   *bucket
	critical bool
}

// OpenPace must follow ForReplica.
func OpenPace(o Options) (Pace, error) {
	shared, err := mapPace(o.RunDir, o.Dir)
	return Pace{shared, o.Critical}, err
}

// Rate returns the bytes a second to which the disk is paced, or 0 while it is not.
func (p Pace) Rate() int64 { return p.bucket.allowed(time.Now()) }

// Take counts bytes that were read in the background, and returns how long their reader should now wait.
func (p Pace) Take(bytes int) time.Duration {
	return max(p.bucket.take(time.Now(), bytes), p.bucket.operate(time.Now(), operationsOf(bytes)))
}

// Saturated reports whether the disk has lately been given more than it could take.
func (p Pace) Saturated() bool { return p.bucket.capacity.Load() > 0 }

// Synced says of a log's write whether its entries had been committed without it.
func (p Pace) Synced(took time.Duration, spared bool) {
	switch {
	case !p.critical || !p.bucket.isLate(took):
	case spared:
		p.bucket.sparedAt.Store(time.Now().UnixNano())
	default:
		p.bucket.awaitedAt.Store(time.Now().UnixNano())
	}
}

// pacePath names the pace of the file system that holds dir.
func pacePath(runDir, dir string) (string, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return "", err
	}
	return sharedPath(runDir, fmt.Sprintf("disk-%x-%d.pace", info.Sys().(*syscall.Stat_t).Dev, bucketLayout))
}

// RemovePace frees what ForReplica and OpenReadStamps share. Call it once every process with that runDir has stopped.
func RemovePace(runDir, dir string) error {
	path, err := pacePath(runDir, dir)
	if err != nil {
		return err
	}
	link, err := sharedPath(runDir, linkFile)
	if err != nil {
		return err
	}
	stamps, err := sharedPath(runDir, readstamps.File)
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(path), os.RemoveAll(link), os.RemoveAll(stamps)) // which, unlike Remove, lets them be gone already
}

// mapPace maps a pace for the life of the process.
func mapPace(runDir, dir string) (*bucket, error) {
	path, err := pacePath(runDir, dir)
	if err != nil {
		return nil, err
	}
	return mapShared[bucket](path)
}
