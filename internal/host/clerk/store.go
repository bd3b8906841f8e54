package clerk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/replica/wal"
)

// A Store keeps a node's disk in one file. A witness, which does not outlive a reboot, tells that from an older copy.
type Store struct {
	opened catalog.Disk
	proven bool

	mu      sync.Mutex
	writes  uint64 // of the disk that is in the file
	write   func(content []byte) error
	witness wal.Witness
}

// OpenStore reads a file, which may be missing. write must replace it atomically and durably.
func OpenStore(name string, write func(name string, content []byte) error, witness wal.Witness) (*Store, error) {
	s := &Store{witness: witness, write: func(content []byte) error { return write(name, content) }}
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		s.Reset(&catalog.State{})
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &s.opened); err != nil || s.opened.Committed == nil {
		return nil, errors.Join(fmt.Errorf("%s is damaged: delete it, and the machine copies the catalog from the others", name), err)
	}
	seen, err := witness.Load()
	s.writes, s.proven = s.opened.Writes, seen.Run == s.opened.Token && seen.Write <= s.opened.Writes
	return s, err
}

// MemoryStore returns a store that keeps nothing, for a catalog that is founded at each start.
func MemoryStore() *Store {
	return &Store{witness: &wal.MemWitness{}, write: func([]byte) error { return nil }}
}

// State returns what the store was opened with.
func (s *Store) State() *catalog.State { return s.opened.Committed }

// Reset forgets what the store was opened with, and begins with a founder's state.
func (s *Store) Reset(state *catalog.State) {
	s.opened, s.proven = catalog.Disk{Writes: s.writes, Committed: state}, false
}

// Doubt follows Reset, for a founder that may have voted with a disk that it no longer has. It then counts as one that has rebooted.
func (s *Store) Doubt() { s.opened.Former = []uint64{unknownToken} }

const unknownToken = 2 // those that are drawn are odd

// Witnessed reports whether the machine has stored a catalog here since it booted.
func (s *Store) Witnessed() bool {
	seen, err := s.witness.Load()
	return err != nil || seen.Write > 0
}

func (s *Store) save(disk catalog.Disk) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if disk.Writes <= s.writes {
		return nil
	}
	text, err := json.Marshal(disk)
	if err == nil {
		err = s.write(text)
	}
	if err == nil {
		err = s.witness.Store(wal.Testimony{Write: disk.Writes, Run: disk.Token})
	}
	if err != nil {
		return fmt.Errorf("save the catalog: %w", err)
	}
	s.writes = disk.Writes
	return nil
}
