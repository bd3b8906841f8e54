package packing

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func noise(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// edited replaces a few short runs with others of any length, and returns how many bytes are new.
func edited(random *rand.Rand, from []byte) (to []byte, fresh int) {
	to = slices.Clone(from)
	for range random.IntN(4) {
		at, added := random.IntN(len(to)+1), noise(random, random.IntN(60))
		to, fresh = slices.Replace(to, at, min(len(to), at+random.IntN(300)), added...), fresh+len(added)
	}
	return to, fresh
}

func TestEditsAreAboutTheSizeOfWhatIsNew(t *testing.T) {
	var size, fresh int
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		from := noise(random, random.IntN(10_000))
		to, n := edited(random, from)
		edits, _ := AppendEdits([]byte("kept"), from, to, math.MaxInt)
		if got, err := ApplyEdits([]byte("kept"), from, edits[4:]); err != nil || string(got) != "kept"+string(to) || EditedSize(edits[4:]) != len(to) {
			t.Fatalf("seed %d: got %d bytes for %d, and %v", seed, len(got)-4, len(to), err)
		}
		size, fresh = size+len(edits)-4, fresh+n
	}
	if size > 2*fresh {
		t.Errorf("%d new bytes took %d", fresh, size)
	}
}

func TestValuesThatAreNotAlikeGetNoEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	if b, ok := AppendEdits([]byte("kept"), noise(random, 7000), noise(random, 7000), 3000); ok || string(b) != "kept" {
		t.Errorf("got %d bytes, and %v", len(b), ok)
	}
}

func FuzzEdits(f *testing.F) {
	f.Add([]byte("the quick brown fox jumps over the lazy dog"), []byte("a quick brown fox jumps over the lazy dog, twice"))
	f.Add([]byte{}, []byte{5, 0, 0, 5})
	f.Fuzz(func(t *testing.T, from, to []byte) {
		if got, err := ApplyEdits(nil, from, to); err == nil && len(got) != EditedSize(to) {
			t.Errorf("arbitrary edits made %d bytes, and claim %d", len(got), EditedSize(to))
		}
		edits, _ := AppendEdits(nil, from, to, math.MaxInt)
		if got, err := ApplyEdits(nil, from, edits); err != nil || !bytes.Equal(got, to) {
			t.Errorf("got %q and %v", got, err)
		}
	})
}

func BenchmarkEdits(b *testing.B) {
	random := rand.New(rand.NewPCG(3, 0))
	from := noise(random, 7000)
	alike, _ := edited(random, from)
	for name, to := range map[string][]byte{"alike": alike, "unlike": noise(random, 7000)} {
		b.Run(name, func(b *testing.B) {
			var edits []byte
			for b.Loop() {
				edits, _ = AppendEdits(edits[:0], from, to, 2000)
			}
		})
	}
}
