package disk

import (
	"errors"
	"syscall"
	"testing"
)

func TestAPacedWriteIsCutOnlyBetweenSectors(t *testing.T) {
	mem := NewMem(1)
	f, err := InSteps(mem, func() int { return 70001 }).Create("dir/file", Foreground)
	must(t, err)
	pieces := 0
	mem.SetHook(func(op Op, path string) error {
		if size := len(mem.Contents(path)); op == OpWrite && size%SectorBytes != 0 {
			t.Errorf("a piece ends at %d", size)
		}
		pieces++
		return nil
	})
	_, err = f.WriteAt(make([]byte, 1<<20), 3*SectorBytes)
	if must(t, err); pieces < 10 {
		t.Errorf("only %d pieces", pieces)
	}
}

func TestLeavingLetsALogRewriteItsEndAndAddASector(t *testing.T) {
	under := &shrinkingFS{FS: NewMem(1)}
	f, err := under.Create("dir/file", Foreground)
	must(t, err)
	must(t, f.Truncate(1<<20))
	f, err = Leaving(under, "dir", 1<<20, 2<<20).Open("dir/file")
	must(t, err)
	if _, err = f.WriteAt(make([]byte, 1<<20), 2*SectorBytes); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a longer write: %v", err)
	}
	_, err = f.WriteAt(make([]byte, 1<<20), SectorBytes)
	must(t, err)
}

func TestLeavingLetsASnapshotTakeAQuarterOfWhatIsLeft(t *testing.T) {
	const step = 64 << 10
	under := &shrinkingFS{FS: NewMem(1), free: 4 << 20}
	f, err := Leaving(under, "dir", 8<<20, 16<<20).Create("dir/file", Background)
	for offset := int64(0); err == nil; offset += step {
		if _, err = f.WriteAt(make([]byte, step), offset); err == nil {
			under.free -= step
		}
	}
	if !errors.Is(err, syscall.ENOSPC) || under.free != 3<<20 {
		t.Errorf("%d bytes are left: %v", under.free, err)
	}
}
