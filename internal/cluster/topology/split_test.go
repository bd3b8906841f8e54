package topology

import (
	"slices"
	"strings"
	"testing"
)

const splittable = `{id: test, shards: [
  {name: pair, prefixes: [/a/, /b/]}, {name: nested, prefixes: [/n/, /n/inner/]}, {name: sole, class: bulk, prefixes: [/s/]},
  {name: spaces, prefixes: [/ns/], stripes: 3}, {name: keys, prefixes: [/k/], stripes: 3}]}`

// succeed returns next as a machine that runs c would take it.
func succeed(t *testing.T, c, next *Cluster) *Cluster {
	t.Helper()
	text, err := next.WithGeneration(c.Generation + 1).Encode()
	if err != nil {
		t.Fatal(err)
	}
	next = mustParse(t, string(text))
	if err := (Change{From: c, To: next}).Check(); err != nil {
		t.Fatal(err)
	}
	return next
}

func TestASplitMovesItsPrefixAlone(t *testing.T) {
	for _, prefix := range []string{"/other/", "/a/", "/a/x/", "/n/inner/", "/s/x/"} {
		before := mustParse(t, splittable)
		from := before.Owner([]byte(prefix))
		copying, err := before.BeginSplit(NewShard{Name: "moved", Prefix: prefix})
		if err != nil {
			t.Fatalf("%s: %v", prefix, err)
		}
		copying = succeed(t, before, copying)
		done, err := copying.EndSplit()
		if err != nil {
			t.Fatalf("%s: %v", prefix, err)
		}
		done = succeed(t, copying, done)

		if to := done.Shard("moved"); to.From.Name != from.Name || to.Class != from.Class || !(Port{Shard: to.From}).Serves(to) {
			t.Errorf("%s: a %s shard from %s, want a %s one from %s", prefix, to.Class, to.From.Name, from.Class, from.Name)
		}
		bare := strings.TrimSuffix(prefix, "/")
		for _, key := range []string{bare, prefix, prefix + "k", bare + "0", "/b/k", "/n/k", "/s/k", "/ns/else/k"} {
			want := before.Owner([]byte(key)).Name
			if got := copying.Owner([]byte(key)).Name; got != want {
				t.Errorf("while %s is copied, %s is in %s, want %s", prefix, key, got, want)
			}
			if key == bare || strings.HasPrefix(key, prefix) {
				want = "moved"
			}
			if got := done.Owner([]byte(key)).Name; got != want {
				t.Errorf("after %s has moved, %s is in %s, want %s", prefix, key, got, want)
			}
		}
	}
}

func TestASplitThatCannotBeMadeIsRefused(t *testing.T) {
	for prefix, want := range map[string]string{
		"/s/":      "to itself already",
		"/ns/":     "spread over the stripes of spaces",
		"/k/shop/": "spread over the stripes of keys",
		"/n/":      "also lists /n/inner/",
	} {
		if _, err := mustParse(t, splittable).BeginSplit(NewShard{Name: "moved", Prefix: prefix}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", prefix, err, want)
		}
	}
}

func TestAFileWithoutItsSplitIsAsBefore(t *testing.T) {
	before := Default(DefaultPort)
	begun, err := before.BeginSplit(NewShard{Name: "sales", Prefix: "/sales/"})
	if err != nil {
		t.Fatal(err)
	}
	after, err := begun.WithoutSplit()
	if err != nil {
		t.Fatal(err)
	}
	if after.Shard("sales") != nil || !slices.Equal(after.Addresses(), before.Addresses()) {
		t.Errorf("it listens at %v, and did at %v", after.Addresses(), before.Addresses())
	}
}
