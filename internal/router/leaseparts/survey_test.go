package leaseparts

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAPartThatReplacesAnUntimedOneHasTheLeasesKeysBeforeItIsListed(t *testing.T) {
	home, lease := Home{Name: "default"}, shardapi.LeaseFacts{Kind: shardapi.WholeLease, Grant: 9, Since: 9}
	for name, c := range map[string]struct {
		held shardapi.LeaseFacts
		want bool
	}{
		"the listed part":         {shardapi.LeaseFacts{Fate: shardapi.PartHeld, Kind: shardapi.UntimedPart}, true},
		"its successor":           {shardapi.LeaseFacts{Kind: shardapi.OpenPart, Home: "default", Grant: 9}, true},
		"a part with no keys yet": {shardapi.LeaseFacts{Kind: shardapi.ClosedPart, Home: "default", Grant: 9}, false},
		"an earlier grant's":      {shardapi.LeaseFacts{Kind: shardapi.OpenPart, Home: "default", Grant: 8}, false},
		"another home's":          {shardapi.LeaseFacts{Kind: shardapi.OpenPart, Home: "crds", Grant: 9}, false},
		"a later grant's":         {shardapi.LeaseFacts{Kind: shardapi.OpenPart, Home: "default", Grant: 10}, false},
		"nothing":                 {shardapi.LeaseFacts{}, false},
	} {
		if got := home.HasKeysOf(lease, c.held); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
