package disk

import (
	"errors"
	"sync/atomic"
	"time"
)

// A pacedFS makes one replica's writes follow a pace, or set it.
type pacedFS struct {
	FS
	pace     *pace
	critical bool
	logLead  time.Duration // how long before they are due the log's bytes may go
	usual    atomic.Int64  // nanoseconds that a critical sync takes on a quiet disk
}

func newPacedFS(files FS, p *pace, o Options) *pacedFS {
	// A lead puts a log ahead of snapshots, and a normal shard ahead of a bulk one.
	fs := &pacedFS{FS: files, pace: p, critical: o.Critical, logLead: 12 * time.Millisecond}
	if o.Bulk {
		fs.logLead = 4 * time.Millisecond
	}
	return fs
}

func (p *pacedFS) Create(path string, use Use) (File, error) {
	f, err := p.FS.Create(path, use)
	if err != nil {
		return nil, err
	}
	return p.wrap(f, use), nil
}

func (p *pacedFS) Open(path string) (File, error) {
	f, err := p.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return p.wrap(f, Foreground), nil
}

func (p *pacedFS) wrap(f File, use Use) File {
	switch {
	case use == Background:
		return &pacedFile{File: f, pace: p.pace}
	case p.critical:
		return timedFile{f, p}
	default:
		return &pacedFile{File: f, pace: p.pace, lead: p.logLead}
	}
}

// Remove shortens a large file step by step first. Freeing all its blocks at once
// would make one long journal commit, and perhaps a long discard.
func (p *pacedFS) Remove(path string) error {
	const freedPerStep = 16 << 20
	f, err := p.FS.Open(path)
	if err != nil {
		return err
	}
	size, err := f.Size()
	for err == nil && size > freedPerStep {
		time.Sleep(p.pace.reserve(time.Now(), p.pace.stepBytes()))
		size -= freedPerStep
		if err = f.Truncate(size); err == nil {
			err = f.Sync()
		}
	}
	// On a full or failing disk the file must go all the same.
	if removeErr := p.FS.Remove(path); removeErr != nil {
		return errors.Join(removeErr, err, f.Close())
	}
	return f.Close()
}

// A timedFile reports its late syncs.
type timedFile struct {
	File
	fs *pacedFS
}

func (f timedFile) Sync() error {
	// A sync is late if it takes this much more than twice the usual time.
	const slack = 3 * time.Millisecond
	start := time.Now()
	err := f.File.Sync()
	took := time.Since(start)
	// The usual time falls quickly and rises slowly, so it stays near the quiet disk's.
	usual := time.Duration(f.fs.usual.Load())
	switch {
	case usual == 0:
		usual = took
	case took < usual:
		usual -= (usual - took) / 8
	default:
		usual += min(took-usual, usual) / 256
	}
	f.fs.usual.Store(int64(usual))
	f.fs.pace.report(start.Add(took), took-2*usual-slack)
	return err
}

// A pacedFile waits for each step of a write, and syncs it before the next, so
// that the page cache never holds a backlog to drop on the disk at once.
type pacedFile struct {
	File
	pace     *pace
	lead     time.Duration
	unsynced atomic.Int64
}

func (f *pacedFile) WriteAt(b []byte, offset int64) (int, error) {
	written := 0
	for written < len(b) {
		step := f.pace.stepBytes()
		if f.unsynced.Load() >= int64(step) {
			if err := f.Sync(); err != nil {
				return written, err
			}
		}
		piece := b[written:min(len(b), written+step)]
		time.Sleep(f.pace.reserve(time.Now(), len(piece)) - f.lead)
		n, err := f.File.WriteAt(piece, offset+int64(written))
		written += n
		f.unsynced.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f *pacedFile) Sync() error {
	start := time.Now()
	err := f.File.Sync()
	// Small syncs cost the same however slowly they are paced, so only steps count as busy.
	if f.unsynced.Swap(0) >= smallSyncBytes {
		f.pace.busy.Add(int64(time.Since(start)))
	}
	return err
}

const smallSyncBytes = 16 << 10
