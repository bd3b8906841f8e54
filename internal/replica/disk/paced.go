package disk

import (
	"errors"
	"sync/atomic"
	"time"
)

// A pacedFS makes one replica's writes take tokens from a bucket, or set its rate.
type pacedFS struct {
	FS
	meter     meter
	bucket    *bucket // takes a critical log's reports
	critical  bool
	bulk      bool
	leisurely bool
	logLead   time.Duration // how long before they are due the log's bytes may go
}

// A meter says how much may be written at once, and when.
type meter interface {
	stepBytes(now time.Time) int
	take(now time.Time, bytes int) time.Duration
	operate(now time.Time, count int) time.Duration
}

// InSteps returns files that are written in steps as ForReplica's are, but of the given sizes and with no waits.
func InSteps(files FS, stepBytes func() int) FS { return &pacedFS{FS: files, meter: steps(stepBytes)} }

type steps func() int

func (s steps) stepBytes(time.Time) int            { return s() }
func (steps) take(time.Time, int) time.Duration    { return 0 }
func (steps) operate(time.Time, int) time.Duration { return 0 }

func newPacedFS(files FS, p *bucket, o Options) *pacedFS {
	// A lead puts a log ahead of snapshots, and a normal shard ahead of a bulk one.
	fs := &pacedFS{FS: files, meter: p, bucket: p, critical: o.Critical, bulk: o.Bulk, leisurely: o.Leisurely, logLead: 12 * time.Millisecond}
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
		return &pacedFile{File: f, meter: p.meter, uncaches: p.bulk}
	case p.critical:
		return &timedFile{File: f, bucket: p.bucket}
	default:
		return &pacedFile{File: f, meter: p.meter, lead: p.logLead, uncaches: p.bulk}
	}
}

// Remove shortens a large file step by step first. Freeing all its blocks at once
// would make one long journal commit, and perhaps a long discard. Each step delays
// every sync on the disk, so it rests between steps for longer than they take.
func (p *pacedFS) Remove(path string) error {
	const freedPerStep, worthARest = 16 << 20, 1 << 20
	restFactor, longestRest, left := 4, 50*time.Millisecond, int64(freedPerStep)
	if p.leisurely {
		restFactor, longestRest, left = 9, 2*time.Second, worthARest
	}
	f, err := p.FS.Open(path)
	if err != nil {
		return err
	}
	size, err := f.Size()
	for err == nil && size > left {
		time.Sleep(p.meter.take(time.Now(), p.meter.stepBytes(time.Now())))
		time.Sleep(p.meter.operate(time.Now(), 1+syncOperations))
		began := time.Now()
		size = max(size-freedPerStep, 0)
		if err = f.Truncate(size); err == nil {
			err = f.Sync()
		}
		time.Sleep(min(time.Duration(restFactor)*time.Since(began), longestRest))
	}
	// On a full or failing disk the file must go all the same.
	if removeErr := p.FS.Remove(path); removeErr != nil {
		return errors.Join(removeErr, err, f.Close())
	}
	return f.Close()
}

// A timedFile never waits. It reports how long its syncs take.
type timedFile struct {
	File
	bucket   *bucket
	unsynced atomic.Int64
}

func (f *timedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.unsynced.Add((offset%PageBytes + int64(len(b)) + PageBytes - 1) / PageBytes * PageBytes)
	return f.File.WriteAt(b, offset)
}

func (f *timedFile) Sync() error {
	start := time.Now()
	defer func() { f.bucket.report(time.Now(), int(f.unsynced.Swap(0)), time.Since(start)) }()
	return f.File.Sync()
}

// A pacedFile waits for each step of a write, and pushes it before the next, so
// that the page cache never holds a backlog to drop on the disk at once.
type pacedFile struct {
	File
	meter              meter
	lead               time.Duration
	unpushed, unsynced atomic.Int64

	// A flood's files give their pages back, so that the next writes reuse them. A page that is new to
	// a virtual machine costs more than the write does, and a cache of gigabytes is all new pages.
	uncaches      bool
	end, uncached atomic.Int64 // offsets: of the last write's end, and up to which the pages are gone
}

// uncacheBytes is the largest page of the cache, which can only be dropped whole.
const uncacheBytes = 2 << 20

// mostUnsyncedBytes bounds what the device's own cache can hold for a critical sync to flush.
const mostUnsyncedBytes = 4 << 20

func (f *pacedFile) WriteAt(b []byte, offset int64) (int, error) {
	written := 0
	for written < len(b) {
		step := f.meter.stepBytes(time.Now())
		room := step - int(f.unpushed.Load())
		if room <= 0 {
			if err := f.endStep(); err != nil {
				return written, err
			}
			room = step
		}
		// A power cut between two pieces must leave no part of a sector, so each ends with a page.
		room += int(-(offset + int64(written+room)) & (PageBytes - 1))
		piece := b[written:min(len(b), written+room)]
		time.Sleep(f.meter.take(time.Now(), len(piece)) - f.lead)
		n, err := f.File.WriteAt(piece, offset+int64(written))
		written += n
		f.end.Store(offset + int64(written))
		f.unpushed.Add(int64(n))
		f.unsynced.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f *pacedFile) endStep() error {
	if f.unsynced.Load() >= mostUnsyncedBytes {
		return f.Sync()
	}
	f.awaitOperations(0)
	return f.Push()
}

// awaitOperations waits until the disk can take the bytes that have not been pushed, and some more operations.
func (f *pacedFile) awaitOperations(more int) {
	time.Sleep(f.meter.operate(time.Now(), operationsOf(int(f.unpushed.Swap(0)))+more) - f.lead)
}

func (f *pacedFile) Sync() error {
	f.unsynced.Store(0)
	synced := f.end.Load() / uncacheBytes * uncacheBytes
	f.awaitOperations(syncOperations)
	err := f.File.Sync()
	if err == nil && f.uncaches && f.uncached.Swap(synced) < synced {
		f.Uncache(synced)
	}
	return err
}
