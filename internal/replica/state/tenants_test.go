package state

import (
	"math/rand/v2"
	"testing"
)

func TestTheLastTenantIsReusedOnlyForItsOwnKeys(t *testing.T) {
	var ts tenants
	ts.init()
	random := rand.New(rand.NewPCG(1, 2))
	parts := []string{"/registry", "/", "/", "/events", "/services", "/apps.io", "/a", "b"}
	var key []byte
	for range 20_000 {
		for key = key[:random.IntN(len(key)+1)]; len(key) == 0 || random.IntN(4) > 0; {
			key = append(key, parts[random.IntN(len(parts))]...)
		}
		if ts.ofNext(key) != ts.of(key) {
			t.Fatalf("%q was counted as %q's", key, ts.last)
		}
	}
}
