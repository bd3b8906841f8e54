package replica

import (
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/wire/packing"
)

// samplesOf returns values that begin with the same bytes for the same shape, and end in random ones.
func samplesOf(shape byte, alikeBytes, randomBytes int) (samples []packing.Sample) {
	random := rand.NewChaCha8([32]byte{shape, 1})
	for range 200 {
		value := make([]byte, alikeBytes+randomBytes)
		_, _ = rand.NewChaCha8([32]byte{shape}).Read(value[:alikeBytes])
		_, _ = random.Read(value[alikeBytes:])
		samples = append(samples, packing.Sample{Value: value})
	}
	return samples
}

func TestADictionaryIsAddedOnlyIfItGains(t *testing.T) {
	first := betterDictionary(samplesOf(1, 500, 200), nil, 0)
	for name, c := range map[string]struct {
		samples []packing.Sample
		current *packing.Dictionary
		held    int
		want    bool
	}{
		"alike values":                     {samplesOf(1, 500, 200), nil, 0, true},
		"random values":                    {samplesOf(1, 0, 700), nil, 0, false},
		"too few values":                   {samplesOf(1, 500, 200)[:10], nil, 0, false},
		"the same shape again":             {samplesOf(1, 500, 200), first, 1, false},
		"a new shape":                      {samplesOf(2, 300, 400), first, 1, true},
		"a new shape, with many held":      {samplesOf(2, 300, 400), first, mostDictionaries - 4, false},
		"any gain, with the most held":     {samplesOf(2, 9000, 0), first, mostDictionaries, false},
		"none open, though many are held ": {samplesOf(2, 500, 200), nil, mostDictionaries, true},
	} {
		if got := betterDictionary(c.samples, c.current, c.held) != nil; got != c.want {
			t.Errorf("%s: added is %v", name, got)
		}
	}
}
