package packing

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"example.com/keyspace.git/internal/wire/codec"
)

// The codes run from even to so skewed that a symbol takes one bit, so the halves are decoded at different speeds.
func TestLiteralsDecodeUnderAnyCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var counts [symbols]int
		common := rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "common")
		for _, symbol := range common {
			counts[symbol] = 1 << rapid.IntRange(0, 20).Draw(t, "weight")
		}
		c, ok := newCode(codeLengths(&counts))
		if !ok {
			t.Fatal("the code is not complete")
		}
		literals := rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(common), rapid.Byte()), rapid.IntRange(0, 200).Draw(t, "least"), 300).Draw(t, "literals")
		after, half := rapid.SliceOf(rapid.Byte()).Draw(t, "after"), len(literals)/2
		coded := codec.AppendBytes(codec.AppendBytes(nil, c.encode(nil, literals[:half])), c.encode(nil, literals[half:]))
		got := make([]byte, len(literals))
		if rest, ok := c.decode(got, append(coded, after...)); !ok || !bytes.Equal(got, literals) || !bytes.Equal(rest, after) {
			t.Fatalf("decoded %x and left %x: %v", got, rest, ok)
		}
	})
}
