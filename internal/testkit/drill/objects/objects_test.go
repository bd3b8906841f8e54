package objects

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

func kinds() map[string]Kind {
	return map[string]Kind{"lease": Lease(), "event": Event(), "pod": Pod(), "node": Node()}
}

func TestValuesAreBoundToTheirKeyAndContent(t *testing.T) {
	key, stamp := []byte("/registry/events/a/b"), Stamp{Sequence: 9, Due: 1234, Tag: 5}
	for name, kind := range kinds() {
		value := NewMaker(kind, 1).Append(nil, key, stamp)
		if len(value) < kind.minBytes || len(value) > kind.maxBytes {
			t.Errorf("%s has %d bytes", name, len(value))
		}
		if got, ok := Verify(key, value); !ok || got != stamp {
			t.Errorf("%s: got %+v, %t", name, got, ok)
		}
		if _, ok := Verify([]byte("/registry/events/a/c"), value); ok {
			t.Errorf("%s is accepted under another key", name)
		}
		if bytes.Equal(value, NewMaker(kind, 2).Append(nil, key, stamp)) {
			t.Errorf("%s does not depend on the seed", name)
		}
		for i := range value {
			value[i] ^= 1
			if _, ok := Verify(key, value); ok {
				t.Fatalf("%s is accepted with byte %d changed", name, i)
			}
			value[i] ^= 1
		}
	}
}

func TestAnObjectsEncryptedVersionsShareNothing(t *testing.T) {
	for name, kind := range kinds() {
		maker := NewMaker(kind.Encrypted(), 1)
		var batch []byte
		for i := range uint64(200) {
			start := len(batch)
			batch = maker.Append(batch, []byte("key"), Stamp{Sequence: i, Object: 1})
			if _, ok := Verify([]byte("key"), batch[start:]); !ok {
				t.Fatalf("%s is not recognised", name)
			}
		}
		if packed := len(s2.EncodeBest(nil, batch)); packed < len(batch)*9/10 {
			t.Errorf("%d bytes of %s compress to %d", len(batch), name, packed)
		}
	}
}

// A store that compresses its batches must not get an easier load from the drill than from Kubernetes.
func TestBatchesCompressLittle(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, kind := range kinds() {
		maker := NewMaker(kind, 1)
		var batch []byte
		for i := range uint64(200) {
			batch = maker.Append(batch, []byte("key"), Stamp{Sequence: i, Due: 1.8e18 + int64(i)*6667})
		}
		fast := float64(len(batch)) / float64(len(s2.Encode(nil, batch)))
		best := float64(len(batch)) / float64(len(encoder.EncodeAll(batch, nil)))
		t.Logf("%s: %.1f times with s2, %.1f with zstd", name, fast, best)
		if fast > 3 || best > 4.5 {
			t.Errorf("%s compresses too well", name)
		}
	}
}

func TestAnUpdateChangesLittleOfAnObject(t *testing.T) {
	for name, kind := range kinds() {
		maker, sizes := NewMaker(kind, 1), map[int]bool{}
		first := maker.Append(nil, nil, Stamp{Object: 7})
		for i := range uint64(50) {
			update, other := maker.Append(nil, nil, Stamp{Object: 7, Sequence: i + 1}), maker.Append(nil, nil, Stamp{Object: 8 + i})
			if sizes[len(update)] = true; 2*changedBytes(first, update) > changedBytes(first, other) {
				t.Fatalf("%s: an update differs in %d bytes, and another object in %d", name, changedBytes(first, update), changedBytes(first, other))
			}
		}
		if len(sizes) < 2 {
			t.Errorf("every update of a %s has the same size", name)
		}
	}
}

// changedBytes counts the bytes of b that a has at the same distance from neither end.
func changedBytes(a, b []byte) (n int) {
	for i := range b {
		if back := len(a) - len(b) + i; (i >= len(a) || a[i] != b[i]) && (back < 0 || a[back] != b[i]) {
			n++
		}
	}
	return n
}

func TestNoSeedDrawsValuesThatCompressTooWell(t *testing.T) {
	for seed := range uint64(30) {
		for _, kind := range []Kind{Event(), Pod()} {
			maker := NewMaker(kind.Drawn(seed), seed)
			var batch []byte
			for i := range uint64(200) {
				batch = maker.Append(batch, []byte("key"), Stamp{Sequence: i, Due: 1.8e18 + int64(i)*6667})
			}
			if ratio := float64(len(batch)) / float64(len(s2.Encode(nil, batch))); ratio > 3.5 {
				t.Errorf("seed %d: values of %d bytes compress %.1f times", seed, len(batch)/200, ratio)
			}
		}
	}
}

func BenchmarkEvent(b *testing.B) {
	maker, key := NewMaker(Event(), 1), []byte("/registry/events/namespace/pod.0123456789abcdef")
	var value []byte
	for i := uint64(0); b.Loop(); i++ {
		value = maker.Append(value[:0], key, Stamp{Sequence: i})
	}
}
