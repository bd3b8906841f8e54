package packing

import (
	"bytes"
	"math/rand/v2"
	"regexp"
	"testing"
)

var uidPattern = regexp.MustCompile(`[0-9a-f]{32}`)

func TestADictionaryKeepsNothingThatOneValueAloneSays(t *testing.T) {
	samples := objectsLike(1, 200)
	stored := Learn(samples).Bytes()
	for _, s := range samples {
		if uid := uidPattern.Find(s.Value); bytes.Contains(stored, uid[8:24]) {
			t.Fatalf("the dictionary has the middle of %s", uid)
		}
	}
}

func TestATrimmedDictionaryUnpacksTheKeptValuesAndLacksTheOthers(t *testing.T) {
	samples := objectsLike(1, 200)
	samples[1].Value = samples[0].Value
	whole, secret := Learn(samples), uidPattern.Find(samples[0].Value)[8:24]
	trimmer, packed := NewTrimmer(Set{whole}), map[int][]byte{}
	for i := 2; i < len(samples); i++ {
		packed[i], _ = whole.Pack(nil, samples[i].Key, samples[i].Value)
		if err := trimmer.Keep(samples[i].Key, packed[i]); err != nil {
			t.Fatal(err)
		}
	}
	trimmed := trimmer.Trimmed(whole)
	if !bytes.Contains(whole.Bytes(), secret) || bytes.Contains(trimmed.Bytes(), secret) {
		t.Error("want the deleted values' field in the whole dictionary alone")
	}
	for i, value := range packed {
		got, err := Set{trimmed}.Unpack(nil, samples[i].Key, AppendRenamed(nil, value, trimmed.ID()))
		if err != nil || !bytes.Equal(got, samples[i].Value) {
			t.Fatalf("value %d unpacks to %q, %v", i, got, err)
		}
	}
}

func TestADictionaryAndItsTrimmedCopyShareARemnantOnlyWhereTheyAgree(t *testing.T) {
	text := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // it never fails
	whole := Learn([]Sample{{Value: text}, {Value: text}})
	keep := func(trimmer *Trimmer, d *Dictionary, value []byte) []byte {
		packed, _ := d.Pack(nil, nil, value)
		if err := trimmer.Keep(nil, packed); err != nil {
			t.Fatal(err)
		}
		return packed
	}
	first := NewTrimmer(Set{whole})
	keep(first, whole, text[:100])
	half := first.Trimmed(whole)

	for zeros, want := range map[int]int{0: 1, 20: 2} {
		trimmer, values := NewTrimmer(Set{whole, half}), [][]byte{text, append(text[:100:100], make([]byte, zeros)...)}
		packed := [][]byte{keep(trimmer, whole, values[0]), keep(trimmer, half, values[1])}
		remnants := trimmer.Remnants()
		if len(remnants) != want {
			t.Errorf("with %d zeros taken, there are %d remnants", zeros, len(remnants))
		}
		for i := range packed {
			if got, err := remnants.Unpack(nil, nil, packed[i]); err != nil || !bytes.Equal(got, values[i]) {
				t.Errorf("with %d zeros taken, value %d unpacks to %q, %v", zeros, i, got, err)
			}
		}
	}
}
