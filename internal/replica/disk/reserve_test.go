package disk

import (
	"errors"
	"syscall"
	"testing"
)

type shrinkingFS struct {
	FS
	free int64
}

func (s *shrinkingFS) Free(string) (int64, error) { return s.free, nil }

func TestLeavingKeepsTheEndOfTheDisk(t *testing.T) {
	const step, leaveLog, leaveSnapshot = 64 << 10, 1 << 20, 2 << 20
	under := &shrinkingFS{FS: NewMem(1), free: 5 << 20}
	files := Leaving(under, "dir", leaveLog, leaveSnapshot)
	if err := files.MakeDir("dir"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		use  Use
		left int64
	}{{Background, leaveSnapshot}, {Foreground, leaveLog}} {
		f, err := files.Create("dir/file", c.use)
		for offset := int64(0); err == nil; offset += step {
			if _, err = f.WriteAt(make([]byte, step), offset); err == nil {
				under.free -= step
			}
		}
		if !errors.Is(err, syscall.ENOSPC) || under.free != c.left {
			t.Errorf("%d bytes are left, want %d: %v", under.free, c.left, err)
		}
	}
}
