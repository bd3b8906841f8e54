// Package faults lets a test break a running replica from outside. Only a
// program built with -tags faults obeys; in any other, every switch is off.
//
// A replica's switches are the words in RunDir/NAME.faults, where NAME is the
// last element of its data directory. The file is read at every use.
package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A Switch names one fault.
type Switch string

// The faults.
const (
	HangSync  Switch = "hang-sync"  // syncs wait until the switch is off
	SlowSync  Switch = "slow-sync"  // syncs take SlowSyncDelay longer
	LateSync  Switch = "late-sync"  // syncs take LateSyncDelay in all, so that the pace is the same on any sound disk
	SlowWrite Switch = "slow-write" // a file takes SlowWriteRate bytes a second
	FailSync  Switch = "fail-sync"  // syncs fail with EIO
	DiskFull  Switch = "disk-full"  // making or lengthening a file fails with ENOSPC
	SmallDisk Switch = "small-disk" // the replicas that have this on share SmallDiskBytes
	HangApply Switch = "hang-apply" // committed entries wait until the switch is off
	Unordered Switch = "unordered"  // a stripe drops the ordering group's answers
)

// How slow the slow faults are.
const (
	SlowSyncDelay = time.Second
	LateSyncDelay = 1700 * time.Millisecond
	SlowWriteRate = 4 << 20
)

// SmallDiskBytes is twice what a log must leave free on a disk of 4 GiB or more.
const SmallDiskBytes = 256 << 20

// A Panel is the switches of one replica.
type Panel struct{ path string }

// For returns the panel of the replica whose files are in dataDir.
func For(runDir, dataDir string) Panel {
	return Panel{filepath.Join(runDir, filepath.Base(dataDir)+".faults")}
}

// Beside returns the panel of another replica of the same machine.
func (p Panel) Beside(dataDir string) Panel { return For(filepath.Dir(p.path), dataDir) }

// Set turns the given switches on and all others off.
func (p Panel) Set(on ...Switch) error {
	var text []byte
	for _, s := range on {
		text = append(append(text, s...), '\n')
	}
	if err := os.WriteFile(p.path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(p.path+".new", p.path)
}

// On reports whether a switch is on.
func (p Panel) On(s Switch) bool {
	if !Enabled {
		return false
	}
	text, err := os.ReadFile(p.path)
	return err == nil && slices.Contains(strings.Fields(string(text)), string(s))
}

// Wait returns once a switch is off.
func (p Panel) Wait(s Switch) {
	for p.On(s) {
		time.Sleep(5 * time.Millisecond)
	}
}
