package packing

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// objectsLike returns values of one shape, with fields of fixed and of varying size.
func objectsLike(seed uint64, n int) (samples []Sample) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range n {
		name := fmt.Sprintf("web-%x", random.Uint64()>>random.IntN(40))
		samples = append(samples, Sample{[]byte("/registry/things/" + name), fmt.Appendf(nil,
			`{"kind":"Thing","metadata":{"name":"%s","uid":"%016x%016x","managedFields":{"f:count":{},"f:message":{}}},`+
				`"count":%d,"message":"Back-off restarting failed container in pod %s","source":{"component":"kubelet"}}`,
			name, random.Uint64(), random.Uint64(), random.IntN(2000), name)})
	}
	return samples
}

func TestNewValuesOfALearnedShapePackToAThird(t *testing.T) {
	d, fresh := Learn(objectsLike(1, 200)), objectsLike(2, 200)
	if packed, plain := d.PackedSize(fresh), (*Dictionary)(nil).PackedSize(fresh); packed > plain/3 {
		t.Errorf("%d bytes packed to %d", plain, packed)
	}
}

func TestADictionaryKnowsThatItIsSpoiltInMemory(t *testing.T) {
	for part, spoil := range map[string]func(*Dictionary){
		"text":     func(d *Dictionary) { d.text[9] ^= 4 },
		"encoding": func(d *Dictionary) { d.code.of['a'] ^= 1 << 8 },
		"decoding": func(d *Dictionary) { d.code.pairs[9] ^= 1 << 8 },
	} {
		t.Run(part, func(t *testing.T) {
			d := Learn(objectsLike(1, 200))
			d.Verify()
			spoil(d)
			defer func() {
				if recover() == nil {
					t.Error("it passed")
				}
			}()
			d.Verify()
		})
	}
}

func TestRandomAndTinyValuesStayPlain(t *testing.T) {
	d, value := Learn(objectsLike(1, 200)), make([]byte, 700)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for _, value := range [][]byte{value, nil, make([]byte, MinValueBytes-1), make([]byte, MaxValueBytes+1)} {
		if b, ok := d.Pack([]byte("before"), []byte("key"), value); ok || string(b) != "before" {
			t.Errorf("a value of %d bytes gave %q, %v", len(value), b, ok)
		}
	}
}

// Values are made of pieces of the dictionary, of the key, of themselves and of noise, so that every kind of step meets every edge.
func TestWhatIsPackedUnpacks(t *testing.T) {
	dictionaries := Set{Learn(nil), Learn(objectsLike(1, 3)), Learn(objectsLike(1, 200))}
	packedSome := false
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 200 {
			d, key := dictionaries[random.IntN(len(dictionaries))], objectsLike(random.Uint64(), 1)[0].Key
			key = key[:random.IntN(len(key)+1)]
			var value []byte
			for size := 1 << random.IntN(15); len(value) < size; {
				length := random.IntN(1 << random.IntN(10))
				switch from := [][]byte{d.text, key, value, nil, nil}[random.IntN(5)]; {
				case len(from) > 0:
					from = from[random.IntN(len(from)):]
					value = append(value, from[:min(length, len(from))]...)
				case random.IntN(4) == 0:
					value = append(value, bytes.Repeat([]byte{byte(random.Uint32())}, length)...)
				default:
					for alphabet := 1 + random.IntN(256); length > 0; length -= 4 {
						value = append(value, '0'+byte(random.IntN(alphabet)))
					}
				}
			}
			packed, ok := d.Pack([]byte("x"), key, value)
			if !ok {
				continue
			}
			packedSome = true
			got, err := dictionaries.Unpack([]byte("y"), key, packed[1:])
			if id, size := Header(packed[1:]); err != nil || string(got) != "y"+string(value) || id != d.ID() || size != len(value) {
				t.Fatalf("%q under %q came back as %q: %v", value, key, got, err)
			}
		}
	})
	if !packedSome {
		t.Error("no value was packed")
	}
}

func TestTheLargestValueUnpacks(t *testing.T) {
	samples := objectsLike(3, 12000)
	var value []byte
	for _, s := range samples {
		value = append(value, s.Value...)
	}
	value = value[:MaxValueBytes]
	d := Learn([]Sample{{Value: value}, {Value: value}})
	packed, ok := d.Pack(nil, nil, value)
	if got, err := (Set{d}).Unpack(nil, nil, packed); !ok || err != nil || !bytes.Equal(got, value) || len(d.text) != maxTextBytes {
		t.Errorf("packed: %v; unpacked %d bytes with a text of %d: %v", ok, len(got), len(d.text), err)
	}
}

// storedDictionary has codes of 7, 8 and 9 bits.
func storedDictionary(t testing.TB) *Dictionary {
	lengths := slices.Concat(bytes.Repeat([]byte{8}, 64), bytes.Repeat([]byte{7}, 64), bytes.Repeat([]byte{9}, 128))
	d, err := Parse(append(lengths, "the first stretch of text, 1234 then the second stretch, and the third stretch of it; far away there is a fourth one"...))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

const (
	storedKey   = "/a/key/that/the/value/repeats"
	storedPlain = "the first stretch of text, 9876 then the second stretch,!! and the third stretch of it /that/the/value/repeats there is a fourth one \xff\x00zzzzzzzzzzzzzzzzzzzzzzzz."
	storedValue = "27f9b4cef441a0010f079d1ded6d8585050805ff035c2e97ab0e001704154218fec1136e4012f2c71004"
)

func TestAStoredValueStillUnpacks(t *testing.T) {
	packed, _ := hex.DecodeString(storedValue)
	if got, err := (Set{storedDictionary(t)}).Unpack(nil, []byte(storedKey), packed); err != nil || string(got) != storedPlain {
		t.Errorf("got %q: %v", got, err)
	}
	if _, err := (Set{Learn(nil)}).Unpack(nil, []byte(storedKey), packed); !errors.Is(err, ErrCorrupt) {
		t.Errorf("with another dictionary: %v", err)
	}
}

func TestADictionaryNeedsACompleteCode(t *testing.T) {
	for _, change := range []byte{0, 7, 9, 13} {
		stored := bytes.Clone(storedDictionary(t).Bytes())
		stored[0] = change
		if _, err := Parse(stored); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with a length of %d: %v", change, err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	set := Set{storedDictionary(f)}
	packed, _ := hex.DecodeString(storedValue)
	for i := range packed {
		f.Add(packed[:i])
		f.Add(slices.Concat(packed[:i], []byte{^packed[i]}, packed[i+1:]))
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		got, err := set.Unpack(nil, []byte(storedKey), packed)
		if _, size := Header(packed); err == nil && len(got) != size {
			t.Errorf("unpacked %d bytes of %d", len(got), size)
		}
	})
}

func FuzzPack(f *testing.F) {
	set := Set{storedDictionary(f)}
	f.Add([]byte(storedKey), []byte(storedPlain))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if packed, ok := set[0].Pack(nil, key, value); ok {
			if got, err := set.Unpack(nil, key, packed); err != nil || !bytes.Equal(got, value) {
				t.Errorf("came back as %q: %v", got, err)
			}
		}
	})
}
