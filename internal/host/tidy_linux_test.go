package host

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// The proof is read from a folder's files, so it must be marked as dropped before the first of them goes.
func TestAHalfDeletedFolderNeedsNoProof(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := dir(t.TempDir())
	folder := d.path("moved", "default-1.1.1")
	must(errors.Join(d.create(), os.Mkdir(folder, privateDir), os.WriteFile(filepath.Join(folder, "log"), nil, privateFile)))
	events, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	must(err)
	defer func() { must(syscall.Close(events)) }()
	_, err = syscall.InotifyAddWatch(events, folder, syscall.IN_MOVE_SELF|syscall.IN_DELETE)
	must(err)

	must(d.deleteIn(d.path("moved"), "", func(string) bool { return true }))
	heard := make([]byte, 4096)
	_, err = syscall.Read(events, heard)
	must(err)
	var first syscall.InotifyEvent
	_, err = binary.Decode(heard, binary.NativeEndian, &first)
	if must(err); first.Mask&syscall.IN_MOVE_SELF == 0 {
		t.Error("a file went from a folder that was not marked as dropped")
	}

	must(os.Mkdir(d.path("moved", droppedPrefix+"default-2.2.1"), privateDir))
	must(d.deleteIn(d.path("moved"), "", func(string) bool { return false }))
	if left, err := os.ReadDir(d.path("moved")); err != nil || len(left) > 0 {
		t.Errorf("%v is left: %v", left, err)
	}
}
