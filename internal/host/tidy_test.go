package host

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// At any moment of a deletion, a folder that still needs a proof has all the files from which that is read.
func TestAHalfDeletedFolderNeedsNoProof(t *testing.T) {
	d := dir(t.TempDir())
	folder := d.path("moved", "default-1.1.1")
	if err := d.create(); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(folder, privateDir); err != nil {
		t.Fatal(err)
	}
	for i := range 50 {
		if err := os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), nil, privateFile); err != nil {
			t.Fatal(err)
		}
	}
	deleted := make(chan error, 1)
	go func() { deleted <- d.deleteIn(d.path("moved"), "", func(string) bool { return true }) }()
	exists := func(name string) bool { _, err := os.Stat(name); return err == nil }
	for len(deleted) == 0 && !t.Failed() {
		if !exists(filepath.Join(folder, "0")) && exists(folder) {
			t.Error("a file has gone from a folder that is not marked as dropped")
		}
	}
	if err := <-deleted; err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(d.path("moved")); err != nil || len(left) > 0 {
		t.Errorf("%v is left: %v", left, err)
	}
}
