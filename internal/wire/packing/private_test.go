package packing

import (
	"bytes"
	"errors"
	"regexp"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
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

func TestADictionaryKeepsNothingThatAFewValuesSay(t *testing.T) {
	samples := objectsLike(1, 200)
	samples[1].Value = samples[0].Value
	var kept error
	if bytes.Contains(Learn(samples).Bytes(), uidPattern.Find(samples[0].Value)) {
		kept = errors.New("the dictionary has a field of two values, and would outlive them")
	}
	knownbug.Shows(t, "a dictionary keeps text that deleted values shared", kept)
}
