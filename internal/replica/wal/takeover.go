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
		err = errors.Join(unprove(string(last)), unprove(own))
	}
	if err == nil {
		_, err = note.WriteAt([]byte(own), 0) // all such paths have one length
	}
	return err
}

func notePath(id Identity, address string) string {
	return disk.VolatilePath(id.String(), "-"+address+".last")
}

func unprove(witnessPath string) error {
	f, err := disk.OpenOwn(witnessPath)
	if err != nil {
		return err
	}
	seen, err := fileWitness{f}.Load()
	if err == nil {
		seen.Proven = false
		err = fileWitness{f}.Store(seen)
	}
	return errors.Join(err, f.Close())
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
