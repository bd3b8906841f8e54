package etcdwire

import (
	"slices"
	"testing"
)

func TestBarePrefixes(t *testing.T) {
	for want, keys := range map[bool][]string{
		true: {
			"/registry", "/registry/pods", "/registry/pods/", "/registry/pods/ns/", "/registry/services/specs",
			"/registry/example.com/widgets", "/other/", "/registry/example.com/example.com/widgets",
		},
		false: {
			"/registry/pods/ns/name", "/registry/minions/node.example.com", "/registry/services/specs/ns/name",
			"/registry/example.com/widgets/name", "/registry2", "/other/pods", "key", "/registry/health",
			"/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com",
		},
	} {
		for _, key := range keys {
			if IsBarePrefix([]byte(key)) != want {
				t.Errorf("IsBarePrefix(%q) is not %v", key, want)
			}
		}
	}
}

func TestAGetByAnAPIServerWithAnotherPrefixMayBeOfABarePrefix(t *testing.T) {
	for _, c := range []struct {
		key      string
		limit    int64
		ofObject bool
	}{{"/other/pods", 1, false}, {"/other/pods", 0, true}, {"/registry/pods/ns/name", 1, true}, {"/registry/pods", 0, false}} {
		op := Op{Key: []byte(c.key), Limit: c.limit}
		if op.IsGetOfAnObject() != c.ofObject {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestAResourcesPrefixIsFoundAmongItsNeighbors(t *testing.T) {
	ordinary := []string{
		"/other", "/registry/example.com/widgets/a", "/registry/example.com/widgets/b", "/registry/pods-old/a", "/registry/pods/ns/a",
		"/registry/pods/ns/b", "/registry/podtemplates/ns/a", "/registry/services/specs/ns/a", "/registry0",
	}
	for _, want := range []string{"", "/registry/a", "/registry/example.com/widgets0", "/registry/pods", "/registry/pods0", "/registry/services/specs", "/registry/z"} {
		keys, reads := slices.Sorted(slices.Values(append(slices.Clone(ordinary), want))), 0
		found := FindResourcePrefix(func(start, end []byte) []byte {
			reads++
			i, _ := slices.BinarySearch(keys, string(start))
			if i == len(keys) || keys[i] >= string(end) {
				return nil
			}
			return []byte(keys[i])
		})
		if string(found) != want || reads > 6 {
			t.Errorf("found %q in %d reads, want %q in one for each resource", found, reads, want)
		}
	}
}
