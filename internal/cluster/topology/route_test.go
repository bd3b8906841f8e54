package topology

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func mustParse(t testing.TB, text string) *Cluster {
	t.Helper()
	c, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestKeysAreRoutedOnWholeSegments(t *testing.T) {
	c := Default(DefaultPort)
	for key, want := range map[string]string{
		"/registry/leases/kube-node-lease/n1":   "leases",
		"/registry/masterleases/10.0.0.1":       "default",
		"/registry/pods":                        "pods",
		"/registry/pods/":                       "pods",
		"/registry/pods/\xff":                   "pods",
		"/registry/pods\x00":                    "default",
		"/registry/pods0":                       "default",
		"/registry/podtemplates/a/b":            "default",
		"/registry/events/ns/e":                 "events",
		"/registry/events.example.com/things/a": "default",
		"/registry/minions/n1":                  "nodes",
		"":                                      "default",
	} {
		if got := c.Owner([]byte(key)).Name; got != want {
			t.Errorf("%q belongs to %s, want %s", key, got, want)
		}
	}
	if pieces := c.Split([]byte("/registry/pods/"), []byte("/registry/pods0")); len(pieces) != 1 {
		t.Errorf("a resource's prefix range has %d pieces, want 1", len(pieces))
	}
}

func TestOwnerDoesNotAllocate(t *testing.T) {
	c := mustParse(t, "shards: [{name: events, stripes: 8}]")
	key := []byte("/registry/events/a-namespace-with-a-long-name/a-pod.17f3a9c2d1e4b5a6")
	if n := testing.AllocsPerRun(100, func() { c.Owner(key) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

// Stored keys depend on these answers.
func TestStripeHashNeverChanges(t *testing.T) {
	var got []int
	for _, key := range []string{"/registry/pods/default/a", "/registry/pods/default/b"} {
		got = append(got, StripeOf([]byte(key), 100))
	}
	if want := []int{97, 91}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRoutingAgreesWithTheDefinition(t *testing.T) {
	c := mustParse(t, `shards:
- {name: outer, prefixes: [a/, b/b], stripes: 3}
- {name: inner, prefixes: [a/a/, a0/]}
- {name: plain, prefixes: [/a/, a./]}`)
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte("aaab///.0\x00")), 0, 7)
	rapid.Check(t, func(t *rapid.T) {
		probe, start, end := keys.Draw(t, "probe"), keys.Draw(t, "start"), keys.Draw(t, "end")
		want, longest := "default", 0
		for _, shard := range c.Served() {
			for _, prefix := range shard.Prefixes {
				if strings.HasPrefix(string(probe)+"/", prefix) && len(prefix) > longest {
					want, longest = shard.Name, len(prefix)
				}
			}
		}
		owner := c.Owner(probe)
		if owner.Name != want {
			t.Fatalf("%q belongs to %s, want %s", probe, owner.Name, want)
		}
		wanted := bytes.Compare(probe, start) >= 0 && (string(end) == "\x00" || bytes.Compare(probe, end) < 0)
		if len(end) == 0 {
			wanted = bytes.Equal(probe, start)
		}
		found, from := false, start
		for _, piece := range c.Split(start, end) {
			if !bytes.Equal(piece.Start, from) {
				t.Fatalf("a piece starts at %q after one that ended at %q", piece.Start, from)
			}
			from = piece.End
			if bytes.Compare(probe, piece.Start) >= 0 && (len(piece.End) == 0 || bytes.Compare(probe, piece.End) < 0) {
				found = true
				if piece.Shard != owner {
					t.Fatalf("the piece that holds %q leaves out %s", probe, owner.Name)
				}
			}
		}
		if found != wanted {
			t.Fatalf("the pieces hold %q: %v, want %v", probe, found, wanted)
		}
	})
}
