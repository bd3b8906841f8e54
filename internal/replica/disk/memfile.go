package disk

import (
	"io"
	"io/fs"
	"slices"
)

// memData is the content of one of a Mem's files.
type memData struct {
	cached []byte // what reads return
	stored []byte // what a power cut leaves
	dirty  []int  // offsets of the sectors that the next sync stores
}

func syncedData(b []byte) *memData {
	return &memData{cached: slices.Clone(b), stored: slices.Clone(b)}
}

func resized(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (d *memData) markDirty(from, to int) {
	for at := from - from%SectorBytes; at < to; at += SectorBytes {
		d.dirty = append(d.dirty, at)
	}
}

// writeBack stores the length and each dirty sector if survives says so, and
// counts them all as clean, as Linux does even when a sync fails.
func (d *memData) writeBack(survives func() bool) {
	if survives() {
		d.stored = resized(d.stored, len(d.cached))
	}
	for _, at := range d.dirty {
		if at < min(len(d.stored), len(d.cached)) && survives() {
			copy(d.stored[at:], d.cached[at:min(at+SectorBytes, len(d.cached))])
		}
	}
	d.dirty = d.dirty[:0]
}

type memFile struct {
	mem     *Mem
	path    string
	data    *memData
	process int
	closed  bool
}

// locked runs do under the disk's lock, if the file is still open.
func (f *memFile) locked(do func(d *memData) error) error {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	if f.closed || f.process != f.mem.process {
		return &fs.PathError{Op: "use", Path: f.path, Err: fs.ErrClosed}
	}
	return do(f.data)
}

func (f *memFile) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.locked(func(d *memData) error {
		if n = copy(b, d.cached[min(int(offset), len(d.cached)):]); n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memFile) WriteAt(b []byte, offset int64) (n int, err error) {
	fault := f.mem.callHook(OpWrite, f.path)
	err = f.locked(func(d *memData) error {
		if fault != nil {
			b = b[:f.mem.rand.IntN(len(b)/SectorBytes+1)*SectorBytes]
		}
		start, end := int(offset), int(offset)+len(b)
		d.markDirty(min(start, len(d.cached)), end)
		d.cached = resized(d.cached, max(end, len(d.cached)))
		n = copy(d.cached[start:], b)
		return fault
	})
	return n, err
}

func (f *memFile) Truncate(size int64) error {
	if err := f.mem.callHook(OpTruncate, f.path); err != nil {
		return err
	}
	return f.locked(func(d *memData) error {
		d.markDirty(len(d.cached), int(size))
		d.cached = resized(d.cached, int(size))
		return nil
	})
}

func (f *memFile) Push() error { return nil }

func (f *memFile) Uncache(int64) {}

func (f *memFile) Sync() error {
	fault := f.mem.callHook(OpSync, f.path)
	return f.locked(func(d *memData) error {
		if fault != nil {
			d.writeBack(f.mem.drawLuck())
		} else {
			d.writeBack(func() bool { return true })
		}
		return fault
	})
}

func (f *memFile) Size() (size int64, err error) {
	err = f.locked(func(d *memData) error {
		size = int64(len(d.cached))
		return nil
	})
	return size, err
}

func (f *memFile) Close() error {
	return f.locked(func(*memData) error {
		f.closed = true
		return nil
	})
}
