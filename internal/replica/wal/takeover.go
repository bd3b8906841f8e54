package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"example.com/keyspace.git/internal/replica/disk"
)

// A replica that runs from one directory acknowledges writes that its other directories lack, and their
// witnesses do not see that. So a note beside the witnesses names the one that the replica last used.

// TakeOver notes that a replica now runs from dir. If it last ran from another on this machine, neither
// witness calls its log proven any more. The caller must hold address, at which the replica's peers reach it.
func TakeOver(id Identity, address, dir string) (err error) {
	if !disk.HasVolatile {
		return nil
	}
	own, err := witnessPath(id, dir)
	if err != nil {
		return err
	}
	note, err := disk.OpenOwn(notePath(id, address))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, note.Close()) }()
	last, err := io.ReadAll(note)
	if err == nil && len(last) > 0 && string(last) != own {
		err = errors.Join(carryOver(directory{disk.OS(), dir, id}, string(last), own), unprove(string(last)), unprove(own))
	}
	if err == nil {
		_, err = note.WriteAt([]byte(own), 0) // all such paths have one length
	}
	return err
}

func notePath(id Identity, address string) string {
	return disk.VolatilePath(id.String(), "-"+address+".last")
}

// carryOver is for a directory that was renamed to a path whose witness tells of another log. That testimony
// is replaced only if the log is, to its last write, the one that the replica last ran with and had proven.
func carryOver(d directory, lastWitness, ownWitness string) error {
	return useWitness(lastWitness, func(_ Witness, seen Testimony) error {
		if !seen.Proven || !d.endsWith(seen) {
			return nil
		}
		seen.Proven = false
		return useWitness(ownWitness, func(own Witness, _ Testimony) error { return own.Store(seen) })
	})
}

// endsWith reports whether a witness would call the log current. Open reports what cannot be read.
func (d directory) endsWith(seen Testimony) bool {
	numbers, err := d.numbers(segmentSuffix)
	if err != nil || len(numbers) == 0 {
		return false
	}
	h, _, err := d.readHistory(numbers)
	return err == nil && h.against(seen) == current
}

func unprove(witnessPath string) error {
	return useWitness(witnessPath, func(w Witness, seen Testimony) error {
		seen.Proven = false
		return w.Store(seen)
	})
}

func useWitness(path string, use func(Witness, Testimony) error) error {
	f, err := disk.OpenOwn(path)
	if err != nil {
		return err
	}
	w := &fileWitness{f}
	seen, err := w.Load()
	if err == nil {
		err = use(w, seen)
	}
	return errors.Join(err, w.file.Close())
}

// removeNotes removes a replica's notes that name a witness.
func removeNotes(id Identity, witnessPath string) error {
	notes, err := filepath.Glob(notePath(id, "*"))
	for _, note := range notes {
		if last, _ := os.ReadFile(note); string(last) == witnessPath { // one that has gone names nothing
			err = errors.Join(err, os.Remove(note))
		}
	}
	return err
}
