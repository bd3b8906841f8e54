package objects

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestTheQuickReadingOfAPatchAgreesWithJSONs(t *testing.T) {
	dice, taken := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		body := []byte(`{"count":20,"lastTimestamp":"2027-01-08T10:00:00Z","message":"Back-off"}`)
		for range dice.IntN(3) {
			at := dice.IntN(len(body))
			body = slices.Replace(body, at, min(at+oneOf(dice, 0, 1, 2, 8, 20), len(body)),
				[]byte(oneOf(dice, "", "0", "-", "+", "_", ".5", "2147483", "9999999999", " ", "a", `"`, `\`, `\"`, "\n", "\xff", "é", `"}`, `","message":"`, `,"count":3`))...)
		}
		if quick, ok := usualRepeat(body); ok {
			taken++
			if want, ok := anyRepeat(body, -1); !ok || !reflect.DeepEqual(quick, want) {
				t.Fatalf("%q reads as %v, and in JSON as %v, %t", body, quick, want, ok)
			}
		}
	}
	if taken < 18_000 {
		t.Errorf("only %d were taken", taken)
	}
}
