package disk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
)

// outcomes returns what play reports over many seeds.
func outcomes(play func(*Mem) string) []string {
	seen := map[string]bool{}
	for seed := range uint64(300) {
		seen[play(NewMem(seed))] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

func sectors(letters string) []byte {
	var b []byte
	for _, letter := range []byte(letters) {
		b = append(b, bytes.Repeat([]byte{letter}, SectorBytes)...)
	}
	return b
}

func letters(contents []byte) string {
	var b []byte
	for sector := range slices.Chunk(contents, SectorBytes) {
		b = append(b, max(sector[0], '-'))
	}
	return string(b)
}

func TestCrashTearsOnlyWhatIsUnsynced(t *testing.T) {
	got := outcomes(func(m *Mem) string {
		m.SetContents("/d/f", sectors("aa"))
		f, err := m.Open("/d/f")
		must(t, err)
		_, err = f.WriteAt(sectors("bb"), SectorBytes)
		must(t, err)
		m.Crash()
		return letters(m.Contents("/d/f"))
	})
	if want := []string{"aa", "aa-", "aab", "ab", "ab-", "abb"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestSecondSyncDoesNotMendAFailedOne(t *testing.T) {
	got := outcomes(func(m *Mem) string {
		m.SetContents("/d/f", sectors("a"))
		f, err := m.Open("/d/f")
		must(t, err)
		_, err = f.WriteAt(sectors("b"), 0)
		must(t, err)
		m.SetHook(func(Op, string) error { return syscall.EIO })
		if err := f.Sync(); !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		m.SetHook(nil)
		must(t, f.Sync())
		cached := letters(m.Contents("/d/f"))
		m.Crash()
		return cached + letters(m.Contents("/d/f"))
	})
	if want := []string{"ba", "bb"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRenameIsAtomicAndNeedsSyncDir(t *testing.T) {
	for synced, want := range map[bool][]string{false: {"[new]", "[old]"}, true: {"[new]"}} {
		got := outcomes(func(m *Mem) string {
			m.SetContents("/d/old", sectors("a"))
			must(t, m.Rename("/d/old", "/d/new"))
			if synced {
				must(t, m.SyncDir("/d"))
			}
			m.Crash()
			names, err := m.List("/d")
			must(t, err)
			return fmt.Sprint(names)
		})
		if !slices.Equal(got, want) {
			t.Errorf("synced %t: got %q, want %q", synced, got, want)
		}
	}
}
