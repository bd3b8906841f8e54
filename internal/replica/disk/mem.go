package disk

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
)

// An Op is a kind of call that changes a Mem.
type Op string

// The calls that a Mem's hook sees.
const (
	OpCreate   Op = "create"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
	OpSyncDir  Op = "syncdir"
)

// Mem is a disk in memory, with a page cache. It promises no more than FS and
// File do, and its seed decides the rest. Directories exist without being made.
type Mem struct {
	mu      sync.Mutex
	rand    *rand.Rand
	hook    func(Op, string) error
	files   map[string]*memData // what programs see
	durable map[string]*memData // what a power cut leaves, before any of pending
	pending []nameChange
	locks   map[string]bool
	process int // handles from an earlier process are dead
}

// A nameChange takes the name from away, gives the name to, or does both at once.
type nameChange struct {
	from, to string
	data     *memData
}

func (c nameChange) applyTo(files map[string]*memData) {
	if files[c.from] == c.data {
		delete(files, c.from)
	}
	if c.to != "" {
		files[c.to] = c.data
	}
}

// NewMem returns an empty disk.
func NewMem(seed uint64) *Mem {
	return &Mem{
		rand:    rand.New(rand.NewPCG(seed, 0)),
		files:   map[string]*memData{},
		durable: map[string]*memData{},
		locks:   map[string]bool{},
	}
}

// SetHook has hook called before each change, with no lock held. If it returns an
// error the call fails: a write after storing some of its sectors, a sync after
// forgetting some, and any other call with no effect. Nil removes the hook.
func (m *Mem) SetHook(hook func(op Op, path string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

func (m *Mem) callHook(op Op, path string) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	if hook == nil {
		return nil
	}
	if err := hook(op, path); err != nil {
		return &fs.PathError{Op: string(op), Path: path, Err: err}
	}
	return nil
}

// Kill ends the process that uses the disk. Its files and locks close, and the page cache stays.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.process++
	clear(m.locks)
}

// Crash cuts the power. Each unsynced sector, length and name survives or not by chance.
func (m *Mem) Crash() {
	m.Kill()
	m.mu.Lock()
	defer m.mu.Unlock()
	survives := m.drawLuck()
	for _, c := range m.pending {
		if survives() {
			c.applyTo(m.durable)
		}
	}
	m.pending = nil
	m.files = map[string]*memData{}
	for _, path := range slices.Sorted(maps.Keys(m.durable)) {
		d := m.durable[path]
		d.writeBack(survives)
		m.files[path] = syncedData(d.stored)
	}
	m.durable = maps.Clone(m.files)
}

// drawLuck returns a coin that always, never or sometimes says yes.
func (m *Mem) drawLuck() func() bool {
	chance := []float64{0, 0.5, 0.9, 1}[m.rand.IntN(4)]
	return func() bool { return m.rand.Float64() < chance }
}

// Clone returns a disk with a synced copy of the files that programs see now.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem(m.rand.Uint64())
	for path, d := range m.files {
		c.files[path] = syncedData(d.cached)
	}
	c.durable = maps.Clone(c.files)
	return c
}

// Contents returns a copy of what programs see in a file, or nil if there is none.
func (m *Mem) Contents(path string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.files[path]; d != nil {
		return append([]byte{}, d.cached...)
	}
	return nil
}

// SetContents durably replaces a file, unseen by the hook. Nil contents remove it.
func (m *Mem) SetContents(path string, contents []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncDirLocked(filepath.Dir(path))
	delete(m.files, path)
	delete(m.durable, path)
	if contents != nil {
		d := syncedData(contents)
		m.files[path], m.durable[path] = d, d
	}
}

func (m *Mem) changeLocked(c nameChange) {
	c.applyTo(m.files)
	m.pending = append(m.pending, c)
}

// Create implements FS.
func (m *Mem) Create(path string, _ Use) (File, error) {
	if err := m.callHook(OpCreate, path); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	d := &memData{}
	m.changeLocked(nameChange{to: path, data: d})
	return &memFile{mem: m, path: path, data: d, process: m.process}, nil
}

// Open implements FS.
func (m *Mem) Open(path string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.files[path]
	if d == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return &memFile{mem: m, path: path, data: d, process: m.process}, nil
}

// Remove implements FS.
func (m *Mem) Remove(path string) error { return m.move(OpRemove, path, "") }

// Rename implements FS.
func (m *Mem) Rename(from, to string) error { return m.move(OpRename, from, to) }

func (m *Mem) move(op Op, from, to string) error {
	if err := m.callHook(op, from); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.files[from]
	if d == nil {
		return &fs.PathError{Op: string(op), Path: from, Err: fs.ErrNotExist}
	}
	m.changeLocked(nameChange{from: from, to: to, data: d})
	return nil
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var names []string
	for path := range m.files {
		if filepath.Dir(path) == filepath.Clean(dir) {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MakeDir implements FS.
func (m *Mem) MakeDir(string) error { return nil }

// Free is without limit: a hook plays a full disk.
func (m *Mem) Free(string) (int64, error) { return math.MaxInt64, nil }

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	if err := m.callHook(OpSyncDir, dir); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncDirLocked(filepath.Clean(dir))
	return nil
}

func (m *Mem) syncDirLocked(dir string) {
	var elsewhere []nameChange
	for _, c := range m.pending {
		if filepath.Dir(max(c.from, c.to)) == dir { // whichever name is set
			c.applyTo(m.durable)
		} else {
			elsewhere = append(elsewhere, c)
		}
	}
	m.pending = elsewhere
}

// Lock implements FS.
func (m *Mem) Lock(dir string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locks[dir] {
		return nil, &fs.PathError{Op: "lock", Path: dir, Err: ErrLocked}
	}
	m.locks[dir] = true
	return memLock{m, dir, m.process}, nil
}

type memLock struct {
	mem     *Mem
	dir     string
	process int
}

func (l memLock) Close() error {
	l.mem.mu.Lock()
	defer l.mem.mu.Unlock()
	if l.process == l.mem.process {
		delete(l.mem.locks, l.dir)
	}
	return nil
}
